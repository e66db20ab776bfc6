package tidewater;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The keys that one wallet has used up, as an {@link Outbox} knows them: from a copy of the wallet's book
 * that is at most 10 s old, and from the answers that the folder has given. A read that too few
 * validators answer throws {@link UnavailableException}.
 */
public final class Book {
  /** Begins the memo of a note that stands for another transfer's answer. */
  static final String CARRIED = "carried ";

  private static final Pattern CARRIED_ID = Pattern.compile(CARRIED + "([0-9a-f]{64})");
  private static final Pattern GATEWAYS_VETO = Pattern.compile("(?s)RJCT [A-Z0-9]{4}.*");

  final Address wallet;
  final BookCopy copy;
  final ToldAnswers told;
  final OldOrders oldOrders;
  final CarryOver carryOver;
  private final Client client;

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
      return hasPaidEntry()
          && !(order.action() instanceof Action.Pay pay
              && pay.legs().stream().allMatch(it -> it.from().equals(it.to()))
              && GATEWAYS_VETO.matcher(order.memo().toText()).matches());
    }

    private boolean hasPaidEntry() {
      return record.filter(it -> it.receipt().isApplied() && !isNote()).isPresent();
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
    // An older `pay-file` kept its orders there, so only the debits show them, however old.
    boolean hasDatabase = Files.exists(folder.resolve(name + ".db"));
    this.client = client;
    this.wallet = wallet;
    this.copy = new BookCopy(client, wallet, stem, horizon.filter(it -> !hasDatabase));
    this.told = new ToldAnswers(Path.of(stem + ".told"));
    this.oldOrders = new OldOrders(client, folder, wallet);
    this.carryOver = new CarryOver(client, this, Path.of(stem + ".carried"));
  }

  /** From now on, searches see every transfer for which anybody held a receipt when this was called. */
  public void catchUp() throws InterruptedException {
    copy.catchUp(System.nanoTime());
  }

  /**
   * Has the ledger keep the answers that only the folder knows, if the client has the wallet's key. Every
   * payment does this first, so call it only if you tell answers from {@link #search}.
   */
  public void carryOver() throws IOException, InterruptedException {
    carryOver.run();
  }

  /** Empty if the key has not been used so far. */
  public Optional<Found> search(Reference key) throws IOException, InterruptedException {
    return found(key, Optional.ofNullable(copy.search(List.of(key)).used().get(key)), Optional.empty());
  }

  /** Whether the copy has an entry for it. That fetches no record, and leaves out the folder's own answers. */
  public boolean hasEntry(Reference key) throws InterruptedException {
    return !copy.search(List.of(key)).used().isEmpty();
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
      throw new UnavailableException("two readings of the debits differ; if that lasts, delete books/*.java-debits");
    }
    return kept;
  }

  /** Changes whenever the {@link #earlierDebits} do, so you may store those under it. */
  public Bytes earlierDebitsFingerprint() throws InterruptedException {
    copy.search(List.of());
    return copy.earlierFingerprint();
  }

  /**
   * Joins what a search of the copy has found with the folder's own answer, which counts as the key's first.
   *
   * @param inHand spares a call if it is the entry's record
   */
  Optional<Found> found(Reference key, Optional<BookEntry> entry, Optional<LogRecord> inHand)
      throws IOException, InterruptedException {
    Optional<OldOrders.Filed> filed = carryOver.hasOldOrders() ? oldOrders.latest(key) : Optional.empty();
    if (entry.isEmpty()) {
      return folderAnswer(key, filed, Optional.empty()).map(it -> () -> tell(key, it));
    }
    long position = entry.get().position();
    BookRecords.Wanted record = inHand.filter(it -> it.receipt().position() == position).isPresent() ? inHand::get : copy.records.want(position);
    return Optional.of(
        () -> {
          Use entered = useOf(key, entry.get(), record.await());
          Optional<Use> own = folderAnswer(key, filed, Optional.of(entered));
          return tell(key, own.filter(it -> it.isPaid() || !entered.isPaid()).orElse(entered));
        });
  }

  private Use useOf(Reference key, BookEntry entry, LogRecord record) throws InterruptedException {
    var use = new Use(record);
    if (!keysOf(record.transfer()).contains(key) || use.hasPaidEntry() != entry.isPaid()) {
      catchUp();
      throw new UnavailableException("the log no longer has the transfer that used " + key);
    }
    var carried = CARRIED_ID.matcher(record.transfer().order().memo().toText());
    Use named = use.isNote() && carried.matches() ? lookUp(Bytes.fromHex(carried.group(1))) : use;
    // Whoever can sign a note chooses its memo, and must not make a key look paid.
    return named.record.stream().allMatch(it -> bears(it.transfer(), key)) ? named : use;
  }

  /** Its answer is looked up only if it is another than the book's. */
  private Optional<Use> folderAnswer(Reference key, Optional<OldOrders.Filed> filed, Optional<Use> entered)
      throws IOException, InterruptedException {
    Optional<TransferId> known = entered.map(Use::id);
    if (filed.isPresent()) {
      boolean isKnown = known.equals(Optional.of(filed.get().transfer().id()));
      Optional<Use> old = isKnown ? entered : oldOrders.answerOf(filed.get());
      if (old.isPresent()) {
        return old;
      }
    }
    Optional<Bytes> id = told.idOf(key);
    return id.isEmpty() || id.equals(known.map(TransferId::bytes)) ? entered : Optional.of(lookUp(id.get()));
  }

  private Use lookUp(Bytes told) throws InterruptedException {
    var id = new TransferId(told, Optional.of(client.genesis().network()));
    return new Use(id, client.reads.loggedInTheEnd(id).filter(it -> !it.receipt().outcome().isAboutAClaim()));
  }

  /** An accepted loss can undo a rejection, so the folder has it before anybody hears it. */
  private Use tell(Reference key, Use use) throws IOException {
    if (!use.isPaid()) {
      var answers = new HashMap<Reference, Bytes>();
      answers.put(key, use.id.bytes());
      use.record.ifPresent(it -> keysOf(it.transfer()).forEach(other -> answers.put(other, use.id.bytes())));
      told.add(answers);
    }
    return use;
  }

  private boolean bears(Transfer transfer, Reference key) {
    return transfer.order().reference().equals(key) || keysOf(transfer).contains(key);
  }

  private List<Reference> keysOf(Transfer transfer) {
    List<Claim> claims = transfer.order().claims();
    return claims.isEmpty()
        ? List.of(transfer.order().reference())
        : claims.stream().filter(it -> it.wallet().equals(wallet)).map(Claim::key).toList();
  }
}
