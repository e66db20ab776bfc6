package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What the gateway needs from one transaction of a pacs.008.
 *
 * @param uetr in its one spelling: small letters, and no white space
 * @param people the names and the account numbers, which must stay off the ledger
 * @param purpose the debtor's own words for what is paid: the end-to-end id, and the remittance
 */
record Instruction(
    String uetr,
    BigDecimal amount,
    String currency,
    String creditorBic,
    String creditorCurrency,
    List<String> people,
    List<String> purpose) {
  static final String UETR = "[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}";
  static final String END_TO_END_ID = "(?s).{1,35}";

  private static final Pattern ANY_UUID = Pattern.compile("(\\p{XDigit}-?){31}\\p{XDigit}");
  private static final String NAME = "(?s).{1,140}";
  private static final String CURRENCY = "[A-Z]{3}";
  private static final String BIC = "[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?";
  /** The schema's CreditTransferTransaction39. */
  private static final List<String> FIELDS =
      List.of(
          """
          PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq AccptncDtTm
          PoolgAdjstmntDt InstdAmt XchgRate ChrgBr ChrgsInf PrvsInstgAgt1 PrvsInstgAgt1Acct
          PrvsInstgAgt2 PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct InstgAgt InstdAgt
          IntrmyAgt1 IntrmyAgt1Acct IntrmyAgt2 IntrmyAgt2Acct IntrmyAgt3 IntrmyAgt3Acct UltmtDbtr
          InitgPty Dbtr DbtrAcct DbtrAgt DbtrAgtAcct CdtrAgt CdtrAgtAcct Cdtr CdtrAcct UltmtCdtr
          InstrForCdtrAgt InstrForNxtAgt Purp RgltryRptg Tax RltdRmtInf RmtInf SplmtryData"""
              .split("\\s+"));

  /** Throws IllegalArgumentException if a field is missing, is there twice, or is malformed. */
  static Instruction of(Part it) {
    it.checkSequence(FIELDS);
    String endToEndId = it.text("PmtId/EndToEndId", END_TO_END_ID);
    it.text("ChrgBr", "DEBT|CRED|SHAR|SLEV");
    it.one("DbtrAgt/FinInstnId");
    String uetr = spelling(it.text("PmtId/UETR", "(?s).*"));
    check(uetr.matches(UETR), "PmtId/UETR is not a UUID of version 4");
    String currency = it.one("IntrBkSttlmAmt").element().getAttribute("Ccy");
    check(currency.matches(CURRENCY), "IntrBkSttlmAmt/@Ccy is malformed");
    return new Instruction(
        uetr,
        it.decimal("IntrBkSttlmAmt", 5),
        currency,
        it.text("CdtrAgt/FinInstnId/BICFI", BIC),
        it.text("CdtrAcct/Ccy", CURRENCY),
        List.of(
            it.text("Dbtr/Nm", NAME),
            number(it, "DbtrAcct/Id/"),
            it.text("Cdtr/Nm", NAME),
            number(it, "CdtrAcct/Id/")),
        List.of(endToEndId, remittance(it)));
  }

  /** Every UUID that a transaction gives as its UETR, however malformed the rest may be. */
  static List<String> uetrsOf(Part transaction) {
    return transaction.all("PmtId/UETR").stream()
        .flatMap(it -> ANY_UUID.matcher(it.text()).results())
        .map(it -> spelling(it.group()).replace("-", ""))
        .map(it -> it.replaceFirst("(.{8})(.{4})(.{4})(.{4})", "$1-$2-$3-$4-"))
        .distinct()
        .toList();
  }

  /** With the purpose, what makes two transactions with one UETR the same payment. */
  List<String> terms() {
    var terms = Stream.of(amount.toPlainString(), currency, creditorBic, creditorCurrency);
    return Stream.concat(terms, people.stream()).toList();
  }

  /** For each term and purpose, every value that a transaction gives, however malformed. */
  static List<List<String>> termsOf(Part it) {
    List<Part> amounts = it.all("IntrBkSttlmAmt");
    return Stream.of(
            amounts.stream().map(Part::number),
            amounts.stream().map(amount -> amount.element().getAttribute("Ccy")),
            texts(it, "CdtrAgt/FinInstnId/BICFI"),
            texts(it, "CdtrAcct/Ccy"),
            texts(it, "Dbtr/Nm"),
            texts(it, "DbtrAcct/Id/IBAN", "DbtrAcct/Id/Othr/Id"),
            texts(it, "Cdtr/Nm"),
            texts(it, "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id"),
            texts(it, "PmtId/EndToEndId"),
            Stream.of(remittance(it)))
        .map(values -> values.filter(value -> !value.isBlank()).toList())
        .toList();
  }

  /** The free text, and the numbers of the invoices. */
  private static String remittance(Part it) {
    String[] paths = {"RmtInf/Ustrd", "RmtInf/Strd/RfrdDocInf/Nb", "RmtInf/Strd/CdtrRefInf/Ref"};
    return String.join("\n", texts(it, paths).toList());
  }

  private static Stream<String> texts(Part it, String... paths) {
    return Stream.of(paths).flatMap(path -> it.all(path).stream()).map(Part::text);
  }

  private static String spelling(String uetr) {
    return uetr.strip().toLowerCase(Locale.ROOT);
  }

  private static String number(Part it, String id) {
    check(it.has(id + "IBAN") != it.has(id + "Othr"), id + " must hold either IBAN or Othr");
    return it.has(id + "IBAN")
        ? it.text(id + "IBAN", "[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}")
        : it.text(id + "Othr/Id", "(?s).{1,34}");
  }
}
