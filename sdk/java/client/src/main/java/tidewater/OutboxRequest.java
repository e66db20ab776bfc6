package tidewater;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import tidewater.Debits.Need;
import tidewater.OrderFiles.Filed;
import tidewater.Outbox.Started;

/** One call to an outbox. It has one way to a signature, and one way to an answer. */
final class OutboxRequest {
  /** More than any order's lifetime. A repeat's expiry may be off by as much. */
  private static final Duration BEYOND_ANY_LIFETIME = Duration.ofMinutes(15);
  /** An order with other contents is waited for this long. If it was sent, it then has a receipt (P6). */
  private static final Duration CONTEST_WAIT = Duration.ofSeconds(10);
  private static final long POLL_MS = 250;
  private static final Bytes VETO_MEMO = Bytes.fromText("rejected before version 6");

  private final Client client;
  /** Null if it goes past the folder's orders. */
  private final OrderFiles files;
  private final Function<Address, Debits> debitsOf;
  private final Order order;
  private final UnaryOperator<Transfer> sign;
  private final List<Address> owners;
  private final List<Debits> debits;
  private final Duration lifetime;
  private final Duration patience;
  /** The attempts that have left the reference free, since each proof takes f+1 signature checks. */
  private final Set<TransferId> freed = new HashSet<>();
  /** No wait moves a deadline that the caller has chosen. */
  private Optional<Instant> cutOff;

  /** The order that holds a reference. */
  private record Held(Transfer transfer, Optional<Receipt> receipt, boolean isNew) {
    Held(LogRecord settled) {
      this(settled.transfer(), Optional.of(settled.receipt()), false);
    }

    boolean isApplied() {
      return receipt.filter(Receipt::isApplied).isPresent();
    }
  }

  OutboxRequest(
      Client client,
      OrderFiles files,
      Function<Address, Debits> debitsOf,
      Order order,
      UnaryOperator<Transfer> sign)
      throws NoReceiptException {
    // Only a network's own validators can say what has expired on it.
    if (!order.network().equals(client.genesis().network())) {
      throw new NoReceiptException.Refused(order.signedBy().id(), "wrong_network");
    }
    order.signers().forEach(client::readFor);
    this.client = client;
    this.files = files;
    this.debitsOf = debitsOf;
    this.order = order;
    this.sign = sign;
    owners = Owners.of(order, client::actsFor);
    // A resolver of others' money may lack a pass, and has none of it among its debits.
    List<Address> senders = order.action().legs().stream().map(Leg::from).toList();
    debits =
        owners.stream().filter(it -> senders.contains(it) || client.actsFor(it)).map(debitsOf).toList();
    lifetime = client.lifetimes.of(order.deadline(), client.now(), client.maxDeadlineAhead());
    cutOff = client.lifetimes.cutOff(order.deadline());
    patience = client.resolveTimeout().plus(lifetime.isNegative() ? Duration.ZERO : lifetime);
  }

  /** Gives the reference's outcome, or else sends an order that is stored and safe to sign. */
  Started start() throws NoReceiptException, IOException, InterruptedException {
    for (long beganNanos = System.nanoTime(); ; ) {
      Optional<Held> paid = readAhead();
      Optional<Held> filed = paid.isPresent() ? paid : file();
      try {
        if (filed.isPresent()) {
          return start(filed.get());
        }
      } catch (NoReceiptException.Contested contested) {
        if (System.nanoTime() - beganNanos > CONTEST_WAIT.toNanos()) {
          throw contested;
        }
        Thread.sleep(POLL_MS);
      }
    }
  }

  /** The order for a group to store, unless the stored one is applied. */
  Optional<Transfer> prepare() throws NoReceiptException, IOException, InterruptedException {
    return readAhead().isPresent() ? Optional.empty() : Optional.of(date());
  }

  /** Goes on with an order that a group has just stored. */
  Started start(Transfer fresh) throws NoReceiptException, IOException, InterruptedException {
    return start(new Held(fresh, Optional.empty(), true));
  }

