package tidewater;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The order in which validators are asked. Whoever fails goes to the back. */
final class Roster {
  /** After this much silence, twice as many validators are asked. */
  private static final long PATIENCE_MS = 500;

  final Executor threads;
  private final List<Connection> line = new ArrayList<>();

  interface Question<T> {
    T ask(Connection connection) throws InterruptedException;
  }

  Roster(List<Endpoint> endpoints, Executor threads) {
    // Each endpoint counts once toward f+1, so each must be another validator.
    long distinct = endpoints.stream().map(Endpoint::validator).distinct().count();
    if (endpoints.isEmpty() || distinct < endpoints.size()) {
      throw new IllegalArgumentException("list at least one validator, and none twice");
    }
    endpoints.forEach(endpoint -> line.add(new Connection(endpoint)));
    this.threads = threads;
  }

  synchronized List<Connection> line() {
    return new ArrayList<>(line);
  }

  synchronized void demote(Connection connection) {
    line.remove(connection);
    line.add(connection);
  }

  <T> Canvass<T> canvass(int atOnce, Question<T> question) {
    return new Canvass<>(atOnce, question);
  }

  /** Puts one question to validators in order, to as few as will do. */
  final class Canvass<T> {
    private final Queue<Connection> unasked = new ArrayDeque<>(line());
    private final CompletionService<T> answers = new ExecutorCompletionService<>(threads);
    private final Question<T> question;
    private int atOnce;
    private int asking;

    private Canvass(int atOnce, Question<T> question) {
      this.atOnce = atOnce;
      this.question = question;
    }

    /** The next answer. Throws {@link UnavailableException} when nobody is left to ask. */
    T next() throws InterruptedException {
      String failure = "too few validators agree";
      while (asking > 0 || !unasked.isEmpty()) {
        for (; asking < atOnce && !unasked.isEmpty(); asking++) {
          Connection connection = unasked.remove();
          answers.submit(() -> ask(connection));
        }
        Future<T> answer = answers.poll(PATIENCE_MS, TimeUnit.MILLISECONDS);
        if (answer == null) {
          atOnce = 2 * asking;
          continue;
        }
        asking--;
        try {
          T value = answer.get();
          atOnce = Math.max(1, atOnce - 1);
          return value;
        } catch (ExecutionException error) {
          failure = error.getCause().getMessage();
        }
      }
      throw new UnavailableException(failure);
    }

    private T ask(Connection connection) throws InterruptedException {
      try {
        return question.ask(connection);
      } catch (TidewaterException error) {
        demote(connection);
        throw error;
      }
    }
  }
}
