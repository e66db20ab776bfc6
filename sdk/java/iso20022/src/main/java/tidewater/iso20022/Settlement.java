package tidewater.iso20022;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;
import tidewater.NoReceiptException;
import tidewater.TidewaterException;

/** A transaction that is under way. */
interface Settlement {
  Status await() throws NoReceiptException, IOException, InterruptedException;

  /** All that can be done before its receipt has come. */
  interface Start {
    Settlement run() throws NoReceiptException, IOException, InterruptedException;
  }

  static Settlement ended(Status status) {
    return () -> status;
  }

  /** What goes wrong here is reported by {@link #status}. */
  static Settlement of(Start start) throws InterruptedException {
    try {
      return start.run();
    } catch (NoReceiptException | IOException | RuntimeException failure) {
      return () -> {
        throw failure;
      };
    }
  }

  /** A stall may outlast an order. Once it is proven that it never took effect, another can be made. */
  default Settlement orIfExpired(Start again) {
    return () -> {
      try {
        return await();
      } catch (NoReceiptException.Expired neverTookEffect) {
        return again.run().await();
      }
    };
  }

  /** Waits for its end. Every doubt is "pending". */
  default Status status() throws InterruptedException {
    try {
      return await();
    } catch (IOException error) {
      return Status.of(error);
    } catch (TidewaterException error) {
      return Status.of(error);
    } catch (NoReceiptException
        | UncheckedIOException
        | IllegalArgumentException
        | CancellationException
        | Firms.Declined doubt) {
      // A provider that declines holds our signature, and can still submit. If a payment expires,
      // the next run makes a new one at the new rate.
      return Status.pending(doubt.getMessage());
    }
  }
}
