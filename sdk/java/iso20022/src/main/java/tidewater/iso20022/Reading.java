package tidewater.iso20022;

import java.io.IOException;
import java.time.Duration;
import tidewater.UnavailableException;

/** A reading of the ledger that can be repeated. */
interface Reading {
  /** As long as the outbox waits for the same statements. */
  Duration PATIENCE = Duration.ofSeconds(45);
  long RETRY_MS = 250;

  void run() throws IOException, InterruptedException;

  /** Outlasts a stall or a short outage. */
  static void patiently(long askedNanos, Reading reading) throws IOException, InterruptedException {
    for (; ; Thread.sleep(RETRY_MS)) {
      try {
        reading.run();
        return;
      } catch (UnavailableException error) {
        if (System.nanoTime() - askedNanos >= PATIENCE.toNanos()) {
          throw error;
        }
      }
    }
  }
}
