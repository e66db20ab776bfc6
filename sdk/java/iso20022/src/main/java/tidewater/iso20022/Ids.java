package tidewater.iso20022;

import java.util.Arrays;
import java.util.Optional;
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

  /** From a payment's memo, or the terms of a rejection. The shorter memos of early releases do not have them. */
  static Optional<Ids> in(Bytes memo) {
    return Optional.of(memo)
        .filter(it -> it.size() == Memo.FULL_BYTES || it.size() == BYTES)
        .map(it -> of(Bytes.of(Arrays.copyOfRange(it.toArray(), it.size() - BYTES, it.size()))));
  }

  static Ids of(Bytes both) {
    return new Ids(both.toString().substring(0, DIGITS), both.toString().substring(DIGITS));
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
