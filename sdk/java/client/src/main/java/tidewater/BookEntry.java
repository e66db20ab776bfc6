package tidewater;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.List;
import java.util.UUID;

/**
 * One line of a book (docs/spec/formats.md): a key that a transfer has used up. Or an <em>opening</em> entry,
 * which stands for an account's debits from before the book.
 *
 * @param key as a UUID only because that is the smallest key for a map
 * @param word the position, and two flags
 */
record BookEntry(UUID key, long word) {
  static final int SIZE = 24;
  static final long UNPAID = 1L << 63;

  private static final long OPENING = 1L << 62;

  BookEntry(Reference key, long position, boolean isPaid) {
    this(keyOf(key), position | (isPaid ? 0 : UNPAID));
  }

  static UUID keyOf(Reference reference) {
    var bytes = ByteBuffer.wrap(reference.bytes().array);
    return new UUID(bytes.getLong(), bytes.getLong());
  }

  /** A view of entries that lie one after another. Bytes that are left over do not count. */
  static List<BookEntry> allIn(Bytes packed) {
    return new AbstractList<>() {
      @Override
      public BookEntry get(int index) {
        var in = ByteBuffer.wrap(packed.array, index * SIZE, SIZE);
        return new BookEntry(new UUID(in.getLong(), in.getLong()), Long.reverseBytes(in.getLong()));
      }

      @Override
      public int size() {
        return packed.size() / SIZE;
      }
    };
  }

  static Bytes firstHead(Bytes network, Address wallet) {
    return new Encoder().text("tidewater book").bytes(network).address(wallet).finish().sha256().first(Claim.HEAD_SIZE);
  }

  /** How a claim names a head that was read in this committee's epoch. */
  static Bytes headInEpoch(Bytes head, Committee signers) {
    var named = ByteBuffer.wrap(head.array.clone()).order(ByteOrder.LITTLE_ENDIAN);
    return Bytes.of(named.putLong(0, named.getLong(0) ^ signers.beganMicros).array());
  }

  static Bytes headAfter(Bytes head, List<BookEntry> entries) {
    for (BookEntry entry : entries) {
      var both = ByteBuffer.allocate(Claim.HEAD_SIZE + SIZE).put(head.array).put(entry.bytes().array);
      head = new Bytes(both.array()).sha256().first(Claim.HEAD_SIZE);
    }
    return head;
  }

  static Reference referenceOf(UUID key) {
    return new Reference(new BookEntry(key, 0).bytes().first(Reference.SIZE));
  }

  Bytes bytes() {
    var out = ByteBuffer.allocate(SIZE).putLong(key.getMostSignificantBits()).putLong(key.getLeastSignificantBits());
    return new Bytes(out.putLong(Long.reverseBytes(word)).array());
  }

  /** For an opening entry, the cursor from which to read its debits. */
  long position() {
    return word & ~(UNPAID | OPENING);
  }

  boolean isPaid() {
    return (word & (UNPAID | OPENING)) == 0;
  }

  boolean isOpening() {
    return (word & OPENING) != 0;
  }

  /** That of an opening entry. */
  String currency() {
    return new Decoder(bytes()).currency();
  }

  /** How many debits an opening entry stands for. */
  long debitCount() {
    return Long.reverseBytes(key.getLeastSignificantBits());
  }
}
