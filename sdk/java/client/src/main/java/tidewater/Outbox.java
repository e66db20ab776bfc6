package tidewater;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * Pays each reference at most once, across crashes, even if the folder is lost or has a rival.
 *
 * <p>An order is on disk before anyone signs it, and a repeat takes that order up again. A new one
 * takes its place only when f+1 validators have signed that it expired. What other folders have
 * paid is on the wallets' statements, which are read before anything is signed. What they pay after
 * that, the ledger lets nobody pay again (E22). Without its folder, an outbox knows the references
 * that were paid in the last 35 days, and no rejected ones.
 *
 * <p>A reference belongs to a payment's payers: the debited wallets that were given to {@link
 * Client#readAs} or {@link Client#payAs}. If there is none, every debited wallet is a payer.
 *
 * <p>Keep one for all your payments, which then share its readings. Threads and processes may share
 * a folder, also with the other SDKs and the command line (sdk/README.md).
 */
public final class Outbox {
  /** By how much a repeat's expiry may be off. It is more than any order's lifetime. */
  private static final Duration EXPIRY_SLACK = Duration.ofMinutes(15);

  private final Client client;
  private final Path folder;
  private final OrderFiles files;
  private final Map<Address, Debits> debits = new ConcurrentHashMap<>();

  /** The order that holds a reference for one wallet. */
  private record Held(Transfer transfer, Optional<Receipt> receipt) {
    /** A repeat gives a hold the same expiry, or counts the same life from a later moment. */
    boolean isSame(Order wanted) {
      Order order = transfer.order();
      Action action = wanted.action();
      if (order.action() instanceof Action.Hold held && action instanceof Action.Hold hold) {
        HoldTerms it = hold.terms();
        Instant expiry = held.terms().expiry();
        Duration gap = Duration.between(expiry, it.expiry());
        Duration ofLives = gap.minus(Duration.between(order.deadline(), wanted.deadline()));
        if (gap.abs().compareTo(EXPIRY_SLACK) <= 0 || ofLives.abs().compareTo(EXPIRY_SLACK) <= 0) {
          action = new Action.Hold(new HoldTerms(it.legs(), it.resolver(), expiry, it.lock()));
        }
      }
      return order.action().equals(action) && order.memo().equals(wanted.memo());
    }

    boolean endsSameHold(Order wanted) {
      return transfer.order().action() instanceof Action.Ending one
          && wanted.action() instanceof Action.Ending other
          && one.hold().bytes().equals(other.hold().bytes());
    }
  }

  /** A payment that is under way. */
  public interface Started {
    /** Ends as {@link #submit} does. */
    Receipt await() throws NoReceiptException, IOException, InterruptedException;
  }

  /** It notes which attempts have {@code expired}, since each proof takes f+1 signature checks. */
  private record Request(
      Order order,
      UnaryOperator<Transfer> sign,
      Duration lifetime,
      boolean isFiled,
      Set<TransferId> expired) {}

  public Outbox(Client client, Path folder) {
    this.client = client;
    this.folder = folder.toAbsolutePath();
    this.files = new OrderFiles(this.folder, client.genesis().network());
  }

  /**
   * Submits the order, or returns the receipt that its reference already has.
   *
   * @param sign adds every signature, also those of other parties. If it throws, a party may still
   *     hold a complete copy: {@link #find} tells when the payment is certain to have failed.
   * @throws NoReceiptException as {@link Client#submit}, or if the reference names other contents
   * @throws ForbiddenException if the client may not read a payer's wallet
   */
  public Receipt submit(Order order, UnaryOperator<Transfer> sign)
      throws NoReceiptException, IOException, InterruptedException {
    return attempt(request(order, sign, true), true).await();
  }

  /**
   * For thousands of payments a second, from a few threads with a group each.
   *
   * <p>Its orders share one file and its syncs.
   */
  public final class Group {
    private final List<Request> requests = new ArrayList<>();
    private final List<Started> started = new ArrayList<>();

