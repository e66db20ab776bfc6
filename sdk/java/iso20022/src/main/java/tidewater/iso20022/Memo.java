package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tidewater.Action;
import tidewater.Bytes;
import tidewater.Order;

/**
 * Makes and recognizes a payment's memo. The ledger is public and is kept for ever, so the memo holds
 * only salted hashes: one of all the terms, and a short one of each term and purpose. With those, an
 * invalid transaction can be compared in the terms that it does give.
 */
final class Memo {
  private static final int HASH_BYTES = 32;
  private static final int TAG_BYTES = 4;
  private static final int BIC_PLACE = 2;
  /** The sizes of memos with 0, 8, 10 and 13 short hashes. Each begins like the one before. */
  private static final List<Integer> SIZES = List.of(32, 64, 72, 84);

  private final ThreadLocal<Mac> macs;

  /** Throws IllegalArgumentException if the salt is empty. */
  Memo(String salt) {
    Part.check(!salt.isEmpty(), "the setting salt is empty");
    macs = ThreadLocal.withInitial(() -> mac(salt));
  }

  Bytes of(Instruction it) {
    return asSpelt(it.normalized());
  }

  /** Those that a stored order or rejection may have: earlier ones kept the message's spelling. */
  List<Bytes> allOf(Instruction it) {
    return Stream.of(it.normalized(), it)
        .flatMap(spelt -> Bic.spellings(it.creditorBic()).map(spelt::withBic))
        .distinct()
        .map(spelt -> asSpelt(spelt).toArray())
        .flatMap(memo -> SIZES.stream().map(size -> Arrays.copyOf(memo, size)))
        .map(Bytes::of)
        .distinct()
        .toList();
  }

  private Bytes asSpelt(Instruction it) {
    List<String> tagged = Stream.concat(it.terms().stream(), it.purpose().stream()).toList();
    var memo = ByteBuffer.allocate(HASH_BYTES + TAG_BYTES * tagged.size());
    memo.put(hash(it.uetr(), it.terms()));
    for (int place = 0; place < tagged.size(); place++) {
      memo.put(tag(it.uetr(), place, tagged.get(place)));
    }
    return Bytes.of(memo.array());
  }

  /** Differs for another salt, and does not show the salt. */
  Bytes fingerprint() {
    return Bytes.of(hash("salt", List.of()));
  }

  /** Whether the order looks like a gateway's, with a short hash of the currency that it pays. */
  static boolean showsASalt(Order order) {
    int size = order.memo().size();
    return order.action() instanceof Action.Pay
        && Part.matches(order.reference().toString(), Instruction.REFERENCE)
        && size > HASH_BYTES
        && SIZES.contains(size);
  }

  /** For an order that {@link #showsASalt}: whether it is this one. The currency is term 1. */
  boolean hasMade(Order order) {
    String currency = order.action().legs().get(0).amount().currency();
    return holds(order.memo(), HASH_BYTES + TAG_BYTES, tag(order.reference().toString(), 1, currency));
  }

  /** An outbox may hold one with fewer short hashes, or one made from a UETR in capitals. */
  boolean isOf(Instruction it, Bytes memo) {
    String capitals = it.uetr().toUpperCase(Locale.ROOT);
    return allOf(it).contains(memo)
        || (!capitals.equals(it.uetr())
            && Bic.spellings(it.creditorBic())
                .anyMatch(bic -> holds(memo, 0, hash(capitals, it.withBic(bic).terms()))));
  }

  /** Whether each term that the transaction gives, however often, is that of the payment. */
  boolean agreesWith(Part transaction, String uetr, Bytes memo) {
    List<List<String>> given = Instruction.termsOf(transaction);
    // An earlier memo says nothing of the terms that came after it.
    int tags = (memo.size() - HASH_BYTES) / TAG_BYTES;
    return tags > 0
        && SIZES.contains(memo.size())
        && IntStream.range(0, tags)
            .allMatch(at -> given.get(at).stream().allMatch(term -> hasTag(memo, uetr, at, term)));
  }

  private boolean hasTag(Bytes memo, String uetr, int place, String term) {
    var spellings =
        place == BIC_PLACE ? Bic.spellings(term) : Stream.of(term, Instruction.normalized(term));
    int from = HASH_BYTES + TAG_BYTES * place;
    return spellings.anyMatch(spelling -> holds(memo, from, tag(uetr, place, spelling)));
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
