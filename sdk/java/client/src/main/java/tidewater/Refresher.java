package tidewater;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Asks the validators whether a newer epoch has begun.
 *
 * <p>An answer names its epoch, but a liar with retired keys would go on naming the old one. So a
 * client asks the whole committee before it believes its first answer, and regularly after that.
 */
final class Refresher {
  private static final Duration INTERVAL = Duration.ofSeconds(30);
  /** After a refresh that fewer than a quorum answered. */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
  /** A client that has not refreshed for this long believes nothing until it has. */
  private static final Duration MAX_AGE = Duration.ofSeconds(60);

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Roster roster;
  private final List<Connection> seeds;
  private final Lock turn = new ReentrantLock();
  /** By the wall clock, which runs on while the machine sleeps. */
  private volatile Instant refreshedAt = Instant.EPOCH;

  private volatile Duration nextAfter = Duration.ZERO;

  private enum Ending {
    SEED,
    ANSWERED,
    FAILED
  }

  Refresher(Roster roster, List<Connection> seeds) {
    this.roster = roster;
    this.seeds = seeds;
  }

  /** Refreshes if it is time. Other threads wait for that only if it is long overdue. */
  void stayCurrent() throws InterruptedException {
    if (isOlderThan(MAX_AGE)) {
      turn.lockInterruptibly();
    } else if (!isOlderThan(nextAfter) || !turn.tryLock()) {
      return;
    }
    try {
      if (isOlderThan(nextAfter)) {
        refresh();
      }
    } finally {
      turn.unlock();
    }
  }

  /** Asks each committee in turn whether there is a later one. */
  void refresh() throws InterruptedException {
    Committee asked;
    do {
      asked = roster.epochs.newest();
      nextAfter = askEverybody(asked) ? INTERVAL : RETRY_INTERVAL;
    } while (asked != roster.epochs.newest());
    if (nextAfter.equals(INTERVAL)) {
      roster.passes.hasHeardQuorum = true;
    }
    refreshedAt = Instant.now();
  }

  /**
   * One liar's answer may have ended an epoch, and a forged committee would hide the true one for
   * good. So the outgoing members and the seeds are asked once more, in the background (K6).
   */
  void compareWithOutgoing(List<Connection> line, Dissent dissent) {
    BlockingQueue<Ending> unread = new LinkedBlockingQueue<>();
    try {
      seeds.forEach(seed -> ask(seed, dissent, unread, Ending.SEED, Ending.SEED));
      line.forEach(member -> ask(member, dissent, unread, Ending.ANSWERED, Ending.FAILED));
    } catch (RejectedExecutionException closed) {
      // A call was still on its way when the client was closed.
    }
  }

  private boolean isOlderThan(Duration limit) {
    return Duration.between(refreshedAt, Instant.now()).abs().compareTo(limit) >= 0;
  }

  /** Waits for every seed and a quorum of the members, and says whether that quorum answered. */
  private boolean askEverybody(Committee committee) throws InterruptedException {
    Roster.Seating seating = roster.seating();
    List<Connection> line = seating.line();
    Dissent dissent = seating.dissent();
    BlockingQueue<Ending> endings = new LinkedBlockingQueue<>();
    seeds.forEach(seed -> ask(seed, dissent, endings, Ending.SEED, Ending.SEED));
    line.forEach(member -> ask(member, dissent, endings, Ending.ANSWERED, Ending.FAILED));
    int membersWanted = Math.min(committee.quorum(), line.size());
    int seedsWanted = seeds.size();
    long due = System.nanoTime() + TIMEOUT.toNanos();
    for (int open = seeds.size() + line.size(); open > 0; open--) {
      Ending ending = endings.poll(due - System.nanoTime(), TimeUnit.NANOSECONDS);
      membersWanted -= ending == Ending.ANSWERED ? 1 : 0;
      seedsWanted -= ending == Ending.SEED ? 1 : 0;
      boolean isEnough = membersWanted <= 0 && seedsWanted == 0;
      // A later epoch is not enough, since another validator may show a rival of it.
      if (ending == null || isEnough) {
        break;
      }
    }
    return membersWanted <= 0;
  }

  private void ask(
      Connection connection, Dissent dissent, BlockingQueue<Ending> endings, Ending good, Ending bad) {
    roster.threads.execute(
        () -> {
          try {
            roster.compare(connection, dissent);
            endings.add(good);
          } catch (TidewaterException | InterruptedException noAnswer) {
            endings.add(bad);
          }
        });
  }
}
