package tidewater.iso20022;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewater.NoReceiptException;
import tidewater.Outbox;
import tidewater.UnavailableException;

/**
 * Settles many transactions at once. A transaction has no thread while it waits its turn for a
 * receipt, so a far network needs no more of them than a near one.
 *
 * @param atOnce how many may be under way. With 1, each ends before the next begins.
 * @param asksFirms whether a start waits for other firms' answers
 */
record Batch(int atOnce, boolean asksFirms) {
  /** Room for a second in the client's queue and one for the receipt, at 4,000 a second. */
  static final int DEFAULT_AT_ONCE = 8192;

  /** So many are planned, and then signed, by one thread. */
  private static final int GROUP_SIZE = 64;
  /** More would only queue for the cores. */
  private static final int STARTERS = 6;
  /** These also ask about repeats and try again after a race, within a credential's 256 open calls. */
  private static final int WAITERS = 64;
  /** Each of these starts one at a time. At 0.2 s for a quote and the signatures, that is 600 a second. */
  private static final int ASKERS = 128;

  Batch(int atOnce) {
    this(atOnce, false);
  }

  interface Starter<T> {
    Settlement start(T item, Outbox.Group group)
        throws NoReceiptException, IOException, InterruptedException;

    /** Comes before any of them is started. It may only save time. */
    default void lookAhead(List<T> group) throws InterruptedException {}
  }

  /** Without it, every few transactions would wait out a dead network anew, for hours in all. */
  private static final class Breaker {
    private static final Status GAVE_UP = Status.pending("the network or the signer does not answer");

    private final AtomicInteger failuresInARow = new AtomicInteger();

    Settlement guard(Settlement settlement) {
      return () -> isOpen() ? GAVE_UP : count(settlement);
    }

    private Status count(Settlement settlement)
        throws NoReceiptException, IOException, InterruptedException {
      try {
        Status status = settlement.await();
        failuresInARow.set(0);
        return status;
      } catch (NoReceiptException.Unknown | UnavailableException | UncheckedIOException failure) {
        failuresInARow.incrementAndGet();
        throw failure;
      }
    }

    private boolean isOpen() {
      return failuresInARow.get() >= WAITERS;
    }
  }

  /** How long the first of {@code count} may wait to share a request: 0.2 ms for each, up to 1,000. */
  Duration linger(int count) {
    return Duration.ofMillis(Math.min(Math.min(count, atOnce), 1000) / 5);
  }

  /**
   * Those with the same key are settled one after another, in their order.
   *
   * @param shared of those that share one of these, the rest wait for the first. That only spares them a race
   */
  <T> List<Status> settle(Outbox outbox, List<T> items, Function<T, ?> key, Function<T, List<?>> shared, Starter<T> starter)
      throws InterruptedException {
    var rounds = new ArrayList<List<Integer>>();
    var nextRounds = new HashMap<Object, Integer>();
    for (int index = 0; index < items.size(); index++) {
      Object own = key.apply(items.get(index));
      List<?> others = atOnce == 1 ? List.of() : shared.apply(items.get(index));
      int round = Stream.concat(Stream.of(own), others.stream()).mapToInt(it -> nextRounds.getOrDefault(it, 0)).max().orElseThrow();
      nextRounds.put(own, round + 1);
      others.forEach(it -> nextRounds.putIfAbsent(it, round + 1));
      if (round == rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(round).add(index);
    }
    var statuses = new Status[items.size()];
    for (List<Integer> round : rounds) {
      var ended = settle(outbox, round.stream().map(items::get).toList(), starter).iterator();
      round.forEach(index -> statuses[index] = ended.next());
    }
    return Arrays.asList(statuses);
  }

  private <T> List<Status> settle(Outbox outbox, List<T> items, Starter<T> starter)
      throws InterruptedException {
    ExecutorService starters = Executors.newFixedThreadPool(asksFirms ? ASKERS : STARTERS);
    ExecutorService waiters = Executors.newFixedThreadPool(WAITERS);
    var room = new Semaphore(atOnce);
    var breaker = new Breaker();
    var endings = new ArrayList<Future<Status>>();
    int size = asksFirms ? 1 : Math.min(atOnce, GROUP_SIZE);
    try {
      for (int from = 0; from < items.size(); from += size) {
        List<T> group = items.subList(from, Math.min(from + size, items.size()));
        room.acquire(group.size());
        Future<List<Settlement>> started = starters.submit(() -> start(outbox, group, starter, breaker));
        for (int place : IntStream.range(0, group.size()).toArray()) {
          endings.add(waiters.submit(() -> await(started, place, room, breaker)));
        }
      }
      var statuses = new ArrayList<Status>();
      for (Future<Status> ending : endings) {
        statuses.add(resultOf(ending));
      }
      return statuses;
    } finally {
      starters.shutdownNow();
      waiters.shutdownNow();
    }
  }

  private static <T> List<Settlement> start(Outbox outbox, List<T> items, Starter<T> starter, Breaker breaker)
      throws InterruptedException {
    starter.lookAhead(breaker.isOpen() ? List.of() : items);
    Outbox.Group group = outbox.group();
    var settlements = new ArrayList<Settlement>();
    for (T item : items) {
      settlements.add(breaker.isOpen() ? Settlement.ended(Breaker.GAVE_UP) : Settlement.of(() -> starter.start(item, group)));
    }
    try {
      group.start();
      return settlements;
    } catch (IOException error) {
      return Collections.nCopies(items.size(), Settlement.ended(Status.of(error)));
    }
  }

  /** For a task whose only checked exception is InterruptedException. */
  static <T> T resultOf(Future<T> task) throws InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
    }
  }

  private static Status await(
      Future<List<Settlement>> started, int place, Semaphore room, Breaker breaker)
      throws InterruptedException {
    try {
      return breaker.guard(resultOf(started).get(place)).status();
    } finally {
      room.release();
    }
  }
}
