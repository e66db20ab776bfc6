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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import tidewater.Follower.Checkpoint;

/**
 * The references that a wallet has paid, from its proven statements in every currency.
 *
 * <p>What is paid after a reading is claimed in the ledger (E22). So one reading serves every order
 * whose deadline comes before such a claim can end.
 */
final class Debits {
  /** How long a debit is remembered. */
  private static final Duration HORIZON = Duration.ofDays(35);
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
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<String, Map<Reference, Debit>> paid = new HashMap<>();
  private final Map<String, Checkpoint> cursors = new HashMap<>();
  private final Map<TransferId, Witnessed> witnessed = new ConcurrentHashMap<>();
  private final AtomicInteger underWay = new AtomicInteger();
  private int lineCount;
  private boolean isLoaded;
  private Instant servesUntil = Instant.MIN;
  private long readingBeganNanos = System.nanoTime();
  private long failedNanos = System.nanoTime();
  private String failure;

  private record Debit(Reference reference, Bytes id) {}

  /** A debit whose receipt has come since the last reading. */
  private record Witnessed(long height, List<String> currencies, Optional<Debit> debit) {}

  /**
   * The debits of one account between two debit counts. It is one line of the file.
   *
   * @param after the height of the cursor that it continues, or 0 if it begins at the horizon
   */
  private record Stretch(String currency, long after, Checkpoint end, List<Debit> debits) {
    /** It begins with a line feed, which ends any torn line before it. */
    String line() {
      var out = new Encoder().currency(currency).uint(after, 8);
      out.uint(end.height(), 8).uint(end.count(), 8).uint(debits.size(), 4);
      debits.forEach(debit -> out.bytes(debit.reference.bytes()).bytes(debit.id));
      Bytes bytes = out.finish();
      return "\n" + bytes.sha256() + bytes;
    }

