package tidewater;

import static tidewater.Pressure.clockMs;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * A time away from the preferred validator, which may know the client's credential (F17). Its
 * status is asked on another thread, so nobody waits for that.
 */
final class Absence {
  /** It doubles with each relapse, so a validator that only says it is well costs little. */
  private static final long LEAST_MS = 1000;

  private static final long LONGEST_MS = 64_000;

  private boolean isAway;
  private boolean isWell;
  private long lengthMs;
  private long askAtMs;
  private long endedAtMs = clockMs();

  /** Does nothing while one lasts. */
  synchronized void begin() {
    if (!isAway) {
      boolean isRelapse = clockMs() < endedAtMs + LONGEST_MS;
      lengthMs = Math.min(Math.max(isRelapse ? 2 * lengthMs : 0, LEAST_MS), LONGEST_MS);
      askAtMs = clockMs() + lengthMs;
      isAway = true;
      isWell = false;
    }
  }

  /** True once, when it has said that it has caught up. */
  synchronized boolean ends(Connection preferred, Executor threads) {
    if (isAway && isWell) {
      isAway = false;
      endedAtMs = clockMs();
      return true;
    }
    if (isAway && clockMs() >= askAtMs) {
      askAtMs = clockMs() + LEAST_MS;
      try {
        threads.execute(() -> ask(preferred));
      } catch (RejectedExecutionException closed) {
        // The client makes no more calls.
      }
    }
    return false;
  }

  private void ask(Connection preferred) {
    try {
      boolean isCaughtUp = preferred.get("status").path("caught_up").booleanValue();
      synchronized (this) {
        isWell = isCaughtUp;
      }
    } catch (TidewaterException | InterruptedException stillAway) {
      // It is asked again.
    }
  }
}
