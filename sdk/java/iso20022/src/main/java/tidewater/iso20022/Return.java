package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidewater.Bytes;
import tidewater.Order;
import tidewater.Reference;

/**
 * One transaction of a pacs.004: money that this bank has received, and gives back.
 *
 * @param id tells the returns of one payment apart. It is empty if the message gives none.
 * @param original the reference of the payment that is returned, if that had no further id
 * @param isExact whether it is certain to be that reference
 * @param since that payment is not older than this
 * @param payers what the message says of the bank that made it
 * @param addressees the banks to which the return is sent, if it has no UETR
 * @param payees the same for the bank that received it
 */
record Return(
    Part transaction,
    String id,
    Reference original,
    boolean isExact,
    Ids ids,
    Money amount,
    String reason,
    Instant since,
    List<Money> originalAmounts,
    List<Agent> payers,
    List<Agent> addressees,
    List<Agent> payees) {
  /** How far back to search for a UETR whose date is not given. Any other id may have been used again since. */
  private static final Duration USUAL_AGE = Duration.ofDays(35);
  private static final Duration ANY_ZONE = Duration.ofDays(1);
  private static final String INSTRUCTED = "RtrdInstdAmt";

  /** Throws IllegalArgumentException if a field is missing, refused or malformed. */
  static Return of(Part it) {
    Fields.check(it);
    var uetr = it.optional("OrgnlUETR", "(?i)\\s*" + Instruction.UETR + "\\s*").map(String::strip);
    var original = uetr.or(() -> Instruction.standIn(it, "OrgnlTxId", "OrgnlEndToEndId"));
    var ids = Ids.of(it, "OrgnlTxId", "OrgnlEndToEndId");
    boolean hasId = uetr.isPresent() || ids.hasTransaction() || ids.hasEndToEnd();
    check(original.isPresent() && hasId, "a return needs OrgnlUETR, OrgnlTxId or OrgnlEndToEndId");
    Reference reference = Reference.of(original.get());
    Money amount = Money.of(it, "RtrdIntrBkSttlmAmt");
    check(amount.value().signum() > 0, "RtrdIntrBkSttlmAmt is zero");
    // The payer's currency is not known yet, so this takes the one with which most is allowed.
    Money instructed = it.has(INSTRUCTED) ? Money.of(it, INSTRUCTED) : amount;
    Conditions.of(it, INSTRUCTED, amount, instructed.currency());
    var addressed = Stream.of(it, it.header()).filter(part -> uetr.isEmpty() && part.has("InstdAgt"));
    // The date may be of any time zone.
    var since =
        given(it, "OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt")
            .map(path -> Conditions.day(it, path).toInstant().minus(ANY_ZONE));
    var reasons = it.all("RtrRsnInf/Rsn/Cd").stream().map(Part::text);
    return new Return(
        it,
        it.optional("RtrId", Instruction.ID).orElse("").strip(),
        reference,
        uetr.isPresent() || hasClrSysRef(it, reference),
        ids,
        amount,
        reasons.filter(code -> code.matches("[A-Z0-9]{4}")).findFirst().orElse(Status.NARRATIVE),
        since.min(Instant::compareTo).orElse(uetr.isPresent() ? Instant.now().minus(USUAL_AGE) : Instant.EPOCH),
        given(it, "OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt").map(at -> Money.of(it, at)).toList(),
        given(it, "OrgnlTxRef/DbtrAgt", "RtrChain/CdtrAgt").map(at -> Agent.of(it, at)).toList(),
        addressed.map(part -> Agent.of(part, "InstdAgt")).toList(),
        given(it, "OrgnlTxRef/CdtrAgt", "RtrChain/DbtrAgt").map(at -> Agent.of(it, at)).toList());
  }

  boolean hasUetr() {
    return transaction.has("OrgnlUETR");
  }

  /** Throws IllegalArgumentException if they contradict the amount, for a payer that is to get this currency. */
  Conditions conditions(String wanted) {
    return Conditions.of(transaction, INSTRUCTED, amount, wanted);
  }

  /** Whether it gives this reference as its OrgnlClrSysRef. */
  static boolean hasClrSysRef(Part transaction, Reference payment) {
    var given = Instruction.texts(transaction, "OrgnlClrSysRef").map(String::strip);
    return given.anyMatch(payment.bytes().toString()::equalsIgnoreCase);
  }

  Return exactly(Reference payment) {
    return new Return(transaction, id, payment, true, ids, amount, reason, since, originalAmounts, payers, addressees, payees);
  }

  /** Its id is hashed with a {@code key} of the payment. */
  Note note(String key) {
    return new Note(original, reason, hash(key, Spelling.plain(id)));
  }

  /** Finds a payment that has a further id. */
  String idKey() {
    return ids.hasTransaction() ? "TxId " + ids.transaction() : "EndToEndId " + ids.endToEnd();
  }

  /** Those that its note has, by whichever id it has named this payment before. */
  List<Bytes> idHashes(Proof payment) {
    return idHashes(payment, id);
  }

  /** For one with another hash of its RtrId: whether either lacks that. This may then be a copy that has gained or lost it. */
  boolean mayBeACopyOf(Note earlier, Proof payment) {
    var none = Stream.of("", Instruction.NO_ID, Instruction.NO_ID.toLowerCase(Locale.ROOT), "NotProvided");
    return !hasId() || none.anyMatch(it -> idHashes(payment, it).contains(earlier.idHash));
  }

  boolean hasId() {
    return Instruction.isProvided(Spelling.plain(id));
  }

  private List<Bytes> idHashes(Proof payment, String id) {
    var standIns = Instruction.standIns(transaction, "OrgnlTxId", "OrgnlEndToEndId");
    return Stream.of(Credits.keysOf(payment.order()), standIns.stream(), Stream.of(payment.receipt().id().toString()))
        .flatMap(keys -> keys)
        .flatMap(key -> Stream.of(Spelling.plain(id), id).distinct().map(it -> hash(key, it)))
        .toList();
  }

  private static Bytes hash(String key, String id) {
    return Bytes.fromText(key + " " + id).sha256();
  }

  private static Stream<String> given(Part it, String... paths) {
    return Stream.of(paths).filter(it::has);
  }

  /** A return's memo. It has no salt, so that the other bank can read it. */
  record Note(Reference original, String reason, Bytes idHash) {
    private static final Pattern MEMO =
        Pattern.compile("RTRN ([0-9a-f-]{36}) ([A-Z0-9]{4}) ([0-9a-f]{64})( refund:\\S+)?");

    static Optional<Note> of(Order order) {
      return Optional.of(MEMO.matcher(order.memo().toText()))
          .filter(Matcher::matches)
          .map(it -> new Note(Reference.of(it.group(1)), it.group(2), Bytes.fromHex(it.group(3))));
    }

    Bytes memo() {
      return Bytes.fromText("RTRN " + original + " " + reason + " " + idHash);
    }
  }
}
