package tidewater;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;
import tidewater.Order.Party;

/**
 * A connection to a whole network. Threads may share one. It follows the handovers by itself.
 *
 * <p>The orders that it makes have a random reference, no memo, and a deadline half as far ahead as
 * is allowed. Change any of them before signing. A read that too few validators answer throws
 * {@link UnavailableException}.
 */
public final class Client implements AutoCloseable {
  private final ExecutorService threads = Executors.newCachedThreadPool(Client::daemon);
  private final Map<Party, Wallet> payers = new ConcurrentHashMap<>();
  private final Epochs epochs;
  final InstantSource clock;
  final Roster roster;
  final Reads reads;
  final Lifetimes lifetimes = new Lifetimes();
  private final Pipeline pipeline;

  /** With every member, in a random order that spreads clients out. */
  public Client(Genesis genesis) {
    this(new Epochs(genesis), Options.DEFAULT);
  }

  /** Use {@link Epochs#open} to keep the handovers elsewhere, or to start from a recent one. */
  public Client(Epochs epochs, Options options) {
    this(epochs, options, InstantSource.system());
  }

  Client(Epochs epochs, Options options, InstantSource clock) {
    epochs.checkCanSave();
    this.epochs = epochs;
    this.clock = clock;
    this.roster = new Roster(epochs, options, threads, new LedgerClock(clock, System::nanoTime));
    this.reads = new Reads(roster, options.resolveTimeout());
    this.pipeline = new Pipeline(roster, reads);
  }

  public Genesis genesis() {
    return epochs.genesis();
  }

  public Epochs epochs() {
    return epochs;
  }

  /** From now on, reads this wallet's data with its own signing key or recovery key. */
  public void readAs(Wallet wallet) {
    roster.passes.add(wallet);
    payAs(wallet.address());
  }

  /**
   * Says that this wallet is yours, so that an outbox's references belong to it. {@link #readAs}
   * says so too. A pass does not, since it may be a provider's.
   */
  public void payAs(Address wallet) {
    roster.passes.own.add(wallet);
  }

  /** From now on, shows what {@code tidewater pass} printed with every read that it covers. */
  public void showPass(String text) {
    roster.passes.add(text);
  }

  /** A currency of the newest epoch. Throws IllegalArgumentException if it has no such currency. */
  public Currency currency(String code) throws InterruptedException {
    return reads.currency(code);
  }

  /** Those of the newest epoch. */
  public List<Currency> currencies() throws InterruptedException {
    roster.refresher.stayCurrent();
    return List.copyOf(epochs.newest().currencies().values());
  }

