package tidewater.iso20022;

import java.io.IOException;
import java.time.Duration;
import tidewater.UnavailableException;

/**
 * Repeats a reading of the ledger, to outlast a stall or a short outage. One failure stands for a whole
 * run, or each transaction would wait out a dead network anew.
 */
final class Reading {
  /** As long as the outbox waits for the same books. */
  private static final Duration PATIENCE = Duration.ofSeconds(45);
  private static final long RETRY_MS = 250;

  interface Step {
    void run() throws IOException, InterruptedException;
  }

  interface Question<T> {
    T ask() throws IOException, InterruptedException;
  }

  private volatile UnavailableException failure;

  void patiently(Step step) throws IOException, InterruptedException {
    patientlyGet(
        () -> {
          step.run();
          return step;
        });
  }

  <T> T patientlyGet(Question<T> question) throws IOException, InterruptedException {
    for (long askedNanos = System.nanoTime(); ; Thread.sleep(RETRY_MS)) {
      if (failure != null) {
        throw failure;
      }
      try {
        return question.ask();
      } catch (UnavailableException error) {
        if (System.nanoTime() - askedNanos >= PATIENCE.toNanos()) {
          failure = error;
          throw error;
        }
      }
    }
  }
}