  private Started start(Held filed) throws NoReceiptException, IOException, InterruptedException {
    if (filed.receipt.isEmpty() && wasTold(filed.transfer)) {
      String why = "it was rejected before the members accepted a loss; use a new reference";
      Optional<Receipt> receipt = outcomeOf(filed.transfer);
      if (receipt.isEmpty()) {
        // An outbox that never heard of the rejection may have paid the reference since.
        return start(findOutcome(Need.now()).orElseThrow(() -> new NoReceiptException.ReferenceInUse(filed.transfer.id(), why)));
      }
      return start(new Held(filed.transfer, receipt, false));
    }
    Need need = filed.receipt.isPresent() ? Need.now() : Need.until(filed.transfer.order().deadline());
    Optional<Held> found = filed.isApplied() ? Optional.empty() : findOutcome(need);
    Held held = tell(ifSame(found.filter(it -> filed.receipt.isEmpty() || !isVeto(it.transfer.order())).orElse(filed)));
    if (held.receipt.isPresent()) {
      return held.receipt::get;
    } else if (!canSign(held.transfer)) {
      return () -> {
        outcomeOf(held.transfer);
        return start().await();
      };
    }
    Transfer signed = sign.apply(held.transfer);
    if (!signed.id().equals(held.transfer.id())) {
      throw new IllegalArgumentException("a signer returned another order than it was given");
    }
    CompletableFuture<Receipt> ending = client.submitUntilDeadline(signed);
    debits.forEach(it -> it.witness(signed, ending));
    return () -> conclude(new Held(signed, Optional.empty(), held.isNew), ending);
  }

  /**
   * What the end of one attempt means for the reference.
   *
   * <p>A receipt, an expiry and a refusal are about one transfer. So nothing says "not paid" until
   * that transfer can no longer take effect, and no other has paid the reference.
   */
  private Receipt conclude(Held sent, CompletableFuture<Receipt> ending)
      throws NoReceiptException, IOException, InterruptedException {
    Transfer transfer = sent.transfer;
    Receipt receipt = null;
    NoReceiptException failure = null;
    try {
      receipt = Client.await(ending);
    } catch (NoReceiptException.Refused refused) {
      // A validator that has not refused it may hold it until the fault has healed.
      receipt = outcomeOf(transfer).orElse(null);
      failure = refused;
    } catch (NoReceiptException.Expired expired) {
      if (!sent.isNew) {
        freed.add(transfer.id());
        return start().await();
      }
      failure = expired;
    }
    if (receipt != null && receipt.isApplied()) {
      return receipt;
    }
    Filed latest = latest().orElse(new Filed(transfer, false));
    if (!latest.transfer().id().equals(transfer.id()) && holder(latest, transfer).isPresent()) {
      return start().await();
    }
    Optional<Held> found = findOutcome(Need.now());
    if (found.isPresent()) {
      return tell(ifSame(found.get())).receipt.orElseThrow();
    } else if (receipt == null) {
      throw failure;
    } else if (!latest.isEarly() && !isFinal(new LogRecord(transfer, receipt))) {
      throw new NoReceiptException.Refused(receipt);
    }
    return tell(new Held(new LogRecord(transfer, receipt))).receipt.orElseThrow();
  }

  /**
   * Files what the debits may not show for ever, before the caller hears it: a rejection, which an accepted
   * loss can undo, and another outbox's payment, which a horizon hides.
   */
  private Held tell(Held held) throws IOException {
    Transfer sent = held.transfer;
    if (files == null || held.receipt.filter(it -> client.usesUpReference(sent, it)).isEmpty()) {
      return held;
    }
    for (Address wallet : owners) {
      if (!Owners.include(wallet, sent) || held.isApplied() && !debitsOf.apply(wallet).hasHorizon()) {
        continue;
      }
      Optional<Filed> latest = files.latest(wallet, order.reference());
      Predicate<Filed> isThere = it -> held.isApplied() && it.transfer().id().equals(sent.id());
      if (latest.filter(isThere.or(it -> it.isEarly() || wasTold(it.transfer()))).isEmpty()) {
        byte[] bytes = sent.bytes().toArray();
        int blanks = held.isApplied() ? Layout.SIGNATURE_SIZE * sent.order().signers().size() : 0;
        Arrays.fill(bytes, bytes.length - blanks, bytes.length, (byte) 0);
        Transfer filed = Transfer.parse(Bytes.of(bytes).toString());
        int next = latest.isEmpty() ? 0 : files.latestAttempt(wallet, order.reference()) + 1;
        // No first attempt counts as told.
        for (int attempt = next; attempt <= Math.max(next, held.isApplied() ? 0 : 1); attempt++) {
          files.storeIfAbsent(files.path(wallet, order.reference(), attempt), filed, new HashMap<>());
        }
      }
    }
    return held;
  }

  /** Whether a caller has heard that it was rejected for good. It is then filed again, with its signatures. */
  private static boolean wasTold(Transfer filed) {
    return filed.missing().isEmpty();
  }

  /** Whether it stands for the rejection of any order under its reference. */
  private static boolean isVeto(Order it) {
    return it.memo().equals(VETO_MEMO)
        && it.action().legs().stream().anyMatch(leg -> leg.amount().minorUnits().bitCount() == Long.SIZE);
  }

