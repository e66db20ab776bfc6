package tidewater;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Follows one account without reading the log. No transfer is skipped or repeated. */
public final class Follower {
  private static final long POLL_MS = 500;
  /** After so long without news it looks for its block again, or says why it cannot. */
  private static final long LONG_SILENCE_NS = Duration.ofSeconds(15).toNanos();

  private final Client client;
  private final Address wallet;
  private final String currency;
  private Checkpoint checkpoint;

  /**
   * The block and the count of a confirmed balance. Members that accept a loss use heights and
   * counts again, and only the block's {@code time} shows that. It is null if it is not known.
   */
  public record Checkpoint(long height, long count, Instant time) {
    /** Before the account's first transfer. */
    public static final Checkpoint START = new Checkpoint(0, 0);

    public Checkpoint(long height, long count) {
      this(height, count, null);
    }

    public Checkpoint(Balance balance) {
      this(balance.height(), balance.count(), balance.time());
    }
  }

  Follower(Client client, Address wallet, String currency, Checkpoint checkpoint) {
    this.client = client;
    this.wallet = wallet;
    this.currency = currency;
    this.checkpoint = checkpoint;
  }

  /** Save this once you have dealt with what {@link #next} returned, and resume from it. */
  public Checkpoint checkpoint() {
    return checkpoint;
  }

  /**
   * Waits, for as long as it takes, for the next applied transfers. The oldest comes first. It logs
   * a warning while a failure lasts.
   *
   * @throws UndoneException if the log has gone back
   */
  public List<LogRecord> next() throws InterruptedException {
    long heardNs = System.nanoTime();
    long checkedNs = heardNs - LONG_SILENCE_NS;
    while (true) {
      try {
        Balance latest = client.balance(wallet, currency);
        if (latest.count() != checkpoint.count || System.nanoTime() - checkedNs >= LONG_SILENCE_NS) {
          check(latest);
          checkedNs = System.nanoTime();
        }
        if (latest.count() > checkpoint.count) {
          var records = client.history(latest).after(checkpoint.height, checkpoint.count);
          records = client.withHolds(records);
          checkpoint = new Checkpoint(latest);
          return records;
        }
        heardNs = System.nanoTime();
      } catch (UnavailableException error) {
        if (System.nanoTime() - heardNs >= LONG_SILENCE_NS) {
          System.getLogger("tidewater").log(Level.WARNING, "cannot follow the wallet: " + error.getMessage());
          heardNs = System.nanoTime();
        }
      }
      Thread.sleep(POLL_MS);
    }
  }

  private void check(Balance latest) throws InterruptedException {
    if (latest.count() < checkpoint.count
        || checkpoint.time != null && !client.reads.leadsTo(checkpoint.height, checkpoint.time, latest)) {
      throw new UndoneException();
    }
  }
}
