package tidewater.iso20022;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import tidewater.ForbiddenException;
import tidewater.Receipt;
import tidewater.TidewaterException;

/** What the pacs.002 says about one transaction, in ISO 20022's external codes. */
final class Status {
  static final String NARRATIVE = "NARR";
  private static final int MAX_DETAIL = 105;

  private final String code;
  private final String reason;
  private final String detail;

  private Status(String code, String reason, String detail) {
    this.code = code;
    this.reason = reason;
    this.detail = detail;
  }

  static Status of(IOException error) {
    return pending("the outbox cannot be used: " + error.getMessage());
  }

  static Status of(TidewaterException error) {
    String advice = error instanceof ForbiddenException ? "check the settings key and pass: " : "";
    return pending(advice + error.getMessage());
  }

  static Status settled(Receipt payment) {
    if (!payment.isApplied()) {
      throw new AssertionError("a rejected transfer settles nothing");
    }
    return new Status("ACSC", NARRATIVE, "transfer " + payment.id());
  }

  /** Only once the ledger keeps every gateway from paying it. */
  static Status rejected(Refusal refusal) {
    return new Status("RJCT", refusal.reason(), refusal.detail());
  }

  /** For every doubt, timeouts included. The same pacs.008 can safely be given again. */
  static Status pending(String detail) {
    return new Status("PDNG", NARRATIVE, detail);
  }

  /**
   * The same, but no payment settles two transactions of one message, whose own count says that they are two.
   * The first keeps its status.
   */
  static List<Status> eachPaymentOnce(List<Status> statuses, String advice) {
    var payments = new HashSet<String>();
    Status second = pending("another transaction of this message has its ids; if it is another payment, give it " + advice);
    return statuses.stream().map(it -> it.isPending() || it.isRejected() || payments.add(it.detail) ? it : second).toList();
  }

  String code() {
    return code;
  }

  String reason() {
    return reason;
  }

  String detail() {
    return detail;
  }

  boolean isRejected() {
    return code.equals("RJCT");
  }

  boolean isPending() {
    return code.equals("PDNG");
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