  /** Waits for its receipt, or until it is proven expired. */
  private Optional<Receipt> outcomeOf(Transfer transfer) throws NoReceiptException, InterruptedException {
    try {
      return Optional.of(client.resolve(transfer.id()));
    } catch (NoReceiptException.Expired neverTookEffect) {
      freed.add(transfer.id());
      return Optional.empty();
    }
  }

  /** After a duplicate, a transfer that this outbox may never find has used up the reference. */
  private boolean isFinal(LogRecord record) {
    return record.receipt().outcome() == Outcome.DUPLICATE_REFERENCE
        || client.usesUpReference(record.transfer(), record.receipt());
  }

  /** A repeat gives a hold the same expiry, or counts the same life from a later moment. */
  private boolean isSame(Transfer stored) {
    Order first = stored.order();
    Action action = order.action();
    if (first.action() instanceof Action.Hold held && action instanceof Action.Hold hold) {
      HoldTerms it = hold.terms();
      Instant expiry = held.terms().expiry();
      Duration gap = Duration.between(expiry, it.expiry());
      Duration ofLives = gap.minus(Duration.between(first.deadline(), order.deadline()));
      if (gap.abs().compareTo(BEYOND_ANY_LIFETIME) <= 0
          || ofLives.abs().compareTo(BEYOND_ANY_LIFETIME) <= 0) {
        action = new Action.Hold(new HoldTerms(it.legs(), it.resolver(), expiry, it.lock()));
      }
    }
    return first.action().equals(action) && first.memo().equals(order.memo()) || isVeto(first);
  }

  private Held ifSame(Held held) throws NoReceiptException {
    if (isSame(held.transfer)) {
      return held;
    }
    throw held.receipt.isPresent()
        ? new NoReceiptException.ReferenceInUse(held.transfer.id())
        : new NoReceiptException.Contested(held.transfer.id());
  }

  /** A stored order that has a replaced key, leaves out a payer or outlives the cut-off must run out unsigned. */
  private boolean canSign(Transfer stored) {
    return Set.copyOf(stored.order().signers()).equals(Set.copyOf(order.signers()))
        && cutOff.filter(stored.order().deadline()::isAfter).isEmpty()
        && owners.stream().allMatch(wallet -> Owners.include(wallet, stored));
  }

  /**
   * Reads the debits before an order is dated. That may take longer than it would live. And a reading
   * shows the ledger's time, so a wrong clock cannot store a deadline that blocks the reference.
   *
   * <p>It reads nothing if the stored order is applied, but gives that.
   */
  private Optional<Held> readAhead() throws NoReceiptException, IOException, InterruptedException {
    List<Debits> all = debits.isEmpty() ? List.of(debitsOf.apply(Passes.NOBODY)) : debits;
    Need need = Need.until(client.now().plus(lifetime));
    if (all.stream().allMatch(it -> it.hasRead(need))) {
      return Optional.empty();
    }
    Filed latest = latest().orElse(null);
    Optional<Held> held = latest == null ? Optional.empty() : holder(latest, latest.transfer());
    if (held.filter(Held::isApplied).isPresent()) {
      return held;
    }
    try {
      // A first reading of a long statement is out of date when it ends, but makes the next one quick.
      for (int turn = 0; turn < 2 * all.size(); turn++) {
        all.get(turn % all.size()).find(order.reference(), Need.until(client.now().plus(lifetime)), patience);
      }
      return Optional.empty();
    } catch (UnavailableException cause) {
      throw unknown(cause);
    }
  }

  /** The transfer that has used up the reference, through whichever outbox. */
  private Optional<Held> findOutcome(Need need) throws NoReceiptException, IOException, InterruptedException {
    try {
      Optional<Bytes> ended = holdEndedBy(order);
      if (ended.isPresent()) {
        // A hold owns its reference. Every desk would give that one, and get the first desk's receipt.
        LogRecord hold = client.reads.logged(ended.get()).orElse(null);
        if (hold == null) {
          throw new UnavailableException("no validator shows the hold " + ended.get());
        } else if (hold.transfer().order().reference().equals(order.reference())) {
          return Optional.of(new Held(hold));
        }
      }
      for (Debits each : debits) {
        Optional<LogRecord> found = each.fetch(order.reference(), need, patience);
        if (found.isPresent()) {
          // The ledger ends a hold once, and a second desk must hear that it came too late.
          boolean isRival = ended.isPresent() && holdEndedBy(found.get().transfer().order()).equals(ended);
          return isRival ? Optional.empty() : found.map(Held::new);
        }
      }
      return Optional.empty();
    } catch (UnavailableException cause) {
      throw unknown(cause);
    }
  }

