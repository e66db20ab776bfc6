package tidewater.iso20022;

import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import com.prowidesoftware.swift.model.mx.dic.StatusReason6Choice;
import com.prowidesoftware.swift.model.mx.dic.StatusReasonInformation12;
import java.util.List;
import tidewater.Receipt;

/** What the pacs.002 says about one transaction, in ISO 20022's external codes. */
record Status(String code, String reason, String detail) {
  static final String NARRATIVE = "NARR";
  private static final int MAX_DETAIL = 105;

  static Status of(Receipt receipt) {
    String detail = "transfer " + receipt.id();
    return switch (receipt.outcome()) {
      case APPLIED -> new Status("ACSC", NARRATIVE, detail);
      case INSUFFICIENT_FUNDS -> rejected(receipt.leg() == 0 ? "AM04" : "ED05", detail);
      case BELOW_RESERVE -> rejected("AM06", detail);
      case DUPLICATE_REFERENCE -> pending("another gateway has just used this UETR");
      case FROZEN -> rejected("AC06", detail);
      default -> rejected("ED05", receipt.outcome() + ", " + detail);
    };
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
  PaymentTransaction110 about(Part transaction) {
    var why = new StatusReasonInformation12().setRsn(new StatusReason6Choice().setCd(reason));
    why.addAddtlInf(detail.substring(0, Math.min(detail.length(), MAX_DETAIL)));
    var report = new PaymentTransaction110().setTxSts(code).addStsRsnInf(why);
    transaction.all("PmtId/EndToEndId").stream()
        .map(Part::text)
        .filter(it -> it.matches(Instruction.END_TO_END_ID))
        .forEach(report::setOrgnlEndToEndId);
    // Of two, one may have been paid and the other not.
    List<String> uetrs = Instruction.uetrsOf(transaction);
    if (uetrs.size() == 1 && uetrs.get(0).matches(Instruction.UETR)) {
      report.setOrgnlUETR(uetrs.get(0));
    }
    return report;
  }
}
