package tidewater;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tidewater.Answer.Candidate;
import tidewater.Answer.Kind;
import tidewater.Book.Use;

/**
 * One call to an outbox: search, sign, submit. After any result but "applied" it catches up and
 * searches again, since only an entry in a book is final.
 */
final class Payment {
  private static final int MOST_SIGNATURES = 4;
  private static final long RETRY_MS = 250;
  /** A repeat under the same cut-off must not be the very transfer that has just been refused. */
  private static final long MOST_JITTER_NANOS = Duration.ofMillis(100).toNanos();

  private final Client client;
  private final Order order;
  private final UnaryOperator<Transfer> sign;
  /** The keys to claim in each book. A payer's list begins with the reference. */
  private final Map<Book, List<Reference>> keys;
  /** Whether it notes what the folder knows, so that only the ledger's entries count. */
  private final boolean isCarrying;
  private final Duration lifetime;
  /** No wait moves a deadline that the caller has chosen. */
  private final Optional<Instant> cutOff;
  private final long calledNanos = System.nanoTime();
  private final ReentrantLock lock = new ReentrantLock();

  volatile boolean isBulk;
  private boolean hasStarted;
  private int signatures;
  /** What the last search has found. If that is nothing, an order is under way. */
  private List<Sighting> hits = List.of();
  /** The hold that the order would end, if that has its reference. */
  private Optional<LogRecord> holdWithItsKey = Optional.empty();
  /** By book, what a reading of all of it has found. */
  private final Map<Book, List<BookEntry>> older = new HashMap<>();
  /** Whether the copies must have caught up since the call. */
  private boolean needsFreshCopies;
  private boolean hasOldCopy;
  /** The records of the search before they had. */
  private List<LogRecord> fetched = List.of();
  private volatile boolean isFenced;
  private CompletableFuture<Result> underWay;
  private Result last;
  private Exception failure;

  /** How one transfer has ended, and when. That says nothing final about the reference. */
  private record Result(Transfer transfer, Receipt receipt, NoReceiptException failure, long nanos) {
    static Result of(Transfer transfer, Receipt receipt, Throwable error) {
      Throwable cause = error instanceof CompletionException ? error.getCause() : error;
      return new Result(transfer, receipt, (NoReceiptException) cause, System.nanoTime());
    }

    boolean is(Outcome outcome) {
      return receipt != null && receipt.outcome() == outcome;
    }

    Optional<LogRecord> record() {
      return Optional.ofNullable(receipt).map(it -> new LogRecord(transfer, it));
    }
  }

  private interface Step<T> {
    T take() throws IOException, InterruptedException;
  }

  Payment(Client client, Order order, Map<Book, List<Reference>> keys, UnaryOperator<Transfer> sign, boolean isCarrying) {
    this.client = client;
    this.order = order;
    this.keys = new LinkedHashMap<>(keys);
    this.sign = sign;
    this.isCarrying = isCarrying;
    this.lifetime = client.lifetimes.of(order.deadline(), client.now(), client.maxDeadlineAhead());
    this.cutOff = client.lifetimes.cutOff(order.deadline());
  }

  /**
   * Searches, and sends an order if the keys are free. What goes wrong is kept for {@link #await}.
   *
   * @return false if the network does not answer
   */
  boolean start() throws InterruptedException {
    lock.lockInterruptibly();
    try {
      if (!hasStarted) {
        hasStarted = true;
        advance();
      }
      return !(failure instanceof NoReceiptException.Unknown);
    } finally {
      lock.unlock();
    }
  }