    /** As {@link Outbox#submit}, but nothing happens until {@link #start}. */
    public Started add(Order order, UnaryOperator<Transfer> sign) throws NoReceiptException {
      int index = requests.size();
      requests.add(request(order, sign, true));
      return () -> {
        if (index >= started.size()) {
          throw new IllegalStateException("its group has not been started");
        }
        return started.get(index).await();
      };
    }

    /** Stores, signs and sends the new orders. A repeat is taken up when it is awaited. */
    public void start() throws IOException, InterruptedException {
      var dated = new ArrayList<Transfer>();
      var wallets = new HashMap<Transfer, List<Address>>();
      var references = new HashSet<Reference>();
      for (Request request : requests.subList(started.size(), requests.size())) {
        Transfer fresh = date(request.order, request.lifetime);
        dated.add(fresh);
        if (references.add(fresh.order().reference())) {
          wallets.put(fresh, List.copyOf(walletsOf(fresh.order())));
        }
      }
      Set<Transfer> stored = wallets.isEmpty() ? Set.of() : files.storeTogether(wallets);
      long filedNanos = System.nanoTime();
      boolean isWell = true;
      for (Transfer fresh : dated) {
        Request request = requests.get(started.size());
        try {
          started.add(
              isWell && stored.contains(fresh)
                  ? attempt(request, fresh, new Held(fresh, Optional.empty()), filedNanos, true)
                  : () -> attempt(request, true).await());
        } catch (NoReceiptException | IOException | RuntimeException failure) {
          // Or each of the rest would wait out a dead network in its turn.
          isWell = !(failure instanceof NoReceiptException.Unknown);
          started.add(
              () -> {
                throw failure;
              });
        }
      }
    }
  }

  public Group group() {
    return new Group();
  }

  /**
   * Sends a payment past this folder's orders, as a rival with an empty folder would. The
   * ledger alone decides who has the reference. So a rejection leaves it free, and a payment holds
   * it for only 35 days.
   */
  public Started startUnfiled(Order order, UnaryOperator<Transfer> sign)
      throws NoReceiptException, IOException, InterruptedException {
    return attempt(request(order, sign, false), true);
  }

  /** Call it after many payments. It spares the next process reading them from the statements. */
  public void saveDebits() throws IOException, InterruptedException {
    for (Debits each : debits.values()) {
      each.saveWitnessed();
    }
  }

  private Request request(Order order, UnaryOperator<Transfer> sign, boolean isFiled)
      throws NoReceiptException {
    // Only a network's own validators can say what has expired on it.
    if (!order.network().equals(client.genesis().network())) {
      throw new NoReceiptException.Refused(order.signedBy().id(), "wrong_network");
    }
    order.signers().forEach(client::readFor);
    return new Request(order, sign, lifetimeOf(order), isFiled, new HashSet<>());
  }

  private Started attempt(Request request, boolean mayRenew)
      throws NoReceiptException, IOException, InterruptedException {
    while (true) {
      Transfer fresh = date(request.order, request.lifetime);
      Held filed;
      try {
        filed = request.isFiled ? file(fresh, request.expired) : new Held(fresh, Optional.empty());
      } catch (NoReceiptException.Expired neverTookEffect) {
        // The proof may have taken longer than an order lives, so the next is dated after it.
        request.expired.add(neverTookEffect.id());
        continue;
      }
      return attempt(request, fresh, filed, System.nanoTime(), mayRenew);
    }
  }

