package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * A pacs.008 or pacs.004 that is sound as a whole.
 *
 * @param kind with its version, such as pacs.008.001.08
 * @param due nothing of it may be paid before this
 */
record Message(String kind, String id, Instant due, List<Part> transactions) {
  static final String SCHEMAS = "urn:iso:std:iso:20022:tech:xsd:";

  /** Version 1 has other fields. What a later one adds is refused by {@link Fields}. */
  private static final String KINDS = "pacs\\.00[48]\\.001\\.(0[2-9]|[1-9][0-9])";
  private static final String RETURNS = "pacs.004";

  /** Throws IllegalArgumentException if none of it may be paid. */
  static Message read(Path file) throws IOException {
    Part document = Envelope.documentOf(Xml.read(file));
    check(document.namespace().matches(SCHEMAS + KINDS), "it has another namespace");
    String kind = document.namespace().substring(SCHEMAS.length());
    String bodyName = kind.startsWith(RETURNS) ? "PmtRtr" : "FIToFICstmrCdtTrf";
    String transaction = kind.startsWith(RETURNS) ? "TxInf" : "CdtTrfTxInf";
    document.checkSequence(List.of(bodyName));
    Part body = document.one(bodyName);
    body.checkSequence(Fields.childrenOf(bodyName));
    Part header = body.one("GrpHdr");
    header.one("CreDtTm");
    String method = header.text("SttlmInf/SttlmMtd", "INDA|INGA|COVE|CLRG");
    check(!method.equals("COVE"), "SttlmMtd is COVE, so another payment settles it");
    Fields.check(header);
    check(
        header.optional("GrpRtr", "\\s*(true|1|false|0)\\s*").orElse("0").strip().matches("false|0"),
        "GrpRtr returns a whole message, which the ledger does not know; list its transactions");
    String id = header.text("MsgId", Instruction.ID);
    var message = new Message(kind, id, Envelope.dueOf(document), body.all(transaction));
    message.checkTotals(header);
    Conditions.checkHeader(header, message.transactions);
    return message;
  }

  boolean isReturn() {
    return kind.startsWith(RETURNS);
  }

  /**
   * Throws IllegalArgumentException if one is invalid. It cannot be called rejected, since a sound
   * copy may have been paid.
   */
  List<Return> returns() {
    var returns = new ArrayList<Return>();
    try {
      transactions.forEach(it -> returns.add(Return.of(it)));
      return returns;
    } catch (IllegalArgumentException error) {
      throw faultOfReturn(returns.size(), error);
    }
  }

  static IllegalArgumentException faultOfReturn(int index, IllegalArgumentException fault) {
    return new IllegalArgumentException("in TxInf " + (index + 1) + ", " + fault.getMessage());
  }

  /** They show whether a transaction was lost or added on the way. */
  private void checkTotals(Part header) {
    String amount = isReturn() ? "RtrdIntrBkSttlmAmt" : "IntrBkSttlmAmt";
    String totalName = "Ttl" + amount;
    long count = Long.parseLong(header.text("NbOfTxs", "[0-9]{1,15}"));
    check(
        count > 0 && count == transactions.size(),
        "NbOfTxs is " + count + ", and it holds " + transactions.size() + " transactions");
    for (String total : List.of("CtrlSum", totalName)) {
      if (header.has(total)) {
        var amounts = transactions.stream().map(it -> it.decimal(amount, 5));
        BigDecimal sum = amounts.reduce(BigDecimal.ZERO, BigDecimal::add);
        check(header.decimal(total, 17).compareTo(sum) == 0, total + " is not the amounts' sum");
      }
    }
    for (Part total : header.all(totalName)) {
      String currency = total.currency();
      var currencies = transactions.stream().map(it -> it.one(amount).currency());
      check(currencies.allMatch(currency::equals), totalName + " is in another currency");
    }
  }
}