    static Optional<Stretch> parse(String line) {
      try {
        var in = new Decoder(Bytes.fromHex(line));
        in.bytes(HASH_SIZE);
        String currency = in.currency();
        long after = in.uint(8);
        var end = new Checkpoint(in.uint(8), in.uint(8));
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

  Debits(Client client, Path folder, Address wallet) {
    this.client = client;
    this.wallet = wallet;
    this.path = folder.resolve(client.genesis().network() + "-" + wallet + "-paid");
  }

  /** Wrong clocks can leave the ledger's time far ahead, and no payment must age by that. */
  private static Instant horizon(Instant ledgerTime) {
    Instant now = Instant.now();
    return (now.isBefore(ledgerTime) ? now : ledgerTime).minus(HORIZON);
  }

  /** The transfer that has paid the reference, unless its claim holds until {@code deadline}. */
  Optional<Bytes> findFor(Reference reference, Instant deadline, Duration patience)
      throws IOException, InterruptedException {
    return find(reference, () -> !deadline.isAfter(servesUntil), patience);
  }

  /** The transfer that has paid the reference by now. */
  Optional<Bytes> findNow(Reference reference, Duration patience)
      throws IOException, InterruptedException {
    long nowNanos = System.nanoTime();
    return find(reference, () -> readingBeganNanos - nowNanos > 0, patience);
  }

  /** Notes the transfer if it is applied, so that no reading has to fetch it. */
  void witness(Transfer transfer, CompletableFuture<Receipt> ending) {
    var legs = transfer.order().action().legs().stream().filter(it -> it.from().equals(wallet));
    List<String> currencies = legs.map(it -> it.amount().currency()).toList();
    underWay.incrementAndGet();
    ending.whenComplete(
        (receipt, failure) -> {
          if (receipt != null && receipt.isApplied()) {
            witnessed.put(transfer.id(), new Witnessed(receipt.height(), currencies, debit(transfer)));
          }
          underWay.decrementAndGet();
        });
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

  private Optional<Bytes> find(Reference reference, BooleanSupplier isRead, Duration patience)
      throws IOException, InterruptedException {
    for (long beganNanos = System.nanoTime(); ; Thread.sleep(RETRY_MS)) {
      long askedNanos = System.nanoTime();
      lock.lockInterruptibly();
      try {
        if (!isRead.getAsBoolean()) {
          catchUp(askedNanos);
        }
        if (!isRead.getAsBoolean()) {
          throw new UnavailableException("the deadline is too far ahead of the ledger's time");
        }
        var accounts = paid.values().stream().filter(it -> it.containsKey(reference));
        return accounts.findFirst().map(it -> it.get(reference).id);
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
    var times = new ArrayList<Instant>();
    for (String currency : committee.currencies().keySet()) {
      times.add(read(currency));
    }
    witnessed.values().removeIf(this::isFiled);
    if (client.epochs().newest().epoch() != committee.epoch()) {
      return false;
    }
    Instant oldest = times.stream().min(Instant::compareTo).orElse(Instant.EPOCH);
    if (lineCount > MAX_LINES) {
      forgetBefore(horizon(oldest));
    }
    servesUntil = oldest.plus(committee.maxDeadlineAhead()).plus(CLAIM_MARGIN);
    readingBeganNanos = beganNanos;
    return true;
  }

  private boolean isFiled(Witnessed it) {
    return it.currencies.stream()
        .allMatch(code -> cursors.getOrDefault(code, Checkpoint.START).height() >= it.height);
  }

  /** Writes the file anew, with one line for each account. */
  private void forgetBefore(Instant horizon) throws IOException {
    var text = new StringBuilder();
    for (String currency : paid.keySet()) {
      var debits = paid.get(currency).values();
      debits.removeIf(it -> new TransferId(it.id).deadline().isBefore(horizon));
      text.append(new Stretch(currency, 0, cursors.get(currency), List.copyOf(debits)).line());
    }
    Path scratch = Files.createTempFile(path.getParent(), ".tmp", "");
    Files.move(Files.writeString(scratch, text), path, ATOMIC_MOVE);
    lineCount = paid.size();
  }

  /** Files what the account has paid since its cursor, and gives the time of its debit count. */
  private Instant read(String currency) throws IOException, InterruptedException {
    Balance closing = client.debitCount(wallet, currency);
    Checkpoint cursor = cursors.getOrDefault(currency, Checkpoint.START);
    if (closing.count() != cursor.count()) {
      List<Debit> debits = between(cursor, closing);
      var stretch = new Stretch(currency, cursor.height(), new Checkpoint(closing), debits);
      Files.createDirectories(path.getParent());
      try (var file = new FileOutputStream(path.toFile(), true)) {
        file.write(stretch.line().getBytes(ISO_8859_1));
      }
      add(stretch);
    }
    return closing.time();
  }

  /** As many distinct receipts as the signed count has grown by are all that there can be. */
  private List<Debit> between(Checkpoint cursor, Balance closing) throws InterruptedException {
    for (int waits = 0; ; waits++, Thread.sleep(RETRY_MS)) {
      boolean isLast = underWay.get() == 0 || waits == MAX_WAITS;
      List<Witnessed> own =
          witnessed.values().stream()
              .filter(it -> cursor.height() < it.height && it.height <= closing.height())
              .filter(it -> it.currencies.contains(closing.currency()))
              .toList();
      if (own.size() == closing.count() - cursor.count()) {
        return own.stream().flatMap(it -> it.debit.stream()).toList();
      } else if (isLast) {
        break;
      }
    }
    History<Debit> history = client.debits(closing, record -> debit(record.transfer()));
    return cursor.equals(Checkpoint.START)
        ? history.since(horizon(closing.time()))
        : history.after(cursor.height(), cursor.count());
  }

  private Optional<Debit> debit(Transfer transfer) {
    Order order = transfer.order();
    return Layout.usesReferenceOf(wallet, order)
        ? Optional.of(new Debit(order.reference(), transfer.id().bytes()))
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
    long reached = cursors.getOrDefault(stretch.currency, Checkpoint.START).height();
    if (stretch.after <= reached && reached < stretch.end.height()) {
      var debits = paid.computeIfAbsent(stretch.currency, it -> new HashMap<>());
      stretch.debits.forEach(debit -> debits.put(debit.reference, debit));
      cursors.put(stretch.currency, stretch.end);
    }
    lineCount++;
  }
}
