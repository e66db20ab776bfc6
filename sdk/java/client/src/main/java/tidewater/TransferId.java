package tidewater;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Optional;

/**
 * A transfer's deadline and the hash of its signed bytes. Signatures are no part of it.
 *
 * <p>Only its own network can call a transfer expired, so keep {@link #full} in order to ask later.
 *
 * @param network the one for which it was signed. A bare id has none, and equals the full one.
 */
public record TransferId(Bytes bytes, Optional<Bytes> network) {
  static final int SIZE = 32;

  public TransferId {
    bytes.sized(SIZE);
    network.ifPresent(it -> it.sized(Order.NETWORK_SIZE));
  }

  /** A bare id, which is called expired only if its transfer was lately sent from here. */
  public TransferId(Bytes bytes) {
    this(bytes, Optional.empty());
  }

  /** Reads {@link #full}, or a bare id in hexadecimal. */
  public static TransferId parse(String text) {
    String[] parts = text.split("@", 2);
    var network = Optional.ofNullable(parts.length == 2 ? Bytes.fromHex(parts[1]) : null);
    return new TransferId(Bytes.fromHex(parts[0]), network);
  }

  static TransferId of(Order order, Bytes signedBytes) {
    var id = ByteBuffer.allocate(SIZE).putLong(Micros.of(order.deadline()));
    id.put(signedBytes.sha256().array, 0, id.remaining());
    return new TransferId(new Bytes(id.array()), Optional.of(order.network()));
  }

  /** {@code ID@NETWORK}, in hexadecimal. */
  public String full() {
    return bytes + network.map(it -> "@" + it).orElse("");
  }

  public Instant deadline() {
    return Micros.instant(ByteBuffer.wrap(bytes.array).getLong());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TransferId id && bytes.equals(id.bytes);
  }

  @Override
  public int hashCode() {
    return bytes.hashCode();
  }

  @Override
  public String toString() {
    return bytes.toString();
  }
}