  /**
   * How far ahead a deadline may lie. All parties of a payment must sign within this time. An
   * amendment can lower it, so a client that is new or has been idle asks the validators first.
   */
  public Duration maxDeadlineAhead() {
    try {
      roster.refresher.stayCurrent();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    return epochs.newest().maxDeadlineAhead();
  }

  /**
   * The time from which to count a deadline. It is this machine's, unless f+1 validators sign that
   * the ledger's time is ahead of that.
   */
  public Instant now() {
    try {
      return reads.now();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return roster.clock.estimate();
    }
  }

  /** A payment of one leg, which only the sender signs. */
  public Order order(Wallet from, Address to, Amount amount) {
    payers.put(from.party(), from);
    var pay = new Action.Pay(List.of(new Leg(from.address(), to, amount)));
    return order(List.of(from.party()), pay);
  }

  /**
   * A payment whose legs all apply, or none. It asks the validators who must sign: each debited
   * wallet and each credited one that requires consent, with the keys that they have now. A wallet
   * that this client has no pass to read is taken to have changed no setting. Of a policy it lists
   * the first keys: to choose others, use {@link Order#withKeys}.
   */
  public Order draft(List<Leg> legs) throws InterruptedException {
    var pay = new Action.Pay(legs);
    return order(parties(legs, null), pay);
  }

  /** An order that places a hold. Its signers are found as in {@link #draft}. */
  public Order hold(HoldTerms terms) throws InterruptedException {
    return order(parties(terms.legs(), terms.resolver()), new Action.Hold(terms));
  }

  /**
   * An order that pays out all that {@code hold} placed. It has the hold's memo. The ledger ends a hold
   * only once, so it needs no outbox. Its random reference makes it another order than that of a second
   * desk, which must not get its receipt.
   */
  public Order settle(Wallet resolver, Transfer hold) {
    return settle(resolver, hold, HoldTerms.of(hold).whole(), Optional.empty());
  }

  /** The same for a {@link HoldTerms#part}, or for a hold with a lock. */
  public Order settle(
      Wallet resolver, Transfer hold, List<BigInteger> amounts, Optional<Bytes> secret) {
    return end(resolver, hold, new Action.Settle(HoldTerms.of(hold), hold.id(), amounts, secret));
  }

  /** The same for giving all of it back. After its expiry, any wallet may. */
  public Order release(Wallet who, Transfer hold) {
    return end(who, hold, new Action.Release(HoldTerms.of(hold), hold.id()));
  }

  /** An order that moves nothing. Through an {@link Outbox}, it uses up the reference, and leaves it unpaid. */
  public Order note(Wallet wallet, Reference reference) {
    payers.put(wallet.party(), wallet);
    return order(List.of(wallet.party()), new Action.Note()).withReference(reference);
  }

  private Order end(Wallet who, Transfer hold, Action.Ending ending) {
    payers.put(who.party(), who);
    return order(List.of(who.party()), ending).withMemo(hold.order().memo());
  }

  /** A payee that is the {@code resolver} need not consent yet. */
  private List<Party> parties(List<Leg> legs, Address resolver) throws InterruptedException {
    var keys = new LinkedHashMap<Address, List<Address>>();
    for (Leg leg : legs) {
      if (!keys.containsKey(leg.from())) {
        var known = visibleSettings(leg.from(), leg).map(Settings::enoughKeys);
        keys.put(leg.from(), known.orElse(List.of(leg.from())));
      }
    }
    for (Leg leg : legs) {
      if (!keys.containsKey(leg.to()) && !leg.to().equals(resolver)) {
        visibleSettings(leg.to(), leg)
            .filter(Settings::requiresConsent)
            .ifPresent(payee -> keys.put(leg.to(), payee.enoughKeys().subList(0, 1)));
      }
    }
    var parties = new ArrayList<Party>();
    keys.forEach((wallet, own) -> own.forEach(key -> parties.add(new Party(wallet, key))));
    return parties;
  }

  private Optional<Settings> visibleSettings(Address wallet, Leg leg) throws InterruptedException {
    try {
      return Optional.of(settings(wallet, leg.amount().currency()));
    } catch (ForbiddenException refusal) {
      if (roster.passes.hasOneFor(wallet)) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  /**
   * An order that changes a setting of a wallet. A new key must sign it as well. Of a new policy,
   * the first keys sign up to its threshold.
   *
   * @param owner the wallet, with its signing key or its recovery key
   * @param currency the account in which the wallet's first change locks a reserve
   */
  public Order change(Wallet owner, String currency, Setting setting) throws InterruptedException {
    roster.passes.add(owner);
    Settings now = settings(owner.address(), currency);
    boolean isRecovery = now.recoveryKey().equals(Optional.of(owner.signer().publicKey()));
    long sequence = isRecovery && now.policy().isEmpty() ? now.recoverySequence() : now.sequence();
    var signers = new ArrayList<>(List.of(owner.party()));
    if (setting instanceof Setting.SigningKey it) {
      signers.add(new Party(owner.address(), it.key()));
    } else if (setting instanceof Setting.RecoveryKey it) {
      signers.add(new Party(owner.address(), it.key()));
    } else if (setting instanceof Setting.Policy it) {
      Address own = owner.signer().publicKey();
      it.keys().stream()
          .filter(key -> !key.equals(own))
          .limit(Math.max(0, it.threshold() - (it.keys().contains(own) ? 1 : 0)))
          .forEach(key -> signers.add(new Party(owner.address(), key)));
    }
    return order(signers, new Action.Change(owner.address(), currency, sequence, setting));
  }

  /** An order by which a currency's issuer freezes or thaws an account. */
  public Order freeze(Wallet issuer, Address wallet, String currency, boolean frozen)
      throws InterruptedException {
    roster.passes.add(issuer);
    long sequence = reads.freezeStatus(wallet, currency).count();
    return order(List.of(issuer.party()), new Action.Freeze(wallet, currency, sequence, frozen));
  }

  /** An order by which an issuer takes money from a frozen account, where the network allows that. */
  public Order seize(Wallet issuer, Address wallet, Amount amount) throws InterruptedException {
    return order(List.of(issuer.party()), new Action.Seize(new Leg(wallet, issuer.address(), amount)));
  }

  /**
   * Returns the verified receipt, which says whether the transfer was <em>applied or rejected</em>.
   * Submitting the same transfer again, at any time and from any process, gives the same outcome.
   * To be safe across crashes, use an {@link Outbox}.
   */
  public Receipt submit(Transfer transfer) throws NoReceiptException, InterruptedException {
    return await(send(transfer, false));
  }

  static Receipt await(CompletableFuture<Receipt> ending)
      throws NoReceiptException, InterruptedException {
    try {
      return ending.get();
    } catch (ExecutionException error) {
      throw (NoReceiptException) error.getCause();
    }
  }

  /**
   * As {@link #submit}, for thousands of transfers a second. It waits while about 14,000 are under
   * way, so sign each just before you give it. The future fails with a {@link NoReceiptException}.
   */
  public CompletableFuture<Receipt> submitAsync(Transfer transfer) throws InterruptedException {
    return send(transfer, true);
  }

  CompletableFuture<Receipt> send(Transfer transfer, boolean isBulk) throws InterruptedException {
    // Our validators would sign that it has expired, although its own may have applied it.
    if (!transfer.order().network().equals(genesis().network())) {
      var refused = new NoReceiptException.Refused(transfer.id(), "wrong_network");
      return CompletableFuture.failedFuture(refused);
    }
    epochs().sentIds.note(transfer.id());
    return pipeline.submit(transfer, isBulk);
  }

  /**
   * From now on, lets a transfer wait this long for others to share its request. They then share a
   * block, and each block's certificate takes tens of milliseconds to check. It is off by default,
   * since it adds to the latency. Turn it on for bulk payments (journal/iso-gateway.md).
   */
  public void linger(Duration time) {
    pipeline.lingerMs = Math.max(time.toMillis(), 0);
  }

  /** Waits for a transfer's outcome without sending it. */
  public Receipt resolve(TransferId id) throws NoReceiptException, InterruptedException {
    return reads.resolve(id, Instant.now());
  }

  /** Asks once. The result is empty if nothing is certain yet. */
  public Optional<LogRecord> lookup(TransferId id)
      throws NoReceiptException.Expired, InterruptedException {
    return reads.lookup(id);
  }

  /** Signed by f+1 validators, and no older than any receipt that anybody holds. */
  public Balance balance(Address wallet, String currency) throws InterruptedException {
    return reads.balance(wallet, currency);
  }

  /** Signed by f+1 validators, and no older than any receipt that anybody holds. */
  public Settings settings(Address wallet, String currency) throws InterruptedException {
    return reads.settings(wallet, currency);
  }

  /** As in the {@link #settings}, but the currency's issuer may ask too. */
  public boolean isFrozen(Address wallet, String currency) throws InterruptedException {
    return reads.freezeStatus(wallet, currency).minorUnits().signum() != 0;
  }

  /** The minor units that the account had in open holds, beside a balance that was just read. */
  public BigInteger held(Balance balance) throws InterruptedException {
    return reads.settingsAt(balance.wallet(), balance.currency(), balance.height()).held();
  }

  /** All that is in circulation. Who may read the issuer's wallet may ask. */
  public Balance supply(String currency) throws InterruptedException {
    return reads.supply(currency);
  }

  /** Signed by f+1 validators, and no older than any receipt that anybody holds. */
  public HoldStatus holdStatus(Transfer hold) throws InterruptedException {
    return reads.holdStatus(hold.id(), HoldTerms.of(hold).legs().get(0).amount().currency());
  }

  /**
   * The settlement or release of a hold, if it is on the statement of this party. A payer's
   * statement shows either. A payee's shows only a settlement that paid it.
   */
  public Optional<LogRecord> holdEnding(LogRecord hold, Address wallet) throws InterruptedException {
    List<String> currencies =
        HoldTerms.of(hold.transfer()).legs().stream()
            .filter(leg -> leg.from().equals(wallet) || leg.to().equals(wallet))
            .map(leg -> leg.amount().currency())
            .distinct()
            .toList();
    if (currencies.isEmpty()) {
      throw new IllegalArgumentException(wallet + " is no payer or payee of the hold");
    }
    Function<LogRecord, Optional<LogRecord>> ending =
        record ->
            record.transfer().order().action() instanceof Action.Ending it
                    && it.hold().equals(hold.transfer().id())
                ? Optional.of(record)
                : Optional.empty();
    for (String currency : currencies) {
      var history = new History<>(roster, reads, balance(wallet, currency), ending);
      for (LogRecord found : history.since(hold.receipt().time())) {
        return Optional.of(found);
      }
    }
    return Optional.empty();
  }

  /**
   * Gives each applied settlement or release its hold, and so its payers' reference. Statements and
   * followers do this by themselves.
   */
  public List<LogRecord> withHolds(List<LogRecord> records) throws InterruptedException {
    return Endings.withHolds(reads, records, receipt -> true);
  }

  /**
   * The period begins at {@code since}, and ends just before {@code until}, or now if that is
   * {@link Instant#MAX}. Any other end that has not come throws IllegalArgumentException.
   */
  public Statement statement(Address wallet, String currency, Instant since, Instant until)
      throws InterruptedException {
    reads.awaitBlockAfter(until.equals(Instant.MAX) ? since : until, clock);
    var period = History.evidence(history(balance(wallet, currency)), since, until, clock);
    return Statement.of(currency(currency), period, since, until);
  }

  /** The balance just before that moment, apart from any holds, proven as a statement is. */
  public BigDecimal balanceAt(Address wallet, String currency, Instant at)
      throws InterruptedException {
    return statement(wallet, currency, at, at).closing();
  }

  /** A file's text for {@code tidewater verify}. For a balance at a moment, begin and end there. */
  public String proveStatement(Address wallet, String currency, Instant since, Instant until)
      throws InterruptedException {
    reads.awaitBlockAfter(until.equals(Instant.MAX) ? since : until, clock);
    return Prover.write(roster, reads, clock, it -> it.statement(wallet, currency, since, until));
  }

  /** The same for a balance and what is on hold. It lists every movement since {@code at}. */
  public String proveBalance(Address wallet, String currency, Optional<Instant> at)
      throws InterruptedException {
    reads.awaitBlockAfter(at.orElse(Instant.EPOCH), clock);
    return Prover.write(roster, reads, clock, it -> it.balance(wallet, currency, at));
  }

  /** The same for what is in circulation, or was just before {@code at}. */
  public String proveSupply(String currency, Optional<Instant> at) throws InterruptedException {
    reads.awaitBlockAfter(at.orElse(Instant.EPOCH), clock);
    return Prover.write(roster, reads, clock, it -> it.supply(currency, at));
  }

  /**
   * The account's applied transfers from {@code since} on, oldest first, proven complete. It keeps
   * only those that are {@code wanted}, so it can search a statement that would not fit in memory.
   */
  public List<LogRecord> search(
      Address wallet, String currency, Instant since, Predicate<LogRecord> wanted)
      throws InterruptedException {
    Function<LogRecord, Optional<LogRecord>> keep = it -> Optional.of(it).filter(wanted);
    return new History<>(roster, reads, balance(wallet, currency), keep).since(since);
  }

  /** Follows one account from a checkpoint on. */
  public Follower follow(Address wallet, String currency, Follower.Checkpoint from) {
    return new Follower(this, wallet, currency, from);
  }

  /** Whatever is still under way ends as {@link NoReceiptException.Unknown}. */
  @Override
  public void close() {
    threads.shutdownNow();
  }

  History<LogRecord> history(Balance closing) {
    return new History<>(roster, reads, closing, Optional::of);
  }

  /** Reads the party's wallet with its key, if an order was made with that. */
  void readFor(Party party) {
    Optional.ofNullable(payers.get(party)).ifPresent(roster.passes::add);
  }

  boolean actsFor(Address wallet) {
    return roster.passes.own.contains(wallet);
  }

  /** Only signed answers show that an epoch without books is the present one. */
  boolean hasBooks() throws InterruptedException {
    if (!epochs.newest().hasBooks) {
      reads.blockTime();
    }
    return epochs.newest().hasBooks;
  }

  Duration resolveTimeout() {
    return reads.resolveTimeout;
  }

  /** A deadline that is no cut-off. Like the default, an outbox moves it by the time that it has to wait. */
  public Instant deadlineIn(Duration life) {
    return lifetimes.noteDefault(now().plus(life).truncatedTo(ChronoUnit.MICROS), life);
  }

  /**
   * The deadline of an order that must take no effect after {@code cutOff} by this machine's clock.
   * While the ledger's time is ahead, that runs at half speed.
   */
  public Instant deadlineAt(Instant cutOff) {
    roster.clock.hint(Instant.EPOCH);
    now();
    return roster.clock.deadlineAt(cutOff).truncatedTo(ChronoUnit.MICROS);
  }

  private Order order(List<Party> signers, Action action) {
    Duration life = maxDeadlineAhead().dividedBy(2);
    Instant deadline = OldClaims.notClaiming(now().plus(life));
    roster.epochs.checkSaved();
    Bytes network = genesis().network();
    return new Order(network, Reference.random(), lifetimes.noteDefault(deadline, life), Bytes.EMPTY, signers, action);
  }

  static Thread daemon(Runnable task) {
    var thread = new Thread(task, "tidewater");
    thread.setDaemon(true);
    return thread;
  }
}
