package tidewater;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Puts one question to validators in order: to as few as will do, and to more if that is slow. */
final class Canvass<T> implements AutoCloseable {
  /**
   * Each time that a read has lasted this long, twice as many validators are asked. No answer puts
   * that off, or liars that answer one after another would set the pace.
   */
  private static final long PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Once more than f validators have failed and at most f are left, those may all be liars. They are
   * asked again for only this long.
   */
  private static final long LAST_CHANCE_NS = TimeUnit.SECONDS.toNanos(2);

  private final int size;
  private final Queue<Connection> unasked;
  private final CompletionService<T> answers;
  private final Roster.Question<T> question;
  private final CountDownLatch over = new CountDownLatch(1);
  /** Those who have yet to answer, and when each was asked. */
  private final Map<Connection, Long> askedAtNs = new ConcurrentHashMap<>();
  private final Consumer<Connection> passOver;
  private int wanted;
  /** How many are asked beyond those that are wanted. */
  private int spare;

  /** When so many more have wanted a pass, one of them is honest. */
  private int denialsLacking;

  private String denial;
  private int asking;
  private int failures;
  private Long doubtedAtNs;
  private long widenAtNs = System.nanoTime() + PATIENCE_NS;

  /** @param passOver gets those who were silent, or each read of a task would wait for the same ones */
  Canvass(List<Connection> line, Executor threads, int wanted, Roster.Question<T> question, Consumer<Connection> passOver) {
    this.passOver = passOver;
    this.size = line.size();
    this.unasked = new ArrayDeque<>(line);
    this.answers = new ExecutorCompletionService<>(threads);
    this.denialsLacking = (line.size() + 2) / 3;
    this.wanted = wanted;
    this.question = question;
  }

  /** The next answer. Throws {@link UnavailableException} when nobody is left to ask. */
  T next() throws InterruptedException {
    String failure = "too few validators agree";
    while (asking > 0 || !unasked.isEmpty()) {
      if (System.nanoTime() - widenAtNs >= 0) {
        spare = Math.min(2 * spare + wanted, asking + unasked.size());
        widenAtNs = System.nanoTime() + PATIENCE_NS;
      }
      for (; asking < wanted + spare && !unasked.isEmpty(); asking++) {
        Connection connection = unasked.remove();
        askedAtNs.put(connection, System.nanoTime());
        answers.submit(() -> ask(connection));
      }
      stopWaitingForLiars();
      Future<T> answer = answers.poll(widenAtNs - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (answer == null) {
        continue;
      }
      asking--;
      try {
        T value = answer.get();
        wanted = Math.max(1, wanted - 1);
        return value;
      } catch (ExecutionException error) {
        failures++;
        failure = error.getCause().getMessage();
        if (error.getCause() instanceof UnavailableException it && it.isDenial) {
          denial = --denialsLacking <= 0 ? failure : null;
        }
      }
    }
    if (denial != null) {
      throw new ForbiddenException(denial);
    }
    throw new UnavailableException(failure);
  }

  private T ask(Connection connection) throws InterruptedException {
    try {
      return connection.askUntil(over, question);
    } finally {
      askedAtNs.remove(connection);
    }
  }

  private void stopWaitingForLiars() {
    if (doubtedAtNs == null && 3 * failures >= size && 3 * (asking + unasked.size()) < size) {
      doubtedAtNs = System.nanoTime();
    }
    if (doubtedAtNs != null && System.nanoTime() - doubtedAtNs >= LAST_CHANCE_NS) {
      over.countDown();
    }
  }

  /** The calls that are still open are not tried again. */
  @Override
  public void close() {
    over.countDown();
    askedAtNs.forEach(
        (connection, atNs) -> {
          if (System.nanoTime() - atNs > PATIENCE_NS / 2) {
            passOver.accept(connection);
          }
        });
  }
}
