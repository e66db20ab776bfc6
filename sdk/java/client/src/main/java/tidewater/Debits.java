package tidewater;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The references that a wallet has used up, from its proven debits in every currency.
 *
 * <p>What is paid after a reading is claimed in the ledger (E22). So one reading serves every order
 * whose deadline comes before such a claim can end.
 *
 * <p>{@code accept-loss} undoes blocks, and others with later timestamps then take their heights. So each
 * reading first checks that the log still has the blocks that the stored and seen debits rest on.
 */
final class Debits {
  /**
   * No network stops, accepts a loss and goes on in less time. So a block that is in the log vouches
   * for one that came less than this before it.
   */
  private static final Duration SHORTEST_RECOVERY = Duration.ofSeconds(1);
  /** It makes a line of another layout count as damaged. */
  private static final Bytes TAG = Bytes.fromText("debits");
  /** A claim outlasts the limit on deadlines by this much. */
  private static final Duration CLAIM_MARGIN = Duration.ofSeconds(30);
  /** A file of more lines is written anew, without the debits beyond the horizon. */
  private static final int MAX_LINES = 1000;
  private static final long RETRY_MS = 250;
  /** How often a reading waits for receipts that are on their way, before it does without. */
  private static final int MAX_WAITS = 8;
  private static final int HASH_SIZE = 32;

  private final Client client;
  private final Address wallet;
  private final Path path;
  /** {@code pay-file} keeps its orders there, so only the debits show them, however old. */
  private final Path database;
  private final Optional<Duration> horizon;
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<String, Map<Reference, Debit>> paid = new HashMap<>();
  private final Map<String, Cursor> cursors = new HashMap<>();
  private final Map<TransferId, Witnessed> witnessed = new ConcurrentHashMap<>();
  private final AtomicInteger underWay = new AtomicInteger();
  private int lineCount;
  private boolean isLoaded;
  /** The most that the last reading serves, or null. */
  private volatile Need met;
  /** Whether the ledger was ahead of our clock then. An accepted loss may take such a time back. */
  private volatile boolean wasAhead;
  private long failedNanos = System.nanoTime();
  private String failure;

  private record Debit(Reference reference, Bytes id) {
    /** Of two under one reference, the one that counts: an outbox's, or else the earlier. */
    Debit or(Debit other) {
      Instant own = new TransferId(id).deadline();
      Instant others = new TransferId(other.id).deadline();
      boolean claims = !Layout.notClaiming(own).equals(own);
      boolean otherClaims = !Layout.notClaiming(others).equals(others);
      return (claims == otherClaims ? !own.isAfter(others) : claims) ? this : other;
    }
  }

  /** A debit whose receipt has come since the last reading. */
  private record Witnessed(long height, Instant time, List<String> currencies, Optional<Debit> debit) {}

  /** A reading will do if every later claim holds until the deadline, and it began after that moment. */
  record Need(Instant deadline, Long afterNanos) {
    static Need until(Instant deadline) {
      return new Need(deadline, null);
    }

    static Need now() {
      return new Need(Instant.MIN, System.nanoTime());
    }
  }

  /**
   * A debit count, with the block that it rests on.
   *
   * @param since debits from before this may be left out. It is 1970 unless an outbox has a horizon
   */
  private record Cursor(long height, Instant time, long count, Instant since) {
    static final Cursor START = new Cursor(0, Instant.EPOCH, 0, Instant.EPOCH);
  }

  /**
   * The debits of one account between two debit counts. It is one line of the file.
   *
   * @param after the time of the cursor that it continues
   */
  private record Stretch(String currency, Instant after, Cursor end, List<Debit> debits) {
    /** It begins with a line feed, which ends any torn line before it. */
    String line() {
      var out = new Encoder().currency(currency).uint(Micros.of(after), 8);
      out.uint(end.height, 8).uint(Micros.of(end.time), 8).uint(end.count, 8);
      out.uint(Micros.of(end.since), 8).uint(debits.size(), 4);
      debits.forEach(debit -> out.bytes(debit.reference.bytes()).bytes(debit.id));
      Bytes bytes = out.finish();
      return "\n" + new Encoder().bytes(TAG).bytes(bytes).finish().sha256() + bytes;
    }

