package tidewater;

import static tidewater.InvalidProofException.unless;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * A copy of one wallet's book, checked against a head that f+1 validators have signed.
 *
 * <p>The ledger cannot see whether a search has really covered the head that an order claims. So entries
 * and head change together, and a head is given out only by {@link #search}, with what it found.
 */
final class BookCopy {
  /** A head stays valid for 30 s longer than an order can live, so this leaves time to spare. */
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();
  /** A search that meets so old a copy has it catch up in the background, so that none has to wait. */
  private static final long REFRESH_NANOS = MAX_AGE_NANOS / 2;

  final BookRecords records;
  private final Client client;
  private final Address wallet;
  private final Bytes firstHead;
  private final Path entriesFile;
  private final Path earlierFile;
  private final Optional<Duration> horizon;
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  /** Held while it catches up. The fields below change only under this lock and the monitor. */
  private final ReentrantLock reading = new ReentrantLock();

  private BookEntries entries;
  private EarlierKeys earlier;
  /** Of the epoch in which the head was read, and the earlier keys checked. An accepted loss begins another. */
  private Committee signers;
  /** When the present head was asked for. It is null until the first has come. */
  private volatile Long askedNanos;
  /** Grows whenever the book may have lost keys: if the copy was made anew, and in each new epoch. */
  private volatile int generation;
  private volatile boolean hasLostEntries;
  private long failedNanos = System.nanoTime();
  private TidewaterException failure;

  /**
   * @param head as a claim names it
   * @param used for each key that the book has up to that head, the entry that answers
   */
  record Search(Bytes head, Map<Reference, BookEntry> used) {}

  /** @param stem begins the names of its files */
  BookCopy(Client client, Address wallet, Path stem, Optional<Duration> horizon) {
    this.client = client;
    this.wallet = wallet;
    this.horizon = horizon;
    this.records = new BookRecords(client.roster, wallet);
    this.firstHead = BookEntry.firstHead(client.genesis().network(), wallet);
    this.entriesFile = Path.of(stem + ".java-entries");
    this.earlierFile = Path.of(stem + ".java-debits");
  }

  Search search(List<Reference> keys) throws InterruptedException {
    catchUp(System.nanoTime() - MAX_AGE_NANOS);
    if (System.nanoTime() - askedNanos > REFRESH_NANOS && !isRefreshing.getAndSet(true)) {
      Client.daemon(this::refresh).start();
    }
    var used = new HashMap<Reference, BookEntry>();
    synchronized (this) {
      for (Reference key : keys) {
        UUID packed = BookEntry.keyOf(key);
        Stream.concat(earlier.wordOf(packed).stream(), entries.wordOf(packed).stream())
            .reduce(BookEntry::answering)
            .ifPresent(word -> used.put(key, new BookEntry(packed, word)));
      }
      return new Search(BookEntry.headInEpoch(entries.head(), signers), used);
    }
  }

  /** To a head that was asked for after this moment. Those who wait for one reading share it, and its failure. */
  void catchUp(long sinceNanos) throws InterruptedException {
    if (isNewerThan(sinceNanos)) {
      return;
    }
    long calledNanos = System.nanoTime();
    reading.lockInterruptibly();
    try {
      if (!isNewerThan(sinceNanos)) {
        readUnlessFailedSince(calledNanos);
      }
    } finally {
      reading.unlock();
    }
  }

  /** It may lack what is older. */
  Instant since() {
    return oldestNeeded(Instant.MAX);
  }

  int generation() {
    return generation;
  }

  boolean hasLostEntries() {
    return hasLostEntries;
  }

  synchronized boolean isOpen() {
    return entries.oldest().isPresent();
  }

  synchronized List<BookEntry> opening() {
    return List.copyOf(entries.opening);
  }

  synchronized Set<UUID> earlierKeys() {
    var keys = new HashSet<UUID>();
    earlier.accounts().values().forEach(it -> keys.addAll(it.words().keySet()));
    return keys;
  }

  /** Differs as soon as the debits from before the book do. */
  synchronized Bytes earlierFingerprint() {
    var out = new Encoder().bytes(firstHead);
    entries.opening.forEach(it -> out.text(it.currency() + earlier.accounts().get(it.currency()).anchor()));
    return out.finish().sha256();
  }

  private boolean isNewerThan(long nanos) {
    Long asked = askedNanos;
    return asked != null && asked - nanos > 0;
  }

  private void refresh() {
    try {
      catchUp(System.nanoTime() - REFRESH_NANOS);
    } catch (RuntimeException | InterruptedException failed) {
      // A search that needs the reading makes it again, and reports what goes wrong.
    } finally {
      isRefreshing.set(false);
    }
  }

  private void readUnlessFailedSince(long calledNanos) throws InterruptedException {
    if (failedNanos - calledNanos > 0) {
      throw failure;
    }
    try {
      if (entries == null) {
        load();
      }
      read();
      // A long reading is out of date when it ends, but makes the next one quick.
      if (!isNewerThan(System.nanoTime() - REFRESH_NANOS)) {
        read();
      }
    } catch (TidewaterException error) {
      failedNanos = System.nanoTime();
      failure = error;
      throw error;
    }
  }

  private synchronized void load() {
    entries = BookEntries.load(entriesFile).orElse(new BookEntries(0, firstHead));
    earlier = EarlierKeys.load(earlierFile, firstHead);
  }

  private void read() throws InterruptedException {
    long beganNanos = System.nanoTime();
    Committee newest;
    BookStatus status;
    do {
      newest = client.epochs().newest();
      status = client.reads.bookStatus(wallet);
    } while (newest != client.epochs().newest());
    Instant since = oldestNeeded(status.time());
    Optional<BookPages> continuation = readOn(status, since);
    BookPages pages = continuation.isPresent() ? continuation.get() : readAnew(status, since);
    BookEntries base = continuation.isPresent() ? entries : new BookEntries(pages.first(), pages.headBefore());
    if (continuation.isEmpty()) {
      base.add(pages.packed(), status.head());
    }
    // After an accepted loss, other debits may have the same count and the same last position.
    boolean isChecked = askedNanos != null && signers == newest && continuation.isPresent() && base.oldest().isPresent();
    EarlierKeys keys = isChecked ? earlier : earlier.update(client, wallet, base.opening, since);
    if (keys != earlier) {
      keys.save(earlierFile, firstHead);
    }
    if (pages.first() < status.count()) {
      base.save(entriesFile, pages.first(), pages.packed());
    }
    synchronized (this) {
      if (continuation.isPresent()) {
        base.add(pages.packed(), status.head());
      }
      hasLostEntries |= askedNanos != null && continuation.isEmpty() && entries.oldest().isPresent();
      generation += continuation.isPresent() && keys == earlier && signers == newest ? 0 : 1;
      entries = base;
      earlier = keys;
      signers = newest;
      askedNanos = beganNanos;
    }
  }

  /** The entries after those of the copy, if that fits. Opening entries can follow only opening entries. */
  private Optional<BookPages> readOn(BookStatus status, Instant since) throws InterruptedException {
    if (status.count() < entries.count() || status.count() > entries.count() && entries.oldest().isEmpty()) {
      return Optional.empty();
    }
    var pages = new BookPages(client.roster, status);
    while (pages.first() > entries.count()) {
      pages.readBack(entries.count());
    }
    boolean fits = pages.headBefore().equals(entries.head()) && (askedNanos != null || reachesBackTo(since));
    return Optional.of(pages).filter(it -> fits);
  }

  /** Whether a copy from the file lacks nothing that this outbox needs. */
  private boolean reachesBackTo(Instant since) throws InterruptedException {
    return entries.headBefore.equals(firstHead)
        || entries.opening.isEmpty() && entries.oldest().isPresent() && isBefore(entries.oldest().get(), since);
  }

  private BookPages readAnew(BookStatus status, Instant since) throws InterruptedException {
    var pages = new BookPages(client.roster, status);
    while (pages.first() > 0) {
      pages.readBack(0);
      if (pages.first() > 0 && isBefore(pages.oldest(), since)) {
        return pages;
      }
    }
    unless(pages.headBefore().equals(firstHead), "the book does not begin with its first head");
    return pages;
  }

  private boolean isBefore(BookEntry entry, Instant since) throws InterruptedException {
    return since.isAfter(Instant.EPOCH) && records.want(entry.position()).await().receipt().time().isBefore(since);
  }

  /** Wrong clocks can leave the ledger's time far ahead, and no payment must age by that. */
  private Instant oldestNeeded(Instant ledgerTime) {
    Instant own = Micros.instant(Micros.of(Instant.now()));
    Instant now = own.isBefore(ledgerTime) ? own : ledgerTime;
    Duration all = Duration.between(Instant.EPOCH, now);
    return now.minus(horizon.filter(it -> it.compareTo(all) < 0).orElse(all));
  }
}
