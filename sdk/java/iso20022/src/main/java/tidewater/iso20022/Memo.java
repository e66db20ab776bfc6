package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tidewater.Action;
import tidewater.Bytes;
import tidewater.Order;

/**
 * Makes and recognizes a payment's memo. The ledger is public and is kept for ever, so the memo holds
 * only hashes: a salted one of all the terms, a short salted one of each term and purpose, and its
 * {@link Ids}. With the short ones, a transaction is compared in each term that it gives.
 */
final class Memo {
  private static final int HASH_BYTES = 32;
  private static final int TAG_BYTES = 4;
  private static final int MOST_TAGS = 13;
  static final int FULL_BYTES = HASH_BYTES + MOST_TAGS * TAG_BYTES + Ids.BYTES;
  /** The sizes of memos with 0, 8, 10 and 13 short hashes, and of one that ends with its {@link Ids}. */
  private static final List<Integer> SIZES = List.of(32, 64, 72, 84, FULL_BYTES);

  /** With the hash of its {@link Details}, this follows the memo of a payment that other firms have been shown. */
  static final String DETAILS = " details:";

  private static final int CURRENCY_PLACE = 1;
  private static final int BIC_PLACE = 2;
  private static final int DEBTOR_ACCOUNT_PLACE = 5;
  private static final int CREDITOR_ACCOUNT_PLACE = 7;
  /** That of the EndToEndId, which a date follows where there is no UETR. */
  private static final int ID_PLACE = 8;
  private static final int INSTRUCTED_PLACE = 12;
  private static final int OTHER_LETTERS_PLACE = -1;
  private static final Set<Integer> BIC_AND_TEXT_PLACES = Set.of(BIC_PLACE, 4, 6, 9, 10, 11);
  private static final Pattern OFFSET = Pattern.compile("(?<=\n[0-9-]{10})(Z|[+-][0-9:]{5})\\z");

  private final ThreadLocal<Mac> macs;
  private final boolean isExposed;

  Memo(String salt) {
    this(salt, false);
  }

  /**
   * Throws IllegalArgumentException if the salt is empty.
   *
   * @param isExposed whether another firm could guess the salt. It then serves only to recognize old memos
   */
  Memo(String salt, boolean isExposed) {
    Part.check(!salt.isEmpty(), "the setting salt is empty");
    this.macs = ThreadLocal.withInitial(() -> mac(salt));
    this.isExposed = isExposed;
  }

  /** Comes before a memo is sent to the ledger. */
  void checkIsSecret() {
    if (isExposed) {
      throw new CancellationException("others can guess the salt; set 32 random characters as the salt, and a new outbox");
    }
  }

  /** An order's memo, without the hash of its details. */
  static Bytes in(Order order) {
    Bytes memo = order.memo();
    boolean hasDetails = memo.size() == FULL_BYTES + DETAILS.length() + 2 * HASH_BYTES && holds(memo, FULL_BYTES, DETAILS.getBytes(UTF_8));
    return hasDetails ? Bytes.of(Arrays.copyOf(memo.toArray(), FULL_BYTES)) : memo;
  }

  /** For a sound transaction. */
  Bytes of(Copy copy) {
    Instruction it = copy.instruction().orElseThrow();
    List<String> terms = it.withBic(Bic.of(it.creditorBic())).termsAndPurpose();
    var folded = IntStream.range(0, terms.size()).mapToObj(at -> folded(at, terms.get(at)));
    return copy.ids().after(hashes(it.normalized(), folded.toList()));
  }

  /** The gateway of protocol version 6 began the memo with a tag if a name had letters beyond ASCII. */
  List<Bytes> asVersion6Had(Copy copy) {
    Bytes memo = of(copy);
    byte[] tagged = memo.toArray();
    System.arraycopy(tag(copy.reference(), OTHER_LETTERS_PLACE, ""), 0, tagged, 0, TAG_BYTES);
    return List.of(memo, Bytes.of(tagged));
  }

  /** The memo without ids, as earlier releases made it. */
  Bytes of(Instruction it) {
    Instruction usual = it.normalized();
    return hashes(usual, usual.termsAndPurpose());
  }

