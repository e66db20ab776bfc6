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
import tidewater.Bytes;
import tidewater.Order;

/**
 * Makes and recognizes a payment's memo. The ledger is public and is kept for ever, so the memo holds
 * only salted hashes: one of all the terms, and a short one of each term and purpose. With those, an
 * invalid transaction can be compared in the terms that it does give.
 */
record Memo(String salt) {
  private static final int HASH_BYTES = 32;
  private static final int TAG_BYTES = 4;

  Bytes of(Instruction it) {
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
    return order.action().legs().size() == 2
        && order.reference().toString().matches(Instruction.UETR)
        && (size == HASH_BYTES + 8 * TAG_BYTES || size == HASH_BYTES + 10 * TAG_BYTES);
  }

  /** For an order that {@link #showsASalt}: whether it is this one. The currency is term 1. */
  boolean hasMade(Order order) {
    String currency = order.action().legs().get(0).amount().currency();
    return holds(order.memo(), HASH_BYTES + TAG_BYTES, tag(order.reference().toString(), 1, currency));
  }

  /** An outbox may hold one with fewer short hashes, or one made from a UETR in capitals. */
  boolean isOf(Instruction it, Bytes memo) {
    String capitals = it.uetr().toUpperCase(Locale.ROOT);
    return (memo.size() >= HASH_BYTES && holds(of(it), 0, memo.toArray()))
        || (!capitals.equals(it.uetr()) && holds(memo, 0, hash(capitals, it.terms())));
  }

  /** Whether each term that the transaction gives, however often, is that of the payment. */
  boolean agreesWith(Part transaction, String uetr, Bytes memo) {
    List<List<String>> given = Instruction.termsOf(transaction);
    return IntStream.range(0, given.size())
        .allMatch(
            place ->
                given.get(place).stream()
                    .map(term -> tag(uetr, place, term))
                    .allMatch(tag -> holds(memo, HASH_BYTES + TAG_BYTES * place, tag)));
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
    try {
      var mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(salt.getBytes(UTF_8), mac.getAlgorithm()));
      // XML cannot hold the character that separates the fields here.
      return mac.doFinal((uetr + "\0" + String.join("\0", terms)).getBytes(UTF_8));
    } catch (GeneralSecurityException error) {
      throw new AssertionError("every Java has HMAC-SHA256", error);
    }
  }
}
