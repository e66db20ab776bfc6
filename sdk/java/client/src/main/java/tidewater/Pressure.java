package tidewater;

import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;

/** What all of a client's submissions share, so that together they spare a busy network. */
final class Pressure {
  /** A validator may lie, so it is left alone for no longer than this. */
  static final long LONGEST_PAUSE_MS = 5000;

  /** The budget for calls after a group's first. A repeat that brings a receipt costs nothing. */
  private static final long MOST_REPEATS = 100;

  private static final long MS_PER_REPEAT = 50;

  /** A transfer may be passed over for this long (F16). Time in a stall does not count. */
  private static final long PATIENCE_MS = 15_000;

  private static final long STALL_MS = 5_000;

  private final Map<Connection, Long> busyUntilMs = new WeakHashMap<>();
  /** When all the repeats so far will have been earned. */
  private long paidAtMs = clockMs() - MOST_REPEATS * MS_PER_REPEAT;

  /** The latest and the first of the receipts that have come without a stall between them. */
  private long servedAtMs = clockMs() - STALL_MS;

  private long servedSinceMs = servedAtMs;

  synchronized void noteReceipt() {
    long nowMs = clockMs();
    if (nowMs - servedAtMs >= STALL_MS) {
      servedSinceMs = nowMs;
    }
    servedAtMs = nowMs;
  }

  synchronized boolean isOutOfPatience(long handedInAtMs) {
    return servedAtMs - Math.max(handedInAtMs, servedSinceMs) >= PATIENCE_MS;
  }

  synchronized void stayAway(Connection connection, long askedMs) {
    busyUntilMs.put(connection, clockMs() + Math.min(askedMs, LONGEST_PAUSE_MS));
  }

  synchronized boolean isBusy(Connection connection) {
    return clockMs() < busyUntilMs.getOrDefault(connection, Long.MIN_VALUE);
  }

  /** How many milliseconds the repeat must wait for its turn. */
  synchronized long spendRepeat() {
    long nowMs = clockMs();
    paidAtMs = Math.max(paidAtMs, nowMs - MOST_REPEATS * MS_PER_REPEAT) + MS_PER_REPEAT;
    return Math.max(paidAtMs - nowMs, 0);
  }

  synchronized void refundRepeat() {
    paidAtMs -= MS_PER_REPEAT;
  }

  static long clockMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