  /** Names a rejection. It is the same for every spelling, and for every name of the bank. */
  static Bytes nameOf(Bytes memo) {
    if (memo.size() != FULL_BYTES) {
      return memo;
    }
    byte[] tags = Arrays.copyOfRange(memo.toArray(), HASH_BYTES, HASH_BYTES + MOST_TAGS * TAG_BYTES);
    for (int place : List.of(BIC_PLACE, INSTRUCTED_PLACE)) {
      Arrays.fill(tags, place * TAG_BYTES, (place + 1) * TAG_BYTES, (byte) 0);
    }
    return Bytes.of(tags);
  }

  /** Those without ids that a stored order or rejection may have: some kept the message's spelling. */
  List<Bytes> allOf(Instruction it) {
    return Stream.of(it.normalized(), it)
        .flatMap(spelt -> Bic.spellings(it.creditorBic()).map(spelt::withBic))
        .distinct()
        .map(spelt -> hashes(spelt, spelt.termsAndPurpose()).toArray())
        .flatMap(memo -> SIZES.stream().filter(size -> size < FULL_BYTES).map(size -> Arrays.copyOf(memo, size)))
        .map(Bytes::of)
        .distinct()
        .toList();
  }

  private Bytes hashes(Instruction it, List<String> tagged) {
    var memo = ByteBuffer.allocate(HASH_BYTES + TAG_BYTES * tagged.size());
    memo.put(hash(it.uetr(), it.terms()));
    for (int place = 0; place < tagged.size(); place++) {
      memo.put(tag(it.uetr(), place, tagged.get(place)));
    }
    return Bytes.of(memo.array());
  }

  /** The term without all that is mere spelling. */
  private static String folded(int place, String term) {
    return switch (place) {
      case BIC_PLACE -> term;
      case DEBTOR_ACCOUNT_PLACE, CREDITOR_ACCOUNT_PLACE -> Spelling.loose(term).replace(" ", "");
      case ID_PLACE -> Spelling.plain(OFFSET.matcher(term).replaceFirst(""));
      default -> Spelling.loose(term);
    };
  }

  /** The firms in that payment learn it, so it shows nothing of the bank's salt or of another payment's. */
  Bytes saltOfDetails(String reference) {
    return Bytes.of(hash("details", List.of(reference)));
  }

  /** Differs for another salt, and does not show the salt. */
  Bytes fingerprint() {
    return Bytes.of(hash("salt", List.of()));
  }

  static boolean hasItsSize(Bytes memo) {
    return SIZES.contains(memo.size());
  }

  /** Whether the order looks like a gateway's, with a short hash of the currency that it pays. */
  static boolean showsASalt(Order order) {
    int size = in(order).size();
    return order.action() instanceof Action.Pay
        && Part.matches(order.reference().toString(), Instruction.REFERENCE)
        && size > HASH_BYTES
        && SIZES.contains(size);
  }

  /** For an order that {@link #showsASalt}: whether it is this one. The currency is term 1. */
  boolean hasMade(Order order) {
    return hasMade(order.reference().toString(), order.action().legs().get(0).amount().currency(), in(order));
  }

  private boolean hasMade(String reference, String currency, Bytes memo) {
    return holds(memo, HASH_BYTES + TAG_BYTES, tag(reference, 1, currency));
  }

  /** An outbox may hold one with fewer short hashes, or one made from a UETR in capitals. */
  boolean isOf(Instruction it, Bytes memo) {
    String capitals = it.uetr().toUpperCase(Locale.ROOT);
    return allOf(it).contains(memo)
        || (!capitals.equals(it.uetr())
            && Bic.spellings(it.creditorBic())
                .anyMatch(bic -> holds(memo, 0, hash(capitals, it.withBic(bic).terms()))));
  }

  /**
   * Whether each term that the transaction gives, however often, is that of the payment which was made
   * under this {@code reference}. Under another than its own, the memo's {@link Ids} stand for the ids.
   */
  boolean agreesButForTheBank(Copy copy, String reference, Bytes memo) {
    return agreesButFor(Set.of(BIC_PLACE), copy, reference, memo);
  }

  /**
   * The same but for names and free text. On their way, letters may be replaced by anything: ü by ue, ł by
   * l, or я by ya. So those tell no two transactions apart.
   */
  boolean agreesButForNames(Copy copy, String reference, Bytes memo) {
    return agreesButFor(BIC_AND_TEXT_PLACES, copy, reference, memo);
  }

