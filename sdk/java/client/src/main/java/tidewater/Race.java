package tidewater;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A long read, such as a statement, of which no validator can set the pace.
 *
 * <p>An honest validator may need long, so there is no deadline. But while the client does more
 * waiting than verifying, one more validator is started beside the others every so often, up to f+1.
 */
final class Race {
  private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(2);
  /** Beside its signatures, no more of a record's time counts as verifying: a liar can pad it. */
  private static final long MOST_PER_RECORD_NS = TimeUnit.MILLISECONDS.toNanos(2);
  /**
   * Once at most f validators are left, they may all be liars. So many waits without a record then
   * end the read.
   */
  private static final int LAST_CHANCES = 2;

  private final Roster roster;
  private final AtomicInteger idleWaits = new AtomicInteger();
  private final AtomicLong busyNs = new AtomicLong();
  private final CountDownLatch over = new CountDownLatch(1);

  interface Question<T> {
    T ask(Connection connection, Race race) throws InterruptedException;
  }

  private record Finish<T>(Connection connection, T answer) {}

  Race(Roster roster) {
    this.roster = roster;
  }

  static <T> T run(Roster roster, Question<T> question) throws InterruptedException {
    return roster.inNewestEpoch(committee -> new Race(roster).run(question));
  }

  /** The first good answer. Whoever was started earlier, and has lost, goes to the back. */
  <T> T run(Question<T> question) throws InterruptedException {
    List<Connection> line = roster.line();
    var unasked = new ArrayDeque<>(line);
    var finishes = new ExecutorCompletionService<Finish<T>>(roster.threads);
    String failure = "";
    try {
      for (int asking = 0, wanted = 1; asking > 0 || !unasked.isEmpty(); ) {
        for (; asking < wanted && !unasked.isEmpty(); asking++) {
          Connection connection = unasked.remove();
          finishes.submit(() -> connection.askUntil(over, roster.demoting(it -> new Finish<>(it, question.ask(it, this)))));
        }
        busyNs.set(0);
        Future<Finish<T>> next = finishes.poll(PATIENCE_NS, TimeUnit.NANOSECONDS);
        if (next == null) {
          boolean mayAllLie = unasked.isEmpty() && 3 * asking < line.size();
          if (mayAllLie && idleWaits.incrementAndGet() == LAST_CHANCES) {
            break;
          }
          boolean hasRoom = wanted < roster.epochs.newest().oneHonest();
          wanted += hasRoom && busyNs.get() < PATIENCE_NS / 2 ? 1 : 0;
          continue;
        }
        asking--;
        try {
          Finish<T> finish = next.get();
          line.subList(0, line.indexOf(finish.connection)).forEach(roster::demote);
          return finish.answer;
        } catch (ExecutionException error) {
          failure = error.getCause().getMessage();
        }
      }
    } finally {
      over.countDown();
    }
    throw new UnavailableException("no validator gave a complete answer: " + failure);
  }

  /** Does the work for one record. It also stops those who have lost. */
  <T> T verifying(Connection connection, Roster.Question<T> work) throws InterruptedException {
    if (over.getCount() == 0) {
      throw new CancellationException();
    }
    long began = System.nanoTime();
    long spentNs = Bls.SPENT_NS.get();
    T result = work.ask(connection);
    busyNs.addAndGet(Math.min(System.nanoTime() - began, Bls.SPENT_NS.get() - spentNs + MOST_PER_RECORD_NS));
    idleWaits.set(0);
    return result;
  }
}