  private Started attempt(
      Request request, Transfer fresh, Held filed, long filedNanos, boolean mayRenew)
      throws NoReceiptException, IOException, InterruptedException {
    Order order = request.order;
    Duration patience = request.lifetime.plus(client.resolveTimeout());
    Held held = check(order, filed, patience);
    if (held.receipt.isPresent()) {
      return held.receipt::get;
    }
    // A first reading of a long statement can use up an order's time.
    long readingMs = Duration.ofNanos(System.nanoTime() - filedNanos).toMillis();
    boolean wasDelayed = readingMs > Math.max(request.lifetime.toMillis() / 2, 1000);
    Transfer stored = held.transfer;
    // A stored order that has a replaced key, or leaves out a payer, must run out unsigned.
    boolean canSign =
        Set.copyOf(stored.order().signers()).equals(Set.copyOf(order.signers()))
            && Layout.payersOf(stored.order()).containsAll(payers(order));
    Started sent = canSign ? send(stored, request.sign) : () -> client.resolve(stored.id());
    return () -> {
      try {
        var ended = new Held(stored, Optional.of(sent.await()));
        return check(order, ended, patience).receipt.orElseThrow();
      } catch (NoReceiptException.Expired neverTookEffect) {
        boolean wasFresh = stored.id().equals(fresh.id());
        if (wasFresh && !(wasDelayed && mayRenew)) {
          throw neverTookEffect;
        }
        request.expired.add(stored.id());
        return attempt(request, mayRenew && !wasFresh).await();
      }
    };
  }

  /** One deadline in each second claims. A short-lived order may have to wait for the next. */
  private Transfer date(Order order, Duration lifetime) throws InterruptedException {
    Instant latest = client.now().plus(lifetime);
    List<Address> named = client.hasNamedPayers() ? payers(order) : List.of();
    Transfer fresh = Layout.claiming(order.withDeadline(latest), named);
    Duration lost = Duration.between(fresh.order().deadline(), latest);
    if (lost.compareTo(lifetime.dividedBy(4)) <= 0) {
      return fresh;
    }
    Thread.sleep(1000 - lost.toMillis());
    return Layout.claiming(order.withDeadline(latest.plusSeconds(1)), named);
  }

  private List<Address> payers(Order order) {
    List<Address> debited = Layout.debitedBy(order);
    List<Address> own = debited.stream().filter(client::actsFor).toList();
    return own.isEmpty() ? debited : own;
  }

  /**
   * The order that holds the reference in this folder. All writers go through the wallets in the same
   * order. So an order that is found under one is under the earlier ones too, and can be taken up.
   */
  private Held file(Transfer fresh, Set<TransferId> expired)
      throws NoReceiptException.Expired, IOException, InterruptedException {
    var held = new Held(fresh, Optional.empty());
    var copies = new HashMap<TransferId, Path>();
    for (Address wallet : walletsOf(fresh.order())) {
      if (held.receipt.isEmpty() && held.isSame(fresh.order())) {
        held = fileUnder(wallet, held.transfer, copies, expired);
      }
    }
    return held;
  }

  /** Puts in the place of what this folder holds any transfer that has paid the reference. */
  private Held check(Order wanted, Held filed, Duration patience)
      throws NoReceiptException, IOException, InterruptedException {
    Held held;
    try {
      boolean isApplied = filed.receipt.filter(Receipt::isApplied).isPresent();
      held = isApplied ? filed : findPaid(wanted, filed, patience).orElse(filed);
    } catch (UnavailableException error) {
      String why = "cannot learn whether its reference has been paid: " + error.getMessage();
      throw new NoReceiptException.Unknown(filed.transfer.id(), why);
    }
    if (!held.isSame(wanted)) {
      throw new NoReceiptException.ReferenceInUse(held.transfer.id());
    }
    return held;
  }

  private Optional<Held> findPaid(Order wanted, Held filed, Duration patience)
      throws IOException, InterruptedException {
    List<Address> wallets = payers(wanted);
    if (wanted.action() instanceof Action.Ending ending) {
      // A hold owns its reference. Every desk would give that one, and get the first desk's receipt.
      Held hold = fetch(ending.hold().bytes());
      if (hold.transfer.order().reference().equals(wanted.reference())) {
        return Optional.of(hold);
      }
      Address signer = wanted.signers().get(0).wallet();
      wallets = client.actsFor(signer) ? List.of(signer) : List.of();
    }
    for (Address wallet : wallets) {
      Debits known = debitsOf(wallet);
      // "Rejected" tells the caller to pay anew, so it must hold for every folder.
      Optional<Bytes> id =
          filed.receipt.isPresent()
              ? known.findNow(wanted.reference(), patience)
              : known.findFor(wanted.reference(), filed.transfer.order().deadline(), patience);
      if (id.isPresent()) {
        // The ledger ends a hold once, and a second desk must hear that it came too late.
        return Optional.of(fetch(id.get())).filter(paid -> !paid.endsSameHold(wanted));
      }
    }
    return Optional.empty();
  }