  /** As {@link #agreesButForNames}, or true if the memo does not tell, as with another salt. */
  boolean mayHaveItsTerms(Copy copy, String reference, Bytes memo, boolean comparesTheId) {
    var ignored = Stream.concat(BIC_AND_TEXT_PLACES.stream(), Stream.of(ID_PLACE).filter(it -> !comparesTheId));
    return hidesItsTerms(copy, reference, memo) || agreesButFor(ignored.collect(Collectors.toSet()), copy, reference, memo);
  }

  boolean mayHaveItsSum(Copy copy, String reference, Bytes memo) {
    var ignored = IntStream.range(CURRENCY_PLACE + 1, MOST_TAGS).boxed();
    return hidesItsTerms(copy, reference, memo) || agreesButFor(ignored.collect(Collectors.toSet()), copy, reference, memo);
  }

  /** One in another currency looks the same, and that errs on the safe side. */
  private boolean hidesItsTerms(Copy copy, String reference, Bytes memo) {
    return copy.terms().get(CURRENCY_PLACE).stream().noneMatch(currency -> hasMade(reference, currency, memo));
  }

  private boolean agreesButFor(Set<Integer> places, Copy copy, String reference, Bytes memo) {
    List<List<String>> given = copy.terms();
    boolean isOwn = reference.equals(copy.reference());
    // An earlier memo says nothing of the terms that came after it.
    int tags = Math.min((memo.size() - HASH_BYTES) / TAG_BYTES, MOST_TAGS);
    IntPredicate agrees =
        at ->
            given.get(at).stream()
                .allMatch(term -> hasTag(memo, reference, at, spellings(copy, at, term, isOwn)));
    return tags > 0
        && SIZES.contains(memo.size())
        && IntStream.range(0, tags)
            .filter(at -> !places.contains(at) && (at != ID_PLACE || isOwn || memo.size() < FULL_BYTES))
            .allMatch(agrees);
  }

  boolean namesBank(String name, String reference, Bytes memo) {
    return hasTag(memo, reference, BIC_PLACE, Bic.spellings(name));
  }

  /** A shorter memo has each term nearly as its message spelt it. */
  private static Stream<String> spellings(Copy copy, int place, String term, boolean isOwn) {
    var forms = new ArrayList<>(List.of(term));
    if (place == ID_PLACE) {
      String bare = OFFSET.matcher(term).replaceFirst("");
      forms.add(bare);
      Stream.of(bare + "Z", bare + "+00:00").filter(OFFSET.asPredicate()).forEach(forms::add);
      if (!isOwn) {
        String date = "\n" + Instruction.date(copy.transaction());
        Instruction.texts(copy.transaction(), "PmtId/EndToEndId")
            .forEach(id -> forms.addAll(List.of(id, id + "\n", id + date)));
      }
    } else if (place == INSTRUCTED_PLACE) {
      // To instruct the very amount that is settled says nothing more.
      var settled = copy.transaction().all("IntrBkSttlmAmt").stream().map(it -> it.number() + " " + it.currency());
      settled.filter(it -> term.isEmpty() || term.equals(it)).forEach(it -> forms.addAll(List.of(it, "")));
    }
    List<UnaryOperator<String>> ways =
        List.of(it -> folded(place, it), it -> it, Instruction::composed, Instruction::normalized, Spelling::plain);
    return forms.stream().flatMap(form -> ways.stream().map(way -> way.apply(form))).distinct();
  }

  private boolean hasTag(Bytes memo, String reference, int place, Stream<String> spellings) {
    int from = HASH_BYTES + TAG_BYTES * place;
    return spellings.anyMatch(spelling -> holds(memo, from, tag(reference, place, spelling)));
  }

  private static boolean holds(Bytes memo, int from, byte[] part) {
    int to = from + part.length;
    return to <= memo.size() && Arrays.equals(memo.toArray(), from, to, part, 0, part.length);
  }

  /** It covers the UETR, so that nobody can see that two payments are for the same person. */
  private byte[] tag(String uetr, int place, String term) {
    return Arrays.copyOf(hash(uetr, List.of(String.valueOf(place), term)), TAG_BYTES);
  }

  private byte[] hash(String uetr, List<String> terms) {
    // XML cannot hold the character that separates the fields here.
    return macs.get().doFinal((uetr + "\0" + String.join("\0", terms)).getBytes(UTF_8));
  }

  private static Mac mac(String salt) {
    try {
      var mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(salt.getBytes(UTF_8), mac.getAlgorithm()));
      return mac;
    } catch (GeneralSecurityException error) {
      throw new AssertionError("every Java has HMAC-SHA256", error);
    }
  }
}
