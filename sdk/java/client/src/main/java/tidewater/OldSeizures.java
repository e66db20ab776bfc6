package tidewater;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * Protocol version 7 entered no seizure without claims in a book. Its issuer's statement has it, as a
 * credit (O11). The searches that wait share a reading.
 */
final class OldSeizures {
  private final Client client;
  private final Address wallet;
  private List<LogRecord> records = List.of();
  private long beganNanos;
  /** When the newest known epoch had begun by the last reading, or -1. */
  private long epochMicros = -1;

  OldSeizures(Client client, Address wallet) {
    this.client = client;
    this.wallet = wallet;
  }

  /** Oldest first, as of that moment. Call it after the book's search, which shows a new epoch. */
  synchronized List<LogRecord> under(Reference key, long momentNanos) throws InterruptedException {
    Chain chain = client.epochs().chain();
    boolean isRecent = chain.newest().entersSeizures || beganNanos - momentNanos >= 0;
    if (epochMicros != chain.newest().beganMicros || !isRecent) {
      long began = System.nanoTime();
      var currencies = new TreeSet<String>();
      chain.committees().forEach(it -> currencies.addAll(it.unenteredSeizuresBy(wallet)));
      var found = new ArrayList<LogRecord>();
      for (String currency : currencies) {
        found.addAll(client.search(wallet, currency, Instant.EPOCH, this::isOwnSeizure));
      }
      records = found;
      beganNanos = began;
      epochMicros = chain.newest().beganMicros;
    }
    return records.stream().filter(it -> it.transfer().order().reference().equals(key)).toList();
  }

  private boolean isOwnSeizure(LogRecord record) {
    return record.transfer().order().action() instanceof Action.Seize it && it.leg().to().equals(wallet);
  }
}
