package tidewater;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a liar that answers each of many look-ups just in time from setting their pace. It begins each
 * read with whoever was quickest, and tries up to f+1, so that one of them is honest.
 */
final class Quickest {
  /** No other validator is tried while one answers within this. */
  private static final long QUICK_NANOS = Duration.ofMillis(50).toNanos();
  /** A read that lasts this long asks another validator anyway. */
  private static final long SLOW_NANOS = Duration.ofMillis(500).toNanos();
  /** Old times shrink, or one slow moment would put an honest validator behind a liar for good. */
  private static final double FADING = 0.2;

  private final Roster roster;
  /** By member, how long the last read took that began with it. */
  private final Map<Address, Long> tookNanos = new ConcurrentHashMap<>();

  Quickest(Roster roster) {
    this.roster = roster;
  }

  <T> T run(Roster.Question<T> read) throws InterruptedException {
    List<Connection> line = roster.line();
    Map<Address, Long> took = Map.copyOf(tookNanos);
    List<Connection> tried = line.stream().filter(it -> took.containsKey(it.member())).sorted(Comparator.comparing(it -> took.get(it.member()))).toList();
    boolean isEnough = tried.size() >= Math.min(roster.epochs.newest().oneHonest(), line.size());
    boolean hasQuick = !tried.isEmpty() && took.get(tried.get(0).member()) <= QUICK_NANOS;
    Connection first = isEnough || hasQuick ? tried.get(0) : line.stream().filter(it -> !tried.contains(it)).findFirst().orElseThrow();
    long beganNanos = System.nanoTime();
    try {
      return read.ask(first);
    } finally {
      long lastNanos = Math.min(System.nanoTime() - beganNanos, SLOW_NANOS);
      if (lastNanos > QUICK_NANOS) {
        tookNanos.replaceAll((member, nanos) -> (long) (nanos * (1 - FADING / tookNanos.size())));
      }
      tookNanos.put(first.member(), lastNanos);
    }
  }
}
