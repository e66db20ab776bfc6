package tidewater;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/**
 * The keys that one wallet has used up, as an {@link Outbox} knows them: from a copy of the wallet's book
 * that is at most 10 s old, and from the answers that the folder has given. A read that too few
 * validators answer throws {@link UnavailableException}.
 */
public final class Book {
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  final Address wallet;
  final BookCopy copy;
  final ToldAnswers told;
  final OldOrders oldOrders;
  final OldSeizures oldSeizures;
  final CarryOver carryOver;
  /** Only on a network that programs of the first release can use. */
  final Optional<Fences> fences;
  private final Client client;
  /** When {@link #catchUp} was last called. */
  private volatile long caughtUpNanos = System.nanoTime();

  /**
   * The transfer that has used up a key. That is final.
   *
   * @param record empty if it was told as rejected, and an accepted loss has undone its receipt
   */
  public record Use(TransferId id, Optional<LogRecord> record) {
    Use(LogRecord record) {
      this(record.transfer().id(), Optional.of(record));
    }

    /** If not, it was rejected or is a note. Gateways without books rejected a UETR by a payment to themselves. */
    public boolean isPaid() {
      Order order = record.map(it -> it.transfer().order()).orElse(null);
      return record.filter(it -> it.receipt().isApplied() && !isNote()).isPresent()
          && !(order.action() instanceof Action.Pay pay
              && pay.legs().stream().allMatch(it -> it.from().equals(it.to()))
              && order.memo().toText().startsWith("RJCT "));
    }

    public boolean isNote() {
      return record.filter(it -> it.transfer().order().action() instanceof Action.Note).isPresent();
    }
  }

  /** A key that is used up. Its record is fetched together with those of other searches. */
  public interface Found {
    Use await() throws IOException, InterruptedException;
  }

  Book(Client client, Path folder, Address wallet, Optional<Duration> horizon) {
    String name = client.genesis().network() + "-" + wallet;
    Path stem = folder.resolve("books").resolve(name);
    this.client = client;
    this.wallet = wallet;
    this.copy = new BookCopy(client, wallet, stem, new Horizon(folder, name, horizon));
    this.fences = Optional.of(new Fences(folder, name)).filter(it -> client.genesis().isReadByFirstReleases());
    this.told = new ToldAnswers(Path.of(stem + ".told"));
    this.oldOrders = new OldOrders(client, folder, wallet);
    this.oldSeizures = new OldSeizures(client, wallet);
    this.carryOver = new CarryOver(client, this, Path.of(stem + ".carried"));
  }

  /** From now on, searches see every transfer for which anybody held a receipt when this was called. */
  public void catchUp() throws InterruptedException {
    long now = System.nanoTime();
    caughtUpNanos = now;
    copy.catchUp(now);
  }

  /**
   * Has the ledger keep the answers that only the folder knows, if the client has the wallet's key. Every
   * payment does this first, so call it only if you tell answers from {@link #search}.
   */
  public void carryOver() throws IOException, InterruptedException {
    carryOver.run();
  }

  /**
   * Empty if the key has not been used so far. The transfer may bear another reference, or be another
   * wallet's, so ask {@link Outbox#lookUp} whether a reference was paid. An unpaid one is synced to the folder.
   */
  public Optional<Found> search(Reference key) throws IOException, InterruptedException {
    Sighting sighting = sightAll(key);
    Found found =
        () -> {
          Use use = holderOf(sighting);
          sighting.keep(use, !use.isPaid());
          return use;
        };
    return Optional.of(found).filter(it -> sighting.isUsed());
  }

  /** The same by the book alone: it neither heeds the folder nor writes to it, so it gives no final answer. */
  public Optional<Found> searchLedger(Reference key) throws InterruptedException {
    Sighting sighting = sight(key);
    return Optional.<Found>of(() -> holderOf(sighting)).filter(it -> sighting.isUsed());
  }

  /** Whether the copy has an entry for it. That fetches no record, and leaves out the folder's own answers. */
  public boolean hasEntry(Reference key) throws InterruptedException {
    return !copy.search(List.of(key)).used().isEmpty();
  }

  /** The keys for which the folder has an answer. Those stay used up after an accepted loss. */
  public Set<Reference> keptKeys() throws IOException {
    return told.keys();
  }

  /** Whether an accepted loss has undone entries that this object's searches could have found. */
  public boolean hasLostEntries() {
    return copy.hasLostEntries();
  }

  /** Whether it has a key of its own. From then on, the debits from before it can no longer change. */
  public boolean isOpen() throws InterruptedException {
    copy.search(List.of());
    return copy.isOpen();
  }

  /**
   * What {@code keep} takes of each debit from before the book, proven complete. It reads them all, and
   * throws UnavailableException if they lack one by which {@link #search} would answer.
   */
  public <T> List<T> earlierDebits(Function<LogRecord, Optional<T>> keep) throws InterruptedException {
    copy.search(List.of());
    Set<UUID> unseen = copy.earlierKeys();
    Function<LogRecord, Optional<Map.Entry<UUID, Optional<T>>>> withKey =
        it -> Optional.of(Map.entry(BookEntry.keyOf(it.transfer().order().reference()), keep.apply(it)));
    var kept = new ArrayList<T>();
    for (BookEntry opening : copy.opening()) {
      for (var debit : new EarlierDebits<>(client, wallet, opening, withKey).read(Optional.empty(), Instant.EPOCH).kept()) {
        unseen.remove(debit.getKey());
        debit.getValue().ifPresent(kept::add);
      }
    }
    if (!unseen.isEmpty()) {
      throw new UnavailableException("two readings of the debits differ; if that lasts, delete books/*.java-earlier");
    }
    return kept;
  }

  /** Changes whenever the {@link #earlierDebits} do, so you may store those under it. */
  public Bytes earlierDebitsFingerprint() throws InterruptedException {
    copy.search(List.of());
    return copy.earlierFingerprint();
  }

  /** Every use of the key, from sources that are as recent as the copy. */
  Sighting sightAll(Reference key) throws IOException, InterruptedException {
    long now = System.nanoTime();
    long ageNanos = Math.min(now - caughtUpNanos, MAX_AGE.toNanos());
    return sight(key).withOldSeizures(now - ageNanos).withFolder();
  }

  Sighting sight(Reference key) throws InterruptedException {
    return new Sighting(client, this, key, copy.search(List.of(key)).used().getOrDefault(key, List.of()), List.of());
  }

  private static Use holderOf(Sighting sighting) throws InterruptedException {
    return Answer.holderAmong(Sighting.candidatesOf(List.of(sighting))).orElseThrow();
  }
}