    static Optional<Stretch> parse(String line) {
      try {
        var in = new Decoder(Bytes.fromHex(line));
        in.bytes(HASH_SIZE);
        String currency = in.currency();
        Instant after = Micros.instant(in.uint(8));
        var end = new Cursor(in.uint(8), Micros.instant(in.uint(8)), in.uint(8), Micros.instant(in.uint(8)));
        var debits = new ArrayList<Debit>();
        for (long left = in.uint(4); left > 0; left--) {
          debits.add(new Debit(new Reference(in.bytes(Reference.SIZE)), in.bytes(TransferId.SIZE)));
        }
        var stretch = new Stretch(currency, after, end, debits);
        return Optional.of(stretch).filter(it -> it.line().equals("\n" + line));
      } catch (IllegalArgumentException damaged) {
        return Optional.empty();
      }
    }
  }

  Debits(Client client, Path folder, Address wallet, Optional<Duration> horizon) {
    this.client = client;
    this.wallet = wallet;
    this.horizon = horizon;
    this.path = folder.resolve(client.genesis().network() + "-" + wallet + "-paid");
    this.database = folder.resolve(client.genesis().network() + "-" + wallet + ".db");
  }

  /** Wrong clocks can leave the ledger's time far ahead, and no payment must age by that. */
  private Instant oldestNeeded(Instant ledgerTime) {
    Instant own = Micros.instant(Micros.of(Instant.now()));
    Instant now = own.isBefore(ledgerTime) ? own : ledgerTime;
    Duration all = Duration.between(Instant.EPOCH, now);
    return now.minus(horizon.filter(it -> it.compareTo(all) < 0 && Files.notExists(database)).orElse(all));
  }

  boolean hasHorizon() {
    return horizon.isPresent();
  }

  boolean hasRead(Need need) {
    Need last = met;
    return last != null
        && !need.deadline.isAfter(last.deadline)
        && (need.afterNanos == null
            ? !wasAhead || System.nanoTime() - last.afterNanos < CLAIM_MARGIN.toNanos()
            : last.afterNanos - need.afterNanos > 0);
  }

  /** Notes the transfer if it becomes a debit, so that no reading has to fetch it. */
  void witness(Transfer transfer, CompletableFuture<Receipt> ending) {
    underWay.incrementAndGet();
    ending.whenComplete(
        (receipt, failure) -> {
          if (receipt != null) {
            var record = new LogRecord(transfer, receipt);
            var currencies = Finality.debitedCurrencies(wallet, record, client.epochs().chain());
            witnessed.put(transfer.id(), new Witnessed(receipt.height(), receipt.time(), currencies, debit(transfer)));
          }
          underWay.decrementAndGet();
        });
  }

  /** As {@link #find}, but the transfer itself and its receipt. */
  Optional<LogRecord> fetch(Reference reference, Need need, Duration patience)
      throws IOException, InterruptedException {
    // If it cannot be had, `accept-loss` may have undone it since it was read.
    for (boolean isFirst = true; ; isFirst = false, need = Need.now()) {
      Optional<Bytes> id = find(reference, need, patience);
      try {
        Optional<LogRecord> found = id.isEmpty() ? Optional.empty() : client.reads.logged(id.get());
        if (found.isPresent() == id.isPresent()) {
          return found;
        }
        forgetAll();
        throw new UnavailableException("the log no longer has the transfer " + id.get());
      } catch (UnavailableException error) {
        if (!isFirst) {
          throw error;
        }
      }
    }
  }

