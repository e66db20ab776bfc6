package tidewater.iso20022;

import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import tidewater.Action;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Leg;
import tidewater.Order;
import tidewater.Reference;
import tidewater.Transfer;
import tidewater.Wallet;

/**
 * Makes and signs the bank's orders. In an exchange it pays the provider in one currency, and the
 * provider pays the other bank in another, in one payment: both legs apply, or neither does.
 */
final class Payer {
  private final Client client;
  private final Wallet wallet;
  private final List<Wallet> claimants;
  private final Optional<Firms> firms;
  private final PrintStream log;
  /** Who signs for each route. To ask takes several round trips, so one answer serves a message. */
  private final Map<List<Leg>, Future<Order>> drafts = new ConcurrentHashMap<>();

  Payer(Client client, Wallet wallet, Optional<Wallet> groupWallet, Optional<Firms> firms, PrintStream log) {
    this.client = client;
    this.wallet = wallet;
    this.claimants = groupWallet.filter(it -> !it.address().equals(address())).map(it -> List.of(wallet, it)).orElse(List.of(wallet));
    this.firms = firms;
    this.log = log;
    client.payAs(address());
  }

  Address address() {
    return wallet.address();
  }

  /** The wallets in whose books a transaction uses up its keys. The bank's own is the first. */
  List<Wallet> claimants() {
    return claimants;
  }

  /** Throws IllegalArgumentException if it cannot be paid on these terms. */
  List<Leg> legs(Address payee, Money paid, String wanted, Conditions conditions)
      throws InterruptedException {
    Amount amount = client.currency(paid.currency()).amount(paid.value());
    boolean isExchange = !paid.currency().equals(wanted);
    Part.check(!isExchange || firms.isPresent(), "no provider exchanges these currencies");
    Firms.Quote quote = isExchange ? firms.get().quoteFor(amount, wanted) : null;
    Amount bought = isExchange ? quote.amount() : amount;
    Part.check(bought.minorUnits().signum() > 0, "the amount is too small");
    conditions.checkExchange(paid.value(), client.currency(wanted).decimal(bought.minorUnits()));
    if (!isExchange) {
      return List.of(new Leg(address(), payee, amount));
    }
    firms.get().checkPrice(paid, Money.of(client, bought), conditions.bindsThePrice());
    Address middle = quote.provider();
    return List.of(new Leg(address(), middle, amount), new Leg(middle, payee, bought));
  }

  /** Whether this payee is shown each payment with its details, and may refuse it. */
  boolean asks(Address payee) {
    return firms.filter(it -> it.asks(payee)).isPresent();
  }

  /** It lasts for as long as a quote, and not beyond {@code latest}. */
  Order order(List<Leg> legs, Reference reference, Bytes memo, Instant latest)
      throws InterruptedException {
    Order draft = draft(legs);
    Duration usual = firms.flatMap(Firms::orderLife).orElse(client.maxDeadlineAhead().dividedBy(2));
    Instant deadline = Collections.min(List.of(client.deadlineIn(usual), latest));
    return new Order(draft.network(), reference, deadline, memo, draft.signers(), new Action.Pay(legs));
  }

  /** Adds the group wallet, which signs only to claim. */
  Order withClaimants(Order order) {
    var signers = new LinkedHashSet<>(order.signers());
    claimants.forEach(it -> signers.add(it.party()));
    return new Order(order.network(), order.reference(), order.deadline(), order.memo(), List.copyOf(signers), order.action());
  }

  Order note(Reference reference, Bytes memo) {
    return withClaimants(client.note(wallet, reference).withMemo(memo));
  }

  /** Throws CancellationException if the order could take effect after {@code latest}. */
  Transfer sign(Transfer unsigned, Optional<Details> details, Instant latest) {
    // The outbox dates an order anew when an earlier one has gone stale.
    if (unsigned.order().deadline().isAfter(latest)) {
      throw new CancellationException("its time is running out");
    }
    UnaryOperator<Transfer> own =
        it -> {
          Transfer signed = signAlone(it);
          log.println(it.order().reference() + " signed by the bank");
          return signed;
        };
    boolean isExchange = unsigned.order().action().legs().size() > 1;
    if (!isExchange && !asks(Credits.last(unsigned.order()).to())) {
      return own.apply(unsigned);
    }
    Transfer complete = firms.orElseThrow().sign(unsigned, details, own);
    log.println(unsigned.order().reference() + " signed by the " + (isExchange ? "provider" : "payee"));
    return complete;
  }

  Transfer signAlone(Transfer unsigned) {
    Transfer signed = unsigned;
    for (Wallet each : claimants) {
      signed = signed.order().signers().contains(each.party()) ? signed.signedBy(each.signer()) : signed;
    }
    return signed;
  }

  private Order draft(List<Leg> legs) throws InterruptedException {
    var route = legs.stream().map(Payer::withoutAmount).toList();
    var own = new FutureTask<>(() -> withOwnKeys(client.draft(legs)));
    Future<Order> shared = drafts.computeIfAbsent(route, it -> own);
    if (shared == own) {
      own.run();
    }
    return Batch.resultOf(shared);
  }

  /**
   * A draft lists the first keys of a policy, and a payee that requires consent. The gateway has one key
   * of each debited wallet, or else asks the firm for those that its directory lists. Whether those are
   * enough is for the ledger to say.
   */
  private Order withOwnKeys(Order draft) throws InterruptedException {
    var signers = new LinkedHashSet<Order.Party>();
    for (Leg leg : draft.action().legs()) {
      Address from = leg.from();
      for (Order.Party own : from.equals(address()) ? List.of(wallet.party()) : firms.orElseThrow().signersOf(from)) {
        if (!asks(from)
            && !draft.signers().contains(own)
            && client.settings(from, leg.amount().currency()).policy().stream().noneMatch(it -> it.keys().contains(own.key()))) {
          throw new CancellationException("check the settings' keys and pass: no present key of " + from);
        }
        signers.add(own);
      }
    }
    Address payee = Credits.last(draft).to();
    signers.addAll(asks(payee) ? firms.orElseThrow().signersOf(payee) : List.of());
    return new Order(
        draft.network(), draft.reference(), draft.deadline(), draft.memo(), List.copyOf(signers), draft.action());
  }

  private static Leg withoutAmount(Leg leg) {
    return new Leg(leg.from(), leg.to(), new Amount(leg.amount().currency(), 0));
  }
}
