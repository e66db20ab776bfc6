package tidewater.iso20022;

import tidewater.Receipt;

/** Why a transaction is not to be paid, in ISO 20022's external codes. By itself it is not final. */
record Refusal(String reason, String detail) {
  static final String WAS_REJECTED = "it was rejected before, and needs new ids";
  static final String MAY_REPEAT = "it may repeat one that was rejected; to pay it, give it only new ids";
  static final String KEY_IS_PAID = "its id is paid, with other details; give it as then or, if it is another payment, only new ids";
  static final String KEY_IS_TAKEN = "a hold or another program's transfer has its id; unless that pays it, give it only new ids";
  static final String PAID_PLAINLY = "a transfer without an outbox has this UETR, and may have paid it; check the statement";
  static final Refusal REJECTED_BEFORE = new Refusal(Status.NARRATIVE, WAS_REJECTED);
  static final Refusal UETR_IN_USE = new Refusal("AM05", "this UETR was cancelled, or used for another payment");
  static final Refusal TOO_LATE = new Refusal("TM01", "its time to settle has passed");

  /** For an order that the ledger has rejected. */
  static Refusal of(Receipt receipt) {
    String detail = "transfer " + receipt.id();
    return switch (receipt.outcome()) {
      case INSUFFICIENT_FUNDS -> new Refusal(receipt.leg() == 0 ? "AM04" : "ED05", detail);
      case BELOW_RESERVE -> new Refusal("AM06", detail);
      case FROZEN -> new Refusal("AC06", detail);
      default -> new Refusal("ED05", receipt.outcome() + ", " + detail);
    };
  }
}