  /** Files what has been witnessed, unless one page of a statement would give it all. */
  void saveWitnessed() throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      if (witnessed.size() > History.PAGE_RECORDS) {
        catchUp(System.nanoTime());
      }
    } finally {
      lock.unlock();
    }
  }

  /** The id of a transfer by which the wallet has used up the reference. */
  Optional<Bytes> find(Reference reference, Need need, Duration patience)
      throws IOException, InterruptedException {
    for (long beganNanos = System.nanoTime(); ; Thread.sleep(RETRY_MS)) {
      long askedNanos = System.nanoTime();
      lock.lockInterruptibly();
      try {
        if (!hasRead(need)) {
          catchUp(askedNanos);
        }
        if (!hasRead(need)) {
          throw new UnavailableException("the deadline is too far ahead of the ledger's time");
        }
        var accounts = paid.values().stream().filter(it -> it.containsKey(reference));
        return accounts.map(it -> it.get(reference)).reduce(Debit::or).map(Debit::id);
      } catch (UnavailableException error) {
        if (Duration.ofNanos(System.nanoTime() - beganNanos).compareTo(patience) >= 0) {
          throw error;
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private void catchUp(long askedNanos) throws IOException, InterruptedException {
    // Those who have waited for one reading share its failure too.
    if (failedNanos - askedNanos > 0) {
      throw new UnavailableException(failure);
    }
    if (!isLoaded) {
      load();
    }
    try {
      // A new epoch may have another currency, or shorter claims.
      while (!readAll(client.epochs().newest())) {
        continue;
      }
    } catch (UnavailableException error) {
      failedNanos = System.nanoTime();
      failure = error.getMessage();
      throw error;
    }
  }

  private boolean readAll(Committee committee) throws IOException, InterruptedException {
    long beganNanos = System.nanoTime();
    var counts = new ArrayList<Balance>();
    for (String currency : committee.currencies().keySet()) {
      Balance closing = client.debitCount(wallet, currency);
      Cursor cursor = cursors.get(currency);
      if (cursor != null
          && (cursor.since.isAfter(oldestNeeded(closing.time())) || !client.reads.leadsTo(cursor.height, cursor.time, closing))) {
        forgetAll();
      }
      counts.add(closing);
    }
    for (Balance closing : counts) {
      read(closing);
    }
    long through = counts.stream().mapToLong(Balance::height).min().orElse(0);
    witnessed.values().removeIf(it -> it.height <= through);
    if (client.epochs().newest().epoch() != committee.epoch()) {
      return false;
    }
    Instant oldest = counts.stream().map(Balance::time).min(Instant::compareTo).orElse(Instant.EPOCH);
    if (lineCount > MAX_LINES) {
      forgetBefore(oldestNeeded(oldest));
    }
    met = new Need(oldest.plus(committee.maxDeadlineAhead()).plus(CLAIM_MARGIN), beganNanos);
    wasAhead = oldest.isAfter(client.clock.instant().plus(LedgerClock.HARMLESS_LEAD));
    return true;
  }

  private void forgetAll() throws InterruptedException {
    lock.lockInterruptibly();
    try {
      met = null;
      paid.clear();
      cursors.clear();
      lineCount = 0;
      path.toFile().delete();
    } finally {
      lock.unlock();
    }
  }

  /** Writes the file anew, with one line for each account. */
  private void forgetBefore(Instant since) {
    var text = new StringBuilder();
    for (String currency : paid.keySet()) {
      var debits = paid.get(currency).values();
      debits.removeIf(it -> new TransferId(it.id).deadline().isBefore(since));
      Cursor end = cursors.get(currency);
      cursors.put(currency, end.since.isAfter(since) ? end : new Cursor(end.height, end.time, end.count, since));
      text.append(new Stretch(currency, Instant.EPOCH, cursors.get(currency), List.copyOf(debits)).line());
    }
    lineCount = paid.size();
    Path scratch = path.resolveSibling(".tmp" + Reference.random().bytes());
    try {
      Files.move(Files.writeString(scratch, text), path, ATOMIC_MOVE);
    } catch (IOException onlyCostsAReading) {
      scratch.toFile().delete();
    }
  }

  /** Files what the account has paid since its cursor. */
  private void read(Balance closing) throws InterruptedException {
    var none = new Cursor(0, Instant.EPOCH, 0, oldestNeeded(closing.time()));
    Cursor cursor = cursors.getOrDefault(closing.currency(), none);
    if (closing.count() == cursor.count) {
      return;
    }
    var end = new Cursor(closing.height(), closing.time(), closing.count(), cursor.since);
    var stretch = new Stretch(closing.currency(), cursor.time, end, between(cursor, closing));
    add(stretch);
    path.getParent().toFile().mkdirs();
    try (var file = new FileOutputStream(path.toFile(), true)) {
      file.write(stretch.line().getBytes(ISO_8859_1));
    } catch (IOException onlyCostsAReading) {
      // The file only spares the next process a reading, so a full disk is no error.
    }
  }

  /** As many distinct receipts as the signed count has grown by are all that there can be. */
  private List<Debit> between(Cursor cursor, Balance closing) throws InterruptedException {
    for (int waits = 0; ; waits++, Thread.sleep(RETRY_MS)) {
      boolean isLast = underWay.get() == 0 || waits == MAX_WAITS;
      List<Witnessed> own =
          witnessed.values().stream()
              .filter(it -> cursor.height < it.height && it.height <= closing.height())
              .filter(it -> it.currencies.contains(closing.currency()))
              .sorted(Comparator.comparing(Witnessed::time))
              .toList();
      if (own.size() == closing.count() - cursor.count && areInTheLog(own, closing)) {
        return own.stream().flatMap(it -> it.debit.stream()).toList();
      } else if (isLast) {
        break;
      }
    }
    History<Debit> history = client.debits(closing, record -> debit(record.transfer()));
    return cursor.height == 0 ? history.since(cursor.since) : history.after(cursor.height, cursor.count);
  }

  private boolean areInTheLog(List<Witnessed> oldestFirst, Balance present) throws InterruptedException {
    for (int next = 1; next <= oldestFirst.size(); next++) {
      Witnessed it = oldestFirst.get(next - 1);
      boolean isVouchedFor =
          next < oldestFirst.size() && oldestFirst.get(next).time.isBefore(it.time.plus(SHORTEST_RECOVERY));
      if (!isVouchedFor && !client.reads.leadsTo(it.height, it.time, present)) {
        return false;
      }
    }
    return true;
  }

  private Optional<Debit> debit(Transfer transfer) {
    return Owners.countsFor(wallet, transfer)
        ? Optional.of(new Debit(transfer.order().reference(), transfer.id().bytes()))
        : Optional.empty();
  }

  /** A line that is torn or lost costs only a longer reading, so the file is never synced. */
  private void load() throws IOException {
    try (var file = Files.newBufferedReader(path, ISO_8859_1)) {
      for (String line = file.readLine(); line != null; line = file.readLine()) {
        Stretch.parse(line).ifPresent(this::add);
      }
    } catch (NoSuchFileException neverRead) {
      // The first reading makes it.
    }
    isLoaded = true;
  }

  private void add(Stretch stretch) {
    Cursor stored = cursors.getOrDefault(stretch.currency, Cursor.START);
    boolean isNext = !stretch.after.isAfter(stored.time) && stored.time.isBefore(stretch.end.time);
    if (isNext && !stored.since.isAfter(stretch.end.since)) {
      var debits = paid.computeIfAbsent(stretch.currency, it -> new HashMap<>());
      stretch.debits.forEach(debit -> debits.merge(debit.reference, debit, Debit::or));
      cursors.put(stretch.currency, stretch.end);
    }
    lineCount++;
  }
}
