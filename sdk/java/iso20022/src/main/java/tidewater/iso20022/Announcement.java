package tidewater.iso20022;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidewater.Action;
import tidewater.Bytes;
import tidewater.Leg;
import tidewater.Order;
import tidewater.Reference;

/**
 * The memo of a marker, by which a run tells all others what it may sign.
 *
 * @param salt differs for another salt, under which the same transactions have other hashes
 * @param until the latest deadline of those orders
 */
record Announcement(int salt, Instant until, List<Intent> intents) {
  /** So many fit into a memo. */
  static final int MOST_INTENTS = 127;

  private static final byte[] TAG = Bytes.fromText("gateway:").toArray();
  private static final int HEAD_BYTES = TAG.length + Integer.BYTES + Long.BYTES;
  private static final int REFERENCE_BYTES = 16;
  private static final int INTENT_BYTES = REFERENCE_BYTES + Ids.BYTES;

  /** @param ids their second halves cover the salt and the terms, so they are equal only between twins */
  record Intent(String reference, Ids ids) {
    Stream<String> keys() {
      return ids.keys(hasUetr());
    }

    Stream<String> keysOfTwins() {
      return ids.keysOfTwins(hasUetr());
    }

    boolean hasUetr() {
      return Part.matches(reference, Instruction.UETR);
    }
  }

  static Optional<Announcement> of(Order order) {
    List<Leg> legs = order.action() instanceof Action.Hold hold ? hold.terms().legs() : order.action().legs();
    boolean movesNothing = legs.stream().allMatch(it -> it.from().equals(it.to()));
    return movesNothing ? of(order.memo()) : Optional.empty();
  }

  static Optional<Announcement> of(Bytes memo) {
    var in = ByteBuffer.wrap(memo.toArray());
    if (memo.size() % INTENT_BYTES != HEAD_BYTES || !take(in, TAG.length).equals(Bytes.of(TAG))) {
      return Optional.empty();
    }
    int salt = in.getInt();
    Instant until = Instant.ofEpochMilli(in.getLong());
    var intents = new ArrayList<Intent>();
    while (in.hasRemaining()) {
      intents.add(new Intent(new Reference(take(in, REFERENCE_BYTES)).toString(), Ids.of(take(in, Ids.BYTES))));
    }
    return Optional.of(new Announcement(salt, until, intents));
  }

  Bytes memo() {
    var out = ByteBuffer.allocate(HEAD_BYTES + INTENT_BYTES * intents.size());
    out.put(TAG).putInt(salt).putLong(until.toEpochMilli());
    intents.forEach(it -> out.put(it.ids.after(Reference.of(it.reference).bytes()).toArray()));
    return Bytes.of(out.array());
  }

  private static Bytes take(ByteBuffer in, int size) {
    var bytes = new byte[size];
    in.get(bytes);
    return Bytes.of(bytes);
  }
}