  private Debits debitsOf(Address wallet) {
    return debits.computeIfAbsent(wallet, it -> new Debits(client, folder, it));
  }

  private Held fetch(Bytes paid) throws InterruptedException {
    try {
      LogRecord record = client.lookup(new TransferId(paid)).orElse(null);
      if (record == null) {
        throw new UnavailableException("no validator shows the transfer " + paid);
      }
      return new Held(record.transfer(), Optional.of(record.receipt()));
    } catch (NoReceiptException.Expired impossible) {
      throw new AssertionError("a bare id is never called expired", impossible);
    }
  }

  /**
   * No more than the network allows. The order may have been dated by a later time than this client
   * knows (K7), and a stored deadline holds the reference until it has passed.
   */
  private Duration lifetimeOf(Order order) {
    Duration left = Duration.between(client.now(), order.deadline());
    Duration longest = client.maxDeadlineAhead();
    return left.compareTo(longest) < 0 ? left : longest;
  }

  /**
   * The transfer by which the wallet has paid a reference, through any folder, or else this folder's
   * latest order under it. {@link Client#resolve} its id. This reads the wallet's statements.
   *
   * @param wallet any that the order debits, or its first signer
   */
  public Optional<Transfer> find(Address wallet, Reference reference) throws IOException {
    try {
      Optional<Bytes> paid = debitsOf(wallet).findNow(reference, Duration.ZERO);
      if (paid.isPresent()) {
        return Optional.of(fetch(paid.get()).transfer);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    Path path = files.path(wallet, reference, files.latestAttempt(wallet, reference));
    return OrderFiles.exists(path)
        ? Optional.of(OrderFiles.read(path, reference))
        : Optional.empty();
  }

  /** Those for which the order uses up its reference: the debited ones, and the first signer. */
  private static Set<Address> walletsOf(Order order) {
    var wallets = new TreeSet<>(Comparator.comparing(Address::toString));
    wallets.add(order.signers().get(0).wallet());
    wallets.addAll(Layout.debitedBy(order));
    return wallets;
  }

  /** Throws if it proves an attempt expired that is not yet among the {@code expired}. */
  private Held fileUnder(
      Address wallet, Transfer wanted, Map<TransferId, Path> copies, Set<TransferId> expired)
      throws NoReceiptException.Expired, IOException, InterruptedException {
    Reference reference = wanted.order().reference();
    for (int attempt = files.latestAttempt(wallet, reference); ; attempt++) {
      Path path = files.path(wallet, reference, attempt);
      // A repeat within a second makes the very same order, which may have its outcome.
      boolean isRepeat = OrderFiles.exists(path);
      Transfer stored = files.storeIfAbsent(path, wanted, copies);
      if (expired.contains(stored.id()) && !stored.id().equals(wanted.id())) {
        continue;
      }
      try {
        boolean isOurs = stored.id().equals(wanted.id()) && !isRepeat;
        Optional<LogRecord> settled = isOurs ? Optional.empty() : client.lookup(stored.id());
        return new Held(stored, settled.map(LogRecord::receipt));
      } catch (UnavailableException tooFewAnswers) {
        return new Held(stored, Optional.empty());
      } catch (NoReceiptException.Expired neverTookEffect) {
        if (!expired.contains(stored.id())) {
          throw neverTookEffect;
        }
      }
    }
  }

  private Started send(Transfer stored, UnaryOperator<Transfer> sign) throws InterruptedException {
    Transfer signed = sign.apply(stored);
    if (!signed.id().equals(stored.id())) {
      throw new IllegalArgumentException("a signer returned another order than it was given");
    }
    CompletableFuture<Receipt> ending = client.submitAsync(signed);
    payers(signed.order()).forEach(wallet -> debitsOf(wallet).witness(signed, ending));
    return () -> Client.await(ending);
  }
}
