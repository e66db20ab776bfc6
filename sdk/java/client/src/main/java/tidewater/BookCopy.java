package tidewater;

import static tidewater.InvalidProofException.unless;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;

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
  private static final String FALSE_BEGINNING = "the book does not begin with its first head";

  final BookRecords records;
  private final Client client;
  private final Address wallet;
  private final Bytes firstHead;
  private final Path entriesFile;
  private final Path earlierFile;
  private final Horizon horizon;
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
  /** It may lack what is older. */
  private volatile Instant reachesBackTo = Instant.EPOCH;
  private long failedNanos = System.nanoTime();
  private TidewaterException failure;

  /**
   * @param head as a claim names it
   * @param used for each key that the book has up to that head, its entries
   */
  record Search(Bytes head, Map<Reference, List<BookEntry>> used) {}

  /** @param stem begins the names of its files */
  BookCopy(Client client, Address wallet, Path stem, Horizon horizon) {
    this.client = client;
    this.wallet = wallet;
    this.horizon = horizon;
    this.records = new BookRecords(client.roster, wallet);
    this.firstHead = BookEntry.firstHead(client.genesis().network(), wallet);
    this.entriesFile = Path.of(stem + ".java-entries");
    this.earlierFile = Path.of(stem + ".java-earlier");
  }

  Search search(List<Reference> keys) throws InterruptedException {
    catchUp(System.nanoTime() - MAX_AGE_NANOS);
    if (System.nanoTime() - askedNanos > REFRESH_NANOS && !isRefreshing.getAndSet(true)) {
      Client.daemon(this::refresh).start();
    }
    var used = new HashMap<Reference, List<BookEntry>>();
    synchronized (this) {
      for (Reference key : keys) {
        UUID packed = BookEntry.keyOf(key);
        var found = new ArrayList<>(earlier.entriesOf(packed));
        entries.words.wordsOf(packed).forEach(word -> found.add(new BookEntry(packed, word)));
        if (!found.isEmpty()) {
          used.put(key, found);
        }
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
    return reachesBackTo;
  }

  boolean hasBeenRead() {
    return askedNanos != null;
  }

  /** Reads all the book for one key, without a lock and without keeping the rest (O8). */
  List<BookEntry> searchWhole(Reference reference) throws InterruptedException {
    UUID key = BookEntry.keyOf(reference);
    var found = new ArrayList<BookEntry>();
    var pages = new BookPages(client.roster, client.reads.bookStatus(wallet));
    while (pages.first() > 0) {
      pages.readBack(0);
      for (BookEntry entry : pages.takeOldest()) {
        if (entry.isOpening()) {
          var debits = new EarlierDebits<>(client, wallet, entry, it -> EarlierKeys.entryOf(it).filter(one -> one.key().equals(key)));
          found.addAll(debits.read(Optional.empty(), Instant.EPOCH).kept());
        } else if (entry.key().equals(key)) {
          found.add(entry);
        }
      }
    }
    unless(pages.headBefore().equals(firstHead), FALSE_BEGINNING);
    return EarlierKeys.entriesOf(key, EarlierKeys.with(new KeyIndex(), found));
  }

  /** Without those of the debits from before the book. */
  synchronized List<Reference> enteredKeys() {
    return entries.words.keys().stream().map(BookEntry::referenceOf).toList();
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
    earlier.accounts().values().forEach(it -> keys.addAll(it.words().keys()));
    return keys;
  }

  /** Differs as soon as the debits from before the book do. */
  synchronized Bytes earlierFingerprint() {
    var out = new Encoder().bytes(firstHead);
    entries.opening.forEach(it -> out.text(it.currency() + earlier.accounts().get(it.currency()).anchor()));
    return out.finish().sha256();
  }

  boolean isNewerThan(long nanos) {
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
    Instant since = horizon.since(status.time());
    boolean reachesFarEnough = askedNanos != null && !reachesBackTo.isAfter(since);
    Optional<BookPages> continuation = readOn(status, since, reachesFarEnough);
    BookPages pages = continuation.isPresent() ? continuation.get() : readAnew(status, since);
    BookEntries base = continuation.isPresent() ? entries : new BookEntries(pages.first(), pages.headBefore());
    if (continuation.isEmpty()) {
      base.add(pages.packed(), status.head());
    }
    // After an accepted loss, other debits may have the same count and the same last position.
    boolean isChecked = reachesFarEnough && signers == newest && continuation.isPresent() && base.oldest().isPresent();
    EarlierKeys keys = isChecked ? earlier : earlier.update(client, wallet, base.opening, since);
    Instant reached = base.first > 0 || keys.isShort() ? since : Instant.EPOCH;
    horizon.record(reached);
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
      hasLostEntries |= reachesFarEnough && continuation.isEmpty() && entries.oldest().isPresent();
      generation += continuation.isPresent() && keys == earlier && signers == newest ? 0 : 1;
      entries = base;
      earlier = keys;
      reachesBackTo = reached;
      signers = newest;
      askedNanos = beganNanos;
    }
  }

  /** The entries after those of the copy, if that fits. Opening entries can follow only opening entries. */
  private Optional<BookPages> readOn(BookStatus status, Instant since, boolean reachesFarEnough) throws InterruptedException {
    if (status.count() < entries.count() || status.count() > entries.count() && entries.oldest().isEmpty()) {
      return Optional.empty();
    }
    var pages = new BookPages(client.roster, status);
    while (pages.first() > entries.count()) {
      pages.readBack(entries.count());
    }
    boolean fits = pages.headBefore().equals(entries.head()) && (reachesFarEnough || reachesBackTo(since));
    return Optional.of(pages).filter(it -> fits);
  }

  /** Whether the entries lack nothing that this outbox needs. */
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
    unless(pages.headBefore().equals(firstHead), FALSE_BEGINNING);
    return pages;
  }

  private boolean isBefore(BookEntry entry, Instant since) throws InterruptedException {
    return since.isAfter(Instant.EPOCH) && records.want(entry.position()).await().receipt().time().isBefore(since);
  }
}
