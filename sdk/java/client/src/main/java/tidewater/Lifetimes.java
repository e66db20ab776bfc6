package tidewater;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** How long an outbox lets each attempt at an order live. */
final class Lifetimes {
  /** An order that was made before so many counts as having its caller's deadline. */
  private static final int MAX_DEFAULT_DEADLINES = 1 << 18;
  /** An order with less time left has little chance. */
  static final Duration LEAST = Duration.ofSeconds(1);

  /** The client's own, with their lives. A caller may have chosen any other for a reason, such as a cut-off. */
  private final Map<Instant, Duration> defaults = new LinkedHashMap<>();

  synchronized Instant noteDefault(Instant deadline, Duration life) {
    if (defaults.size() == MAX_DEFAULT_DEADLINES) {
      defaults.remove(defaults.keySet().iterator().next());
    }
    defaults.put(deadline, life);
    return deadline;
  }

  /** The deadline, if a caller has chosen it. */
  synchronized Optional<Instant> cutOff(Instant deadline) {
    return Optional.of(deadline).filter(it -> !defaults.containsKey(it));
  }

  /**
   * The time that is left, or a new life if a default deadline has passed. The order may have been
   * dated by a later time than this client knows (K7), hence the limit.
   */
  synchronized Duration of(Instant deadline, Instant now, Duration longest) {
    Duration left = Duration.between(now, deadline);
    if (left.compareTo(LEAST) < 0 && defaults.containsKey(deadline)) {
      left = defaults.get(deadline);
    }
    return left.compareTo(longest) < 0 ? left : longest;
  }
}
