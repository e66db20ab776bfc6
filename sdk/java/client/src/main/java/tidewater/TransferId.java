package tidewater;

import java.nio.ByteBuffer;
import java.time.Instant;

/** A transfer's deadline and the hash of its signed bytes. Signatures are no part of it. */
public record TransferId(Bytes bytes) {
  static final int SIZE = 32;

  public TransferId {
    bytes.sized(SIZE);
  }

  static TransferId of(Instant deadline, Bytes signedBytes) {
    var id = ByteBuffer.allocate(SIZE).putLong(Micros.of(deadline));
    return new TransferId(new Bytes(id.put(signedBytes.sha256().array, 0, id.remaining()).array()));
  }

  public Instant deadline() {
    return Micros.instant(ByteBuffer.wrap(bytes.array).getLong());
  }

  @Override
  public String toString() {
    return bytes.toString();
  }
}