  /** Takes the next step now if its head has gone stale, unless another thread is at it. */
  void signAgainIfStale() throws InterruptedException {
    if (lock.tryLock()) {
      try {
        if (underWay != null && underWay.isDone() && underWay.join().is(Outcome.STALE_BOOK)) {
          last = underWay.join();
          advance();
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Ends as {@link Outbox#submit} does. */
  Receipt receipt(PaymentGroup group) throws NoReceiptException, IOException, InterruptedException {
    Answer answer = await(group);
    TransferId id = answer.use().id();
    if (answer.isRepeat) {
      return answer.use().record().orElseThrow().receipt();
    }
    throw switch (answer.kind()) {
      case UNDONE -> new NoReceiptException.ReferenceInUse(id, "it was used up before the members accepted a loss; use a new reference");
      case CANCELLED -> new NoReceiptException.Cancelled(id);
      default -> new NoReceiptException.ReferenceInUse(id);
    };
  }

  /** Every exception means "not paid so far". */
  Answer await(PaymentGroup group) throws NoReceiptException, IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      awaitEntry(group);
      if (!hits.isEmpty()) {
        return withPlainTransfersNamed(patiently(this::answer));
      }
      var only = new Candidate(keys.keySet().iterator().next().wallet, new Use(holdWithItsKey.or(() -> last.record()).orElseThrow()), false);
      return Answer.to(questionAbout(order.reference()), List.of(only)).orElseThrow();
    } finally {
      lock.unlock();
    }
  }

  /** A receipt has no room for them, so the log names them beside a "no". */
  private Answer withPlainTransfersNamed(Answer answer) throws NoReceiptException {
    String ids = String.join(", ", answer.plainTransfers().stream().map(TransferId::toString).toList());
    if (answer.kind() == Kind.UNCLEAR && !isCarrying) {
      throw new NoReceiptException.Unknown(
          answer.use().id(),
          "it has used up the reference, and these were paid under that without an outbox: " + ids
              + ". It is not known whether they are fees, so check the statement before you pay under a new reference");
    } else if (!ids.isEmpty()) {
      System.getLogger("tidewater").log(System.Logger.Level.WARNING, "others were paid under this reference without an outbox, by " + ids);
    }
    return answer;
  }

  /** Returns once a key is used up. */
  void awaitEntry(PaymentGroup group) throws NoReceiptException, IOException, InterruptedException {
    start();
    while (underWay != null) {
      last = resultOf(underWay);
      if (isOwnReceiptFinal()) {
        return;
      }
      advance();
      if (last.is(Outcome.STALE_BOOK)) {
        group.signAgainWhatIsStale();
      }
    }
    if (failure instanceof NoReceiptException it) {
      throw it;
    } else if (failure instanceof IOException it) {
      throw it;
    } else if (failure instanceof RuntimeException it) {
      throw it;
    }
    if (hits.isEmpty() && holdWithItsKey.isEmpty() && !isOwnReceiptFinal()) {
      throw notPaidSoFar();
    }
  }

  /** A note's entry is unpaid, so it is told as a rejection is: from a copy that has it. */
  private boolean isOwnReceiptFinal() {
    return last != null && last.is(Outcome.APPLIED) && !(order.action() instanceof Action.Note);
  }

  private void advance() throws InterruptedException {
    underWay = null;
    try {
      if (last == null) {
        if (!patiently(client::hasBooks)) {
          // Nothing has been searched, and an older program may have paid it.
          throw new NoReceiptException.Unknown(order.signedBy().id(), "an outbox needs protocol version 7; the members must raise it");
        }
        holdWithItsKey = patiently(this::holdWithItsKey);
      } else if (last.failure instanceof NoReceiptException.Unknown doubt) {
        throw doubt;
      }
      if (holdWithItsKey.isPresent()) {
        return;
      }
      List<Claim> claims = patiently(this::search);
      if (hits.isEmpty() && (last == null || isWorthAnotherSignature())) {
        send(claims);
      } else if (hits.isEmpty() && (last.is(Outcome.NO_HOLD) || last.is(Outcome.HOLD_EXPIRED))) {
        keys.keySet().iterator().next().carryOver.keepUnentered(order.reference(), last.transfer.id());
        patiently(this::search);
      }
    } catch (NoReceiptException | IOException | RuntimeException error) {
      failure = error;
    } catch (InterruptedException interrupted) {
      failure = new NoReceiptException.Unknown(order.signedBy().id());
      throw interrupted;
    }
  }

  /** A hold owns its reference. Every desk would give that one, and get the first desk's receipt. */
  private Optional<LogRecord> holdWithItsKey() throws InterruptedException {
    if (!(order.action() instanceof Action.Ending it)) {
      return Optional.empty();
    }
    var hold = client.reads.logged(it.hold().bytes());
    LogRecord placed = hold.orElseThrow(() -> new UnavailableException("no validator shows the hold " + it.hold()));
    return hold.filter(same -> placed.transfer().order().reference().equals(order.reference()));
  }

  /** Sets the {@link #hits}, and gives the claims that may be signed if there are none. */
  private List<Claim> search() throws IOException, InterruptedException {
    var found = new ArrayList<Sighting>();
    var claims = new ArrayList<Claim>();
    List<LogRecord> inHand = last == null ? fetched : last.record().stream().toList();
    for (var each : keys.entrySet()) {
      Book book = each.getKey();
      BookCopy.Search search = search(book, each.getValue());
      for (Reference key : each.getValue()) {
        claims.add(new Claim(book.wallet, search.head(), key));
        List<BookEntry> beyond = key.equals(order.reference()) ? older.getOrDefault(book, List.of()) : List.of();
        var entries = Stream.concat(beyond.stream(), search.used().getOrDefault(key, List.of()).stream());
        var sighting = new Sighting(client, book, key, entries.distinct().toList(), inHand);
        if (key.equals(order.reference()) && (order.action() instanceof Action.Seize || Answer.isCancellation(order))) {
          sighting.withOldSeizures(calledNanos);
        }
        if ((isCarrying ? sighting : sighting.withFolder()).isUsed()) {
          found.add(sighting);
        }
      }
    }
    hits = found;
    return claims;
  }

  private BookCopy.Search search(Book book, List<Reference> wanted) throws IOException, InterruptedException {
    if (last != null) {
      book.copy.catchUp(last.nanos);
    } else if (needsFreshCopies) {
      book.copy.catchUp(calledNanos);
    } else if (!isCarrying) {
      book.carryOver.run();
    }
    boolean isOld = last == null && !book.copy.isNewerThan(calledNanos);
    BookCopy.Search search = book.copy.search(wanted);
    // Only "applied" may be told from a copy that is seconds old, and without a payment it cannot be that.
    boolean isNo = search.used().values().stream().anyMatch(it -> it.stream().noneMatch(BookEntry::isPaid));
    if (isOld && (isNo || book.told.idOf(order.reference()).isPresent())) {
      book.copy.catchUp(calledNanos);
      search = book.copy.search(wanted);
    } else {
      hasOldCopy |= isOld;
    }
    // A cancellation says that nothing was paid, so it needs the whole book (O8).
    boolean mayLack = book.copy.since().isAfter(Instant.EPOCH);
    if (mayLack && Answer.isCancellation(order) && wanted.contains(order.reference()) && !older.containsKey(book)) {
      older.put(book, book.copy.searchWhole(order.reference()));
      return book.copy.search(wanted);
    }
    return search;
  }

  private boolean isWorthAnotherSignature() {
    boolean hasTime = cutOff.filter(it -> client.now().plus(Lifetimes.LEAST).isAfter(it)).isEmpty();
    boolean hasExpiredEarly = last.failure instanceof NoReceiptException.Expired && cutOff.isPresent();
    return hasTime && signatures < MOST_SIGNATURES && (last.is(Outcome.STALE_BOOK) || hasExpiredEarly);
  }

  private void send(List<Claim> claims) throws InterruptedException {
    Instant deadline = client.now().plus(lifetime);
    if (cutOff.isPresent() && !deadline.isBefore(cutOff.get())) {
      deadline = cutOff.get().minusNanos(ThreadLocalRandom.current().nextLong(MOST_JITTER_NANOS));
    }
    Transfer unsigned = order.withDeadline(OldClaims.notClaiming(deadline)).withClaims(claims).signedBy();
    fence(List.of(this));
    signatures++;
    Transfer signed = sign.apply(unsigned);
    if (!signed.id().equals(unsigned.id())) {
      throw new IllegalArgumentException("a signer returned another order than it was given");
    }
    underWay = client.send(signed, isBulk).handle((receipt, error) -> Result.of(signed, receipt, error));
  }

  /** One sync serves them all. A book that has not been read must first record its horizon. */
  static void fence(List<Payment> payments) {
    var references = new HashMap<Fences, List<Reference>>();
    List<Payment> open = payments.stream().filter(Payment::needsFences).toList();
    for (Payment it : open) {
      for (Book book : it.booksOf(it.order.reference())) {
        references.computeIfAbsent(book.fences.orElseThrow(), none -> new ArrayList<>()).add(it.order.reference());
      }
    }
    references.forEach(Fences::add);
    open.forEach(it -> it.isFenced = true);
  }

  private boolean needsFences() {
    return !isFenced && !isCarrying && keys.keySet().stream().allMatch(it -> it.fences.isPresent() && it.copy.hasBeenRead());
  }

  private List<Book> booksOf(Reference key) {
    return keys.keySet().stream().filter(it -> keys.get(it).contains(key)).toList();
  }

  private Result resultOf(CompletableFuture<Result> ending) throws InterruptedException {
    Result result;
    try {
      result = ending.get();
    } catch (ExecutionException error) {
      throw new AssertionError("a transfer ends with a receipt, or with a NoReceiptException", error);
    }
    // After "busy" the caller should slow down at once.
    if (!(result.failure instanceof NoReceiptException.Refused refused) || refused.reason().equals("busy") || Faults.PERMANENT.contains(refused.reason())) {
      return result;
    }
    // A validator that has not refused it may hold it until the fault has healed.
    try {
      return Result.of(result.transfer, client.resolve(result.transfer.id()), null);
    } catch (NoReceiptException.Expired neverTookEffect) {
      return Result.of(result.transfer, null, refused);
    } catch (NoReceiptException doubt) {
      return Result.of(result.transfer, null, doubt);
    }
  }

  private Answer answer() throws IOException, InterruptedException {
    try {
      if (hits.isEmpty()) {
        throw new UnavailableException("the log no longer has the transfer that used it");
      }
      // The reference counts before any other key.
      Reference key = hits.stream().anyMatch(it -> it.key.equals(order.reference())) ? order.reference() : hits.get(0).key;
      List<Sighting> sightings = hits.stream().filter(it -> it.key.equals(key)).toList();
      List<Candidate> candidates = Sighting.candidatesOf(sightings);
      Answer answer = Answer.to(questionAbout(key), candidates).orElseThrow();
      // Only "applied" cannot have changed since a copy was read.
      if (answer.kind() != Kind.APPLIED && hasOldCopy && last == null && !needsFreshCopies) {
        needsFreshCopies = true;
        fetched = candidates.stream().flatMap(it -> it.use().record().stream()).toList();
        search();
        return answer();
      }
      Sighting.keep(answer, candidates, sightings);
      return answer;
    } catch (UnavailableException error) {
      older.clear();
      fetched = List.of();
      search();
      throw error;
    }
  }

  /** A wallet in which the order claims its reference, and that is no payer, is the group wallet. */
  private Answer.Question questionAbout(Reference key) {
    List<Address> wallets = booksOf(key).stream().map(it -> it.wallet).toList();
    List<Address> payers = Payers.of(order, client::actsFor);
    Optional<Address> group = wallets.stream().filter(it -> key.equals(order.reference()) && !payers.contains(it)).findFirst();
    return new Answer.Question(key, wallets, group, Optional.of(order));
  }

  private NoReceiptException notPaidSoFar() {
    if (last.is(Outcome.DUPLICATE_REFERENCE) || last.is(Outcome.APPLIED)) {
      return new NoReceiptException.Unknown(last.transfer.id(), "its reference is used up, but the book does not show by what");
    }
    return last.failure == null ? new NoReceiptException.Refused(last.receipt) : last.failure;
  }

  /** Outlasts a stall or a short outage. */
  private <T> T patiently(Step<T> step) throws NoReceiptException, IOException, InterruptedException {
    for (long beganNanos = System.nanoTime(); ; Thread.sleep(RETRY_MS)) {
      try {
        return step.take();
      } catch (UnavailableException error) {
        Duration patience = client.resolveTimeout().plus(lifetime.isNegative() ? Duration.ZERO : lifetime);
        if (System.nanoTime() - beganNanos >= patience.toNanos()) {
          TransferId id = (last == null ? order.signedBy() : last.transfer).id();
          throw new NoReceiptException.Unknown(id, "cannot learn whether its reference has been paid: " + error.getMessage());
        }
      }
    }
  }
}
