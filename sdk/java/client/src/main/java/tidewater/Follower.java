package tidewater;

import java.util.List;

/** Follows one account without reading the log. No transfer is skipped or repeated. */
public final class Follower {
  private static final long POLL_MS = 500;

  private final Client client;
  private final Address wallet;
  private final String currency;
  private Checkpoint checkpoint;

  /** The height and the count of a confirmed balance. */
  public record Checkpoint(long height, long count) {
    /** Before the account's first transfer. */
    public static final Checkpoint START = new Checkpoint(0, 0);

    public Checkpoint(Balance balance) {
      this(balance.height(), balance.count());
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

  /** Waits, for as long as it takes, for the next applied transfers. The oldest comes first. */
  public List<LogRecord> next() throws InterruptedException {
    while (true) {
      try {
        Balance latest = client.balance(wallet, currency);
        if (latest.count() > checkpoint.count) {
          var records = client.history(latest).after(checkpoint.height, checkpoint.count);
          records = client.withHolds(records);
          checkpoint = new Checkpoint(latest);
          return records;
        }
      } catch (UnavailableException tooFewAnswers) {
        // They may be back in a moment.
      }
      Thread.sleep(POLL_MS);
    }
  }
}
