package tidewater.iso20022;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import tidewater.Receipt;
import tidewater.TransferId;

/** What the pacs.002 says about one transaction, in ISO 20022's external codes. */
record Status(String code, String reason, String detail) {
  static final String NARRATIVE = "NARR";
  private static final int MAX_DETAIL = 105;

  static Status of(Receipt receipt) {
    String detail = "transfer " + receipt.id();
    return switch (receipt.outcome()) {
      case APPLIED -> settled(receipt.id());
      case INSUFFICIENT_FUNDS -> rejected(receipt.leg() == 0 ? "AM04" : "ED05", detail);
      case BELOW_RESERVE -> rejected("AM06", detail);
      case DUPLICATE_REFERENCE -> pending("another gateway has just used this UETR");
      case FROZEN -> rejected("AC06", detail);
      default -> rejected("ED05", receipt.outcome() + ", " + detail);
    };
  }

  static Status of(IOException error) {
    return pending("the outbox cannot be used: " + error.getMessage());
  }

  /** Only for a transfer whose verified receipt says "applied". */
  static Status settled(TransferId id) {
    return new Status("ACSC", NARRATIVE, "transfer " + id);
  }

  /** Only for a payment that is certain never to take effect. */
  static Status rejected(String reason, String detail) {
    return new Status("RJCT", reason, detail);
  }

  /** For every doubt, timeouts included. The same pacs.008 can safely be given again. */
  static Status pending(String detail) {
    return new Status("PDNG", NARRATIVE, detail);
  }

  boolean isPending() {
    return code.equals("PDNG");
  }

  boolean isRejected() {
    return code.equals("RJCT");
  }

  /** It says that nothing was paid under the UETR. */
  boolean isInvalid() {
    return isRejected() && reason.equals(NARRATIVE);
  }

  /** It repeats only those of the transaction's names that the schema of a pacs.002 allows. */
  void print(Output out, Part transaction) {
    out.begin("TxInfAndSts");
    repeat(out, "OrgnlInstrId", transaction, "PmtId/InstrId");
    repeat(out, "OrgnlEndToEndId", transaction, "PmtId/EndToEndId", "OrgnlEndToEndId");
    repeat(out, "OrgnlTxId", transaction, "PmtId/TxId", "RtrId");
    var returned = transaction.all("OrgnlUETR").stream().map(it -> Instruction.spelling(it.text()));
    // Of two, one may have been paid and the other not.
    List<String> uetrs = Stream.concat(Instruction.uetrsOf(transaction).stream(), returned).toList();
    if (uetrs.size() == 1 && Part.matches(uetrs.get(0), Instruction.UETR)) {
      out.put("OrgnlUETR", uetrs.get(0));
    }
    out.put("TxSts", code).begin("StsRsnInf").put("Rsn/Cd", reason);
    out.put("AddtlInf", detail.substring(0, Math.min(detail.length(), MAX_DETAIL))).end().end();
  }

  private static void repeat(Output out, String name, Part transaction, String... paths) {
    var ids = Instruction.texts(transaction, paths).filter(it -> Part.matches(it, Instruction.ID));
    ids.findFirst().ifPresent(id -> out.put(name, id));
  }
}
