package tidewater.iso20022;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tidewater.Bytes;

/**
 * Short hashes of a transaction's TxId and EndToEndId, with which its memo ends. The reference holds
 * only the first of its ids, and a repeat or a return may give only the others. They have no salt, so
 * that the creditor's bank can compare them too.
 */
record Ids(String transaction, String endToEnd) {
  static final int BYTES = 16;

  private static final int DIGITS = 16;
  private static final String NONE = "0".repeat(DIGITS);

  /** From the first text at each path, however malformed. */
  static Ids of(Part it, String transactionPath, String endToEndPath) {
    return new Ids(hash(it, transactionPath), hash(it, endToEndPath));
  }

  /** A shorter memo does not have them. */
  static Optional<Ids> in(Bytes memo) {
    return Optional.of(memo)
        .filter(it -> it.size() == Memo.FULL_BYTES)
        .map(it -> of(Bytes.of(Arrays.copyOfRange(it.toArray(), it.size() - BYTES, it.size()))));
  }

  static Ids of(Bytes both) {
    return new Ids(both.toString().substring(0, DIGITS), both.toString().substring(DIGITS));
  }

  /** The first half of each, which {@link #map} leaves as it is. */
  Ids firstHalves() {
    return map(id -> Bytes.fromHex(NONE));
  }

  /** Puts another hash in the second half of each id that is given. */
  Ids map(Function<String, Bytes> hash) {
    UnaryOperator<String> again =
        id -> id.equals(NONE) ? NONE : (id.substring(0, DIGITS / 2) + hash.apply(id)).substring(0, DIGITS);
    return new Ids(again.apply(transaction), again.apply(endToEnd));
  }

  /** A key says which ids a payment has, so that thousands with one EndToEndId need not meet each other. */
  Stream<String> keys(boolean hasUetr) {
    return Stream.of(byTxId(hasUetr), byEndToEndId(hasUetr, hasTransaction()));
  }

  /** The {@link #keys} of the payments that may be its {@link Twins}. */
  Stream<String> keysOfTwins(boolean hasUetr) {
    var keys = new ArrayList<String>();
    for (boolean twinHasUetr : kindsOfTwins(hasUetr).toList()) {
      if (hasTransaction()) {
        keys.add(byTxId(twinHasUetr));
      }
      if (hasEndToEnd()) {
        keys.add(byEndToEndId(twinHasUetr, false));
      }
      if (hasEndToEnd() && !hasTransaction()) {
        keys.add(byEndToEndId(twinHasUetr, true));
      }
    }
    return keys.stream();
  }

  /** Whether a twin may have a UETR, and whether it may lack one. */
  static Stream<Boolean> kindsOfTwins(boolean hasUetr) {
    return hasUetr ? Stream.of(false) : Stream.of(false, true);
  }

  /** The key of a payment whose ids cannot be compared. */
  static String unknown(boolean hasUetr) {
    return "unknown " + hasUetr;
  }

  private String byTxId(boolean hasUetr) {
    return "TxId " + transaction + hasUetr;
  }

  private String byEndToEndId(boolean hasUetr, boolean hasTxId) {
    return "EndToEndId " + endToEnd + hasUetr + hasTxId;
  }

  boolean hasTransaction() {
    return !transaction.equals(NONE);
  }

  boolean hasEndToEnd() {
    return !endToEnd.equals(NONE);
  }

  Bytes after(Bytes hashes) {
    return Bytes.fromHex(hashes + transaction + endToEnd);
  }

  private static String hash(Part it, String path) {
    return Instruction.texts(it, path)
        .map(Spelling::plain)
        .filter(Instruction::isProvided)
        .findFirst()
        .map(id -> Bytes.fromText("pacs.008 " + id).sha256().toString().substring(0, DIGITS))
        .orElse(NONE);
  }
}
