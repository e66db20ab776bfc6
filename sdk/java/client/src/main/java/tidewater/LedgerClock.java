package tidewater;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/** The time by which deadlines are chosen: ours, or the ledger's if that is ahead (K7). */
final class LedgerClock {
  /** The ledger may be this far ahead when every clock is as good as it needs to be. */
  static final Duration HARMLESS_LEAD = Duration.ofSeconds(1);
  /** So a liar's hints cost no more than one read in this time. */
  private static final Duration LEAST_GAP = Duration.ofSeconds(2);
  /** A deadline by our own clock is of no use if the ledger is this far ahead. */
  private static final Duration GRAVE_LEAD = Duration.ofSeconds(30);
  /** So a reading that fails is then repeated for this long, in which a network recovers (P6). */
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  /** The most that a deadline adds to a signed time: half of the longest time between refreshes. */
  private static final Duration MOST_GUESSED = Duration.ofSeconds(30);

  /** A block time that f+1 members have signed, and when we got it. */
  private record Signed(Instant time, long gotAtNanos) {}

  interface Reading {
    Instant signedTime() throws InterruptedException;
  }

  final InstantSource own;
  private final LongSupplier nanos;
  private final Lock turn = new ReentrantLock();
  private volatile Signed signed;
  private volatile boolean isInDoubt;
  private volatile boolean isGrave;
  private long nextReadAtNanos;

  LedgerClock(InstantSource own, LongSupplier nanos) {
    this.own = own;
    this.nanos = nanos;
    this.nextReadAtNanos = nanos.getAsLong();
    this.signed = new Signed(Instant.EPOCH, nextReadAtNanos);
  }

  /** While the ledger is ahead of the clocks, its time runs at half speed. */
  Instant estimate() {
    return guess(Long.MAX_VALUE);
  }

  /** Nothing is added to the signed time, since the ledger's may have stood still since. */
  Instant deadlineAt(Instant cutOff) {
    Instant ours = own.instant();
    Instant halved = guess(0).plus(Duration.between(ours, cutOff).dividedBy(2));
    return cutOff.isAfter(ours) && halved.isAfter(cutOff) ? halved : cutOff;
  }

  private Instant guess(long mostAddedNanos) {
    Signed last = signed;
    long addedNanos = Math.min(mostAddedNanos, (nanos.getAsLong() - last.gotAtNanos) / 2);
    Instant ledgers = last.time.plusNanos(addedNanos);
    Instant ours = own.instant();
    return ledgers.isAfter(ours) ? ledgers : ours;
  }

  /**
   * One validator says that the ledger has come this far. That is only a reason to ask. So is an
   * estimate that is ahead of our clock, which an outage may have made wrong.
   */
  void hint(Instant time) {
    Instant harmless = own.instant().plus(HARMLESS_LEAD);
    if (time.isAfter(harmless) || estimate().isAfter(harmless)) {
      isInDoubt = true;
    }
    if (time.isAfter(own.instant().plus(GRAVE_LEAD))) {
      isGrave = true;
    }
  }

  /**
   * The time for a deadline, after a new reading if there has been a hint. The ledger's time stands
   * still in a long outage, and a deadline that is too late keeps a signed payment alive.
   */
  Instant now(Reading reading) throws InterruptedException {
    turn.lockInterruptibly();
    try {
      if (isInDoubt && nanos.getAsLong() - nextReadAtNanos >= 0) {
        read(reading);
        isGrave = false;
        isInDoubt = false;
        nextReadAtNanos = nanos.getAsLong() + LEAST_GAP.toNanos();
      }
    } finally {
      turn.unlock();
    }
    return guess(MOST_GUESSED.toNanos());
  }

  private void read(Reading reading) throws InterruptedException {
    long beganAtNanos = System.nanoTime();
    while (true) {
      try {
        signed = new Signed(reading.signedTime(), nanos.getAsLong());
        return;
      } catch (TidewaterException unconfirmed) {
        if (!isGrave || System.nanoTime() - beganAtNanos >= PATIENCE.toNanos()) {
          return; // The next hint brings another try.
        }
        Thread.sleep(LEAST_GAP.toMillis() / 4);
      }
    }
  }
}
