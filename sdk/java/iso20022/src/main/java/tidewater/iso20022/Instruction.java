package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidewater.Bytes;

/**
 * What the gateway needs from one transaction of a pacs.008.
 *
 * @param uetr in its one spelling: small letters, and no white space. Or its {@link #standIn}.
 * @param creditorBic or the first of its other {@link Agent#names}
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
  /** A UETR, or what stands in for one. */
  static final String REFERENCE = UETR.replace("-4", "-[48]");
  static final String ID = "(?s).{1,35}";
  /** What stands in a field that must have an id, if there is none. */
  static final String NO_ID = "NOTPROVIDED";

  private static final Pattern ANY_UUID = Pattern.compile("(\\p{XDigit}-?){31}\\p{XDigit}");
  private static final Pattern GROUPS = Pattern.compile("(.{8})(.{4})(.{4})(.{4})");
  private static final Pattern HASH_GROUPS = Pattern.compile("(.{8})(.{4}).(.{3}).(.{3})(.{12}).*");
  private static final String STAND_IN = "$1-$2-8$3-8$4-$5";
  private static final String NAME = "(?s).{1,140}";
  private static final String IBAN = "[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}";

  /** Throws IllegalArgumentException if a field is missing, is there twice, or is malformed. */
  static Instruction of(Part it) {
    Fields.check(it);
    String reference = referenceOf(it);
    it.text("ChrgBr", "DEBT|CRED|SHAR|SLEV");
    Agent.of(it, "DbtrAgt");
    Money amount = Money.of(it, "IntrBkSttlmAmt");
    return new Instruction(
        reference,
        amount.value(),
        amount.currency(),
        Agent.of(it, "CdtrAgt").name(),
        it.optional("CdtrAcct/Ccy", Money.CURRENCY).orElse(amount.currency()),
        List.of(name(it, "Dbtr"), number(it, "DbtrAcct"), name(it, "Cdtr"), number(it, "CdtrAcct")),
        Stream.concat(Stream.of(it.text("PmtId/EndToEndId", ID) + dateOf(it)), details(it)).toList());
  }

  /** Throws IllegalArgumentException if its ids are damaged, or name no payment. */
  static String referenceOf(Part it) {
    Fields.check(it.one("PmtId"));
    it.text("PmtId/EndToEndId", ID);
    var uetr = it.optional("PmtId/UETR", "(?s).*").map(Instruction::spelling);
    check(uetr.isEmpty() || Part.matches(uetr.get(), UETR), "PmtId/UETR is not a UUID of version 4");
    var reference = uetr.or(() -> standIn(it, "PmtId/TxId", "PmtId/EndToEndId"));
    check(reference.isPresent(), "it needs a UETR, a TxId or an EndToEndId");
    return reference.get();
  }

  /**
   * The reference of a payment without a UETR: a UUID of version 8, from the first of these ids that
   * is given. It has no salt, so that the creditor's bank can find the payment too.
   */
  static Optional<String> standIn(Part it, String... paths) {
    return standIns(Stream.of(paths).flatMap(path -> it.optional(path, ID).stream())).findFirst();
  }

  /** The references that a transaction would have with fewer of its ids. */
  static List<String> standIns(Part transaction, String... paths) {
    return standIns(texts(transaction, paths).flatMap(id -> Stream.of(id, Spelling.plain(id))).distinct()).toList();
  }

  private static Stream<String> standIns(Stream<String> ids) {
    return ids.map(Instruction::composed)
        .filter(Instruction::isProvided)
        .map(id -> Bytes.fromText("pacs.008 " + id).sha256().toString())
        .map(hash -> HASH_GROUPS.matcher(hash).replaceFirst(STAND_IN));
  }

  /** One that shows by its form whether it stands for a transaction with a UETR. */
  static String referenceFrom(Bytes hash, boolean hasUetr) {
    return HASH_GROUPS.matcher(hash.toString()).replaceFirst(hasUetr ? "$1-$2-4$3-8$4-$5" : STAND_IN);
  }

  static boolean isUetr(String reference) {
    return Part.matches(reference, UETR);
  }

  static boolean isProvided(String id) {
    return !id.isEmpty() && !id.equalsIgnoreCase(NO_ID);
  }

  /** Its amount as {@link Money#toString} spells it, however malformed the rest may be. */
  static String sumOf(Part transaction) {
    return transaction.all("IntrBkSttlmAmt").stream().findFirst().map(it -> it.number() + it.currency()).orElse("");
  }

  /** Every UUID that a transaction gives as its UETR, however malformed the rest may be. */
  static List<String> uetrsOf(Part transaction) {
    if (!transaction.has("PmtId/UETR")) {
      try {
        return standIn(transaction, "PmtId/TxId", "PmtId/EndToEndId").stream().toList();
      } catch (IllegalArgumentException namesNoPayment) {
        return List.of();
      }
    }
    return transaction.all("PmtId/UETR").stream()
        .flatMap(it -> ANY_UUID.matcher(it.text()).results())
        .map(it -> spelling(it.group()).replace("-", ""))
        .map(it -> GROUPS.matcher(it).replaceFirst("$1-$2-$3-$4-"))
        .distinct()
        .toList();
  }

  Money money() {
    return new Money(amount, currency);
  }

  /** With the purpose, what makes two transactions with one UETR the same payment. */
  List<String> terms() {
    var terms = Stream.of(amount.toPlainString(), currency, creditorBic, creditorCurrency);
    return Stream.concat(terms, people.stream()).toList();
  }

  List<String> termsAndPurpose() {
    return Stream.concat(terms().stream(), purpose.stream()).toList();
  }

  /** For each term and purpose, every value that a transaction gives, however malformed. */
  static List<List<String>> termsOf(Part it) {
    List<Part> amounts = it.all("IntrBkSttlmAmt");
    var terms =
        Stream.of(
            amounts.stream().map(Part::number),
            amounts.stream().map(Part::currency),
            creditorBanks(it).stream(),
            texts(it, "CdtrAcct/Ccy"),
            texts(it, "Dbtr/Nm"),
            numbers(it, "DbtrAcct"),
            texts(it, "Cdtr/Nm"),
            numbers(it, "CdtrAcct"),
            texts(it, "PmtId/EndToEndId").map(id -> id + dateOf(it)));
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
    return Part.matches(text, IBAN) ? text.toUpperCase(Locale.ROOT) : text;
  }

  static String composed(String term) {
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

  static Stream<String> texts(Part it, String... paths) {
    return Stream.of(paths).flatMap(path -> it.all(path).stream()).map(Part::text);
  }

  static String spelling(String uetr) {
    return uetr.strip().toLowerCase(Locale.ROOT);
  }

  /** Every name that it gives the creditor's bank, however malformed. */
  static List<String> creditorBanks(Part it) {
    try {
      return Agent.of(it, "CdtrAgt").names();
    } catch (IllegalArgumentException malformed) {
      var bics = texts(it, "CdtrAgt/FinInstnId/BICFI", "CdtrAgt/FinInstnId/BIC").map(Spelling::loose);
      return bics.filter(bic -> !bic.isEmpty()).map(Bic::of).toList();
    }
  }

  /** Only a UETR is unique for ever. Another id may come again with next month's rent. */
  private static String dateOf(Part it) {
    return it.has("PmtId/UETR") ? "" : "\n" + date(it);
  }

  /** As the transaction or its header spells it, or empty. */
  static String date(Part it) {
    var dates = Stream.concat(texts(it, "IntrBkSttlmDt"), texts(it.header(), "IntrBkSttlmDt"));
    return dates.findFirst().orElse("").strip();
  }

  /** A party without a name goes by its id, or by its account alone. */
  private static String name(Part it, String role) {
    check(!it.one(role).children().isEmpty(), role + " is empty");
    return it.optional(role + "/Nm", NAME).orElseGet(() -> party(it, role + "/"));
  }

  /** Every value that may be its {@link #number}, however malformed. */
  private static Stream<String> numbers(Part it, String account) {
    return it.has(account + "/Id") ? texts(it, account + "/Id/IBAN", account + "/Id/Othr/Id") : texts(it, account + "/Prxy/Id");
  }

  private static String number(Part it, String account) {
    String id = account + "/Id/";
    if (!it.has(account)) {
      return "";
    } else if (!it.has(account + "/Id")) {
      return it.text(account + "/Prxy/Id", "(?s).{1,2048}");
    }
    check(it.has(id + "IBAN") != it.has(id + "Othr"), id + " must hold either IBAN or Othr");
    return it.has(id + "IBAN")
        ? it.text(id + "IBAN", IBAN)
        : it.text(id + "Othr/Id", "(?s).{1,34}");
  }
}
