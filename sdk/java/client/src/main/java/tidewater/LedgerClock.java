package tidewater;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The time by which deadlines are chosen: ours, or the ledger's if that is ahead (K7). */
final class LedgerClock {
  /** The ledger may be this far ahead when every clock is as good as it needs to be. */
  private static final Duration HARMLESS_LEAD = Duration.ofSeconds(1);
  /** So a liar's hints cost no more than one read in this time. */
  private static final Duration LEAST_GAP = Duration.ofSeconds(2);

  /** A block time that f+1 members have signed, and when we got it. */
  private record Signed(Instant time, long gotAtNanos) {}

  interface Reading {
    Instant signedTime() throws InterruptedException;
  }

  private final InstantSource own;
  private final Lock turn = new ReentrantLock();
  private volatile Signed signed = new Signed(Instant.EPOCH, System.nanoTime());
  private volatile boolean isInDoubt;
  private long nextReadAtNanos = System.nanoTime();

  LedgerClock(InstantSource own) {
    this.own = own;
  }

  /** While the ledger is ahead of the clocks, its time runs at half speed. */
  Instant estimate() {
    Signed last = signed;
    Instant ledgers = last.time.plusNanos((System.nanoTime() - last.gotAtNanos) / 2);
    Instant ours = own.instant();
    return ledgers.isAfter(ours) ? ledgers : ours;
  }

  /** One validator says that the ledger has come this far. That is only a reason to ask. */
  void hint(Instant time) {
    if (time.isAfter(own.instant().plus(HARMLESS_LEAD))) {
      isInDoubt = true;
    }
  }

  /** The estimate, after a new reading if there has been a hint. */
  Instant now(Reading reading) throws InterruptedException {
    turn.lockInterruptibly();
    try {
      if (isInDoubt && System.nanoTime() - nextReadAtNanos >= 0) {
        try {
          signed = new Signed(reading.signedTime(), System.nanoTime());
        } catch (TidewaterException unconfirmed) {
          // The next hint brings another try.
        }
        isInDoubt = false;
        nextReadAtNanos = System.nanoTime() + LEAST_GAP.toNanos();
      }
    } finally {
      turn.unlock();
    }
    return estimate();
  }
}
