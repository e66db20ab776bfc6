package tidewater;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import tidewater.Book.Found;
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
  /** After "busy" the caller should slow down at once. The others hold for that transfer for ever. */
  private static final Set<String> NOT_WAITED_OUT = Set.of("busy", "memo_too_long", "zero_amount", "weak_key", "too_many_legs");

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
  private List<Hit> hits = List.of();
  private CompletableFuture<Result> underWay;
  private Result last;
  private Exception failure;

  /** It has no book if the key is that of the hold which the order would end. */
  private record Hit(Reference key, Found found, Optional<Book> book) {}

  /** The transfer that has used up one of the keys. */
  record Answer(Reference key, Use use) {}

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
    Use use = answer.use;
    if (use.record().isEmpty()) {
      String why = "it was used up before the members accepted a loss; use a new reference";
      throw new NoReceiptException.ReferenceInUse(use.id(), why);
    } else if (answer.key.equals(order.reference()) && Repeats.isRepeat(order, use.record().get().transfer().order())) {
      return use.record().get().receipt();
    }
    // Another's payment is a "no" too, which must outlast an accepted loss.
    for (Hit hit : hits) {
      if (hit.key.equals(answer.key) && hit.book.isPresent()) {
        hit.book.get().told.add(Map.of(hit.key, use.id().bytes()));
      }
    }
    throw use.isNote() ? new NoReceiptException.Cancelled(use.id()) : new NoReceiptException.ReferenceInUse(use.id());
  }

  /** Every exception means "not paid so far". */
  Answer await(PaymentGroup group) throws NoReceiptException, IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      awaitEntry(group);
      return hits.isEmpty() ? new Answer(order.reference(), new Use(last.record().orElseThrow())) : patiently(this::answer);
    } finally {
      lock.unlock();
    }
  }

  /** Returns once a key is used up, or the hold that the order would end is gone. */
  void awaitEntry(PaymentGroup group) throws NoReceiptException, IOException, InterruptedException {
    start();
    while (underWay != null) {
      last = resultOf(underWay);
      // A note's entry is unpaid, so it is told as a rejection is.
      if (last.is(Outcome.APPLIED) && !(order.action() instanceof Action.Note)) {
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
    boolean isGone = order.action() instanceof Action.Ending && last != null && (last.is(Outcome.NO_HOLD) || last.is(Outcome.HOLD_EXPIRED));
    if (hits.isEmpty() && !isGone) {
      throw notPaidSoFar();
    }
  }

  private void advance() throws InterruptedException {
    underWay = null;
    try {
      if (last == null) {
        if (!patiently(client::hasBooks)) {
          // Nothing has been searched, and an older program may have paid it.
          throw new NoReceiptException.Unknown(order.signedBy().id(), "an outbox needs protocol version 7; the members must raise it");
        }
        hits = patiently(this::endedHold);
      } else if (last.failure instanceof NoReceiptException.Unknown doubt) {
        throw doubt;
      }
      List<Claim> claims = hits.isEmpty() ? patiently(this::search) : List.of();
      if (hits.isEmpty() && (last == null || isWorthAnotherSignature())) {
        send(claims);
      }
    } catch (NoReceiptException | IOException | RuntimeException error) {
      failure = error;
    } catch (InterruptedException interrupted) {
      failure = new NoReceiptException.Unknown(order.signedBy().id());
      throw interrupted;
    }
  }

  /** A hold owns its reference. Every desk would give that one, and get the first desk's receipt. */
  private List<Hit> endedHold() throws InterruptedException {
    if (order.action() instanceof Action.Ending it) {
      var hold = client.reads.logged(it.hold().bytes());
      LogRecord placed = hold.orElseThrow(() -> new UnavailableException("no validator shows the hold " + it.hold()));
      if (placed.transfer().order().reference().equals(order.reference())) {
        return List.of(new Hit(order.reference(), () -> new Use(placed), Optional.empty()));
      }
    }
    return List.of();
  }

  /** Sets the {@link #hits}, and gives the claims that may be signed if there are none. */
  private List<Claim> search() throws IOException, InterruptedException {
    var found = new ArrayList<Hit>();
    var claims = new ArrayList<Claim>();
    for (var each : keys.entrySet()) {
      Book book = each.getKey();
      BookCopy.Search search = search(book, each.getValue());
      for (Reference key : each.getValue()) {
        claims.add(new Claim(book.wallet, search.head(), key));
        var entry = Optional.ofNullable(search.used().get(key));
        if (entry.isPresent() || !isCarrying) {
          book.found(key, entry, Optional.ofNullable(last).flatMap(Result::record)).ifPresent(it -> found.add(new Hit(key, it, Optional.of(book))));
        }
      }
    }
    hits = found;
    return claims;
  }

  private BookCopy.Search search(Book book, List<Reference> wanted) throws IOException, InterruptedException {
    if (last != null) {
      book.copy.catchUp(last.nanos);
    } else if (!isCarrying) {
      book.carryOver.run();
    }
    BookCopy.Search search = book.copy.search(wanted);
    // A plain payment may have followed a rejection, so only "paid" can be told from a copy that is seconds old.
    if (search.used().values().stream().allMatch(BookEntry::isPaid) && book.told.idOf(order.reference()).isEmpty()) {
      return search;
    }
    book.copy.catchUp(calledNanos);
    return book.copy.search(wanted);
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
    signatures++;
    Transfer signed = sign.apply(unsigned);
    if (!signed.id().equals(unsigned.id())) {
      throw new IllegalArgumentException("a signer returned another order than it was given");
    }
    underWay = client.send(signed, isBulk).handle((receipt, error) -> Result.of(signed, receipt, error));
  }

  private Result resultOf(CompletableFuture<Result> ending) throws InterruptedException {
    Result result;
    try {
      result = ending.get();
    } catch (ExecutionException error) {
      throw new AssertionError("a transfer ends with a receipt, or with a NoReceiptException", error);
    }
    if (!(result.failure instanceof NoReceiptException.Refused refused) || NOT_WAITED_OUT.contains(refused.reason())) {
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

  /** The reference before any other key, and a payment before a rejection. */
  private Answer answer() throws IOException, InterruptedException {
    var answers = new ArrayList<Answer>();
    try {
      for (Hit hit : hits) {
        answers.add(new Answer(hit.key, hit.found.await()));
      }
    } catch (UnavailableException error) {
      List<Hit> before = hits;
      search();
      hits = hits.isEmpty() ? before : hits;
      throw error;
    }
    Comparator<Answer> byKey = Comparator.comparing(it -> !it.key.equals(order.reference()));
    return answers.stream().min(byKey.thenComparing(it -> !it.use.isPaid())).orElseThrow();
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