  private static Optional<Bytes> holdEndedBy(Order order) {
    return order.action() instanceof Action.Ending it ? Optional.of(it.hold().bytes()) : Optional.empty();
  }

  /** It names the stored order, if there is one. */
  private NoReceiptException unknown(UnavailableException cause) throws IOException {
    Transfer named = latest().map(Filed::transfer).filter(this::isSame).orElseGet(order::signedBy);
    String why = "cannot learn whether its reference has been paid: " + cause.getMessage();
    return new NoReceiptException.Unknown(named.id(), why);
  }

  /** One deadline in each second claims. A short default life may have to wait for the next. */
  private Transfer date() throws InterruptedException {
    Instant renewed = client.now().plus(lifetime);
    Instant latest = cutOff.filter(renewed::isAfter).orElse(renewed);
    boolean isNamed = client.hasNamedPayers() && !Layout.debitedBy(order).isEmpty();
    List<Address> named = isNamed ? owners : List.of();
    Transfer fresh = Layout.claiming(order.withDeadline(latest), named);
    Duration lost = Duration.between(fresh.order().deadline(), latest);
    if (cutOff.isPresent() || lost.compareTo(lifetime.dividedBy(4)) <= 0) {
      return fresh;
    }
    Thread.sleep(1000 - lost.toMillis());
    return Layout.claiming(order.withDeadline(latest.plusSeconds(1)), named);
  }

  /**
   * Files the order under each of its wallets, and gives the one that holds the reference here. All
   * writers go through the wallets in the same order, so rivals agree on the first.
   *
   * <p>It gives nothing if the order must be dated anew, since a proof can take longer than it lives.
   */
  private Optional<Held> file() throws IOException, InterruptedException {
    var chosen = new Held(date(), Optional.empty(), true);
    var copies = new HashMap<TransferId, Path>();
    for (Address wallet : files == null ? List.<Address>of() : Owners.filingWallets(order)) {
      for (int attempt = files.latestAttempt(wallet, order.reference()); ; attempt++) {
        Path path = files.path(wallet, order.reference(), attempt);
        Filed filed = files.storeIfAbsent(path, chosen.transfer, copies).orElse(null);
        if (filed == null || !owners.contains(wallet) && !isSame(filed.transfer())) {
          break;
        }
        boolean isThis = filed.transfer().id().equals(chosen.transfer.id());
        if (!concerns(wallet, filed.transfer()) || freed.contains(filed.transfer().id()) && !isThis) {
          continue;
        }
        Optional<Held> held = holder(filed, chosen.transfer);
        if (held.isEmpty() && isThis) {
          Thread.sleep(1000); // A repeat within a second makes the very same order.
          cutOff = cutOff.map(it -> it.minusSeconds(1));
        }
        if (held.isEmpty() || held.get().receipt.isPresent() || !isSame(filed.transfer())) {
          return held;
        }
        chosen = isThis ? chosen : held.get();
        break;
      }
    }
    return Optional.of(chosen);
  }

  /**
   * Whether an order that is filed under an owner is this one, or competes with it for the reference.
   * It does not if the wallet only takes part in it, as a provider does.
   */
  private boolean concerns(Address owner, Transfer stored) {
    return Owners.include(owner, stored) || isSame(stored);
  }

  private Optional<Filed> latest() throws IOException {
    for (Address wallet : files == null ? List.<Address>of() : owners) {
      var filed = files.latest(wallet, order.reference()).filter(it -> concerns(wallet, it.transfer()));
      if (filed.isPresent()) {
        return filed;
      }
    }
    return Optional.empty();
  }

  /** A filed order with its outcome, unless it has left the reference free for a {@code recent} one. */
  private Optional<Held> holder(Filed filed, Transfer recent) throws InterruptedException {
    Transfer stored = filed.transfer();
    // A wrong clock has dated it. No reading serves such a deadline, so nobody has signed it.
    boolean isFree =
        stored.order().deadline().isAfter(recent.order().deadline().plus(BEYOND_ANY_LIFETIME))
            && Layout.hasClaim(stored);
    Optional<LogRecord> settled = Optional.empty();
    try {
      settled = client.lookup(stored.id());
      isFree = settled.map(it -> !filed.isEarly() && !isFinal(it)).orElse(isFree);
    } catch (NoReceiptException.Expired neverTookEffect) {
      isFree = !wasTold(stored);
    } catch (UnavailableException tooFewAnswers) {
      // It may still take effect.
    }
    if (isFree) {
      freed.add(stored.id());
      return Optional.empty();
    }
    return Optional.of(new Held(stored, settled.map(LogRecord::receipt), false));
  }
}
