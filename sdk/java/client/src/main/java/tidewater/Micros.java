package tidewater;

import java.time.Instant;

/** Times on the wire: microseconds since the Unix epoch, unsigned. */
final class Micros {
  private static final long PER_SECOND = 1_000_000;

  private Micros() {}

  static long of(Instant time) {
    return time.getEpochSecond() * PER_SECOND + time.getNano() / 1000;
  }

  static Instant instant(long micros) {
    long seconds = Long.divideUnsigned(micros, PER_SECOND);
    return Instant.ofEpochSecond(seconds, 1000 * Long.remainderUnsigned(micros, PER_SECOND));
  }
}
