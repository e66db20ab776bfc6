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

  private final Map<Connection, Long> busyUntilMs = new WeakHashMap<>();
  /** When all the repeats so far will have been earned. */
  private long paidAtMs = clockMs() - MOST_REPEATS * MS_PER_REPEAT;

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
