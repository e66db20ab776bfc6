package tidewater.iso20022;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Settles many transactions at once. A transaction has no thread while it waits its turn for a
 * receipt, so a far network needs no more of them than a near one.
 *
 * @param atOnce how many may be under way. With 1, each ends before the next begins.
 */
record Batch(int atOnce) {
  /** Two seconds at full speed: one for the receipt, and one in the client's queue. */
  static final int DEFAULT_AT_ONCE = 8192;

  /** So many share one sync of the disk. */
  private static final int THREADS = 256;

  /** How long the first of {@code count} may wait to share a request: 0.2 ms for each, up to 1,000. */
  Duration linger(int count) {
    return Duration.ofMillis(Math.min(Math.min(count, atOnce), 1000) / 5);
  }

  /** Those with the same key are settled one after another, in their order. */
  <T> List<Status> settle(List<T> items, Function<T, ?> key, Function<T, Settlement.Start> start)
      throws InterruptedException {
    var rounds = new ArrayList<List<Integer>>();
    var counts = new HashMap<Object, Integer>();
    for (int index = 0; index < items.size(); index++) {
      int count = counts.merge(key.apply(items.get(index)), 1, Integer::sum);
      if (count > rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(count - 1).add(index);
    }
    var statuses = new Status[items.size()];
    for (List<Integer> round : rounds) {
      var ended = settle(round.stream().map(items::get).map(start).toList()).iterator();
      round.forEach(index -> statuses[index] = ended.next());
    }
    return Arrays.asList(statuses);
  }

  private List<Status> settle(List<Settlement.Start> starts) throws InterruptedException {
    ExecutorService starters = Executors.newFixedThreadPool(Math.min(atOnce, THREADS));
    ExecutorService waiters = Executors.newFixedThreadPool(Math.min(atOnce, THREADS));
    var room = new Semaphore(atOnce);
    var endings = new ArrayList<Future<Status>>();
    try {
      for (Settlement.Start start : starts) {
        room.acquire();
        Future<Settlement> started = starters.submit(() -> Settlement.of(start));
        Callable<Status> ending =
            () -> {
              try {
                return started.get().status();
              } finally {
                room.release();
              }
            };
        endings.add(waiters.submit(ending));
      }
      var statuses = new ArrayList<Status>();
      for (Future<Status> ending : endings) {
        statuses.add(ending.get());
      }
      return statuses;
    } catch (ExecutionException bug) {
      throw new IllegalStateException(bug.getCause());
    } finally {
      starters.shutdownNow();
      waiters.shutdownNow();
    }
  }
}
