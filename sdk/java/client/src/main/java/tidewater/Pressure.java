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

  private long servedAtMs = clockMs() - STALL_MS;
  /** All the time between receipts, with stalls left out. */
  private long servedForMs;

  private final Overload overload = new Overload(clockMs());

  /** When a transfer was handed in, on both clocks. One of a bulk comes only when there is room (F2). */
  record Arrival(long atMs, long servedForMs, boolean isBulk) {}

  synchronized Arrival handIn(boolean isBulk) {
    overload.handedIn += isBulk ? 0 : 1;
    return new Arrival(clockMs(), servedForMs, isBulk);
  }

  synchronized void noteReceipt() {
    long nowMs = clockMs();
    servedForMs += nowMs - servedAtMs < STALL_MS ? nowMs - servedAtMs : 0;
    servedAtMs = nowMs;
    overload.receipts++;
  }

  synchronized boolean isOutOfPatience(Arrival arrival) {
    return Math.min(servedAtMs - arrival.atMs, servedForMs - arrival.servedForMs) >= PATIENCE_MS;
  }

  synchronized boolean isOverloaded(int oneHonest) {
    long nowMs = clockMs();
    if (nowMs >= overload.beganAtMs + 1000) {
      long busy = busyUntilMs.values().stream().filter(until -> nowMs < until + STALL_MS).count();
      overload.endSecond(nowMs, busy >= oneHonest);
    }
    return overload.isOn();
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
