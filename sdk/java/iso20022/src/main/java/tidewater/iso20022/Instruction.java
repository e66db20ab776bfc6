package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What the gateway needs from one transaction of a pacs.008.
 *
 * @param uetr in its one spelling: small letters, and no white space
 * @param people the names and the account numbers, which must stay off the ledger
 * @param purpose what is paid, and for whom: the end-to-end id, and then the {@link #details}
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
  private static final String IBAN = "[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}";
  private static final String CURRENCY = "[A-Z]{3}";

  /** Throws IllegalArgumentException if a field is missing, is there twice, or is malformed. */
  static Instruction of(Part it) {
    Fields.check(it);
    String endToEndId = it.text("PmtId/EndToEndId", END_TO_END_ID);
    it.text("ChrgBr", "DEBT|CRED|SHAR|SLEV");
    it.one("DbtrAgt/FinInstnId");
    String uetr = spelling(it.text("PmtId/UETR", "(?s).*"));
    check(uetr.matches(UETR), "PmtId/UETR is not a UUID of version 4");
    String currency = it.one("IntrBkSttlmAmt").currency();
    check(currency.matches(CURRENCY), "IntrBkSttlmAmt/@Ccy is malformed");
    return new Instruction(
        uetr,
        it.decimal("IntrBkSttlmAmt", 5),
        currency,
        it.text("CdtrAgt/FinInstnId/BICFI", Bic.PATTERN),
        it.text("CdtrAcct/Ccy", CURRENCY),
        List.of(
            it.text("Dbtr/Nm", NAME),
            number(it, "DbtrAcct/Id/"),
            it.text("Cdtr/Nm", NAME),
            number(it, "CdtrAcct/Id/")),
        Stream.concat(Stream.of(endToEndId), details(it)).toList());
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
    var terms =
        Stream.of(
            amounts.stream().map(Part::number),
            amounts.stream().map(Part::currency),
            texts(it, "CdtrAgt/FinInstnId/BICFI"),
            texts(it, "CdtrAcct/Ccy"),
            texts(it, "Dbtr/Nm"),
            texts(it, "DbtrAcct/Id/IBAN", "DbtrAcct/Id/Othr/Id"),
            texts(it, "Cdtr/Nm"),
            texts(it, "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id"),
            texts(it, "PmtId/EndToEndId"));
    return Stream.concat(terms, details(it).map(Stream::of))
        .map(values -> values.filter(value -> !value.isBlank()).toList())
        .toList();
  }

  /** The same, with another spelling of its BIC. */
  Instruction withBic(String bic) {
    return new Instruction(uetr, amount, currency, bic, creditorCurrency, people, purpose);
  }

  /** The same, with each of its terms in one spelling. */
  Instruction normalized() {
    var names = people.stream().map(Instruction::normalized).toList();
    var words = purpose.stream().map(Instruction::composed).toList();
    String bic = Bic.of(creditorBic);
    return new Instruction(uetr, amount, currency, bic, creditorCurrency, names, words);
  }

  /** Composed, without white space around it, and in capitals if it has the form of an IBAN. */
  static String normalized(String term) {
    String text = composed(term);
    return text.matches(IBAN) ? text.toUpperCase(Locale.ROOT) : text;
  }

  private static String composed(String term) {
    return Normalizer.normalize(term, Normalizer.Form.NFC).strip();
  }

  /** The remittance, the ultimate debtor and creditor, and the instructed amount. */
  private static Stream<String> details(Part it) {
    var amounts = it.all("InstdAmt").stream().map(sum -> sum.number() + " " + sum.currency());
    String instructed = String.join("\n", amounts.toList());
    return Stream.of(remittance(it), party(it, "UltmtDbtr/"), party(it, "UltmtCdtr/"), instructed);
  }

  private static String party(Part it, String role) {
    var paths = Stream.of("Nm", "Id/OrgId/LEI", "Id/OrgId/Othr/Id", "Id/PrvtId/Othr/Id");
    var names = paths.flatMap(path -> texts(it, role + path)).map(String::strip);
    var bics = texts(it, role + "Id/OrgId/AnyBIC").map(Bic::of);
    return String.join("\n", Stream.concat(names, bics).toList());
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
        ? it.text(id + "IBAN", IBAN)
        : it.text(id + "Othr/Id", "(?s).{1,34}");
  }
}
