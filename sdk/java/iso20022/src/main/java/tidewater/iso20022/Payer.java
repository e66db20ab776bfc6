package tidewater.iso20022;

import java.io.PrintStream;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import tidewater.Action;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Currency;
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
  private final Optional<Provider> provider;
  private final PrintStream log;
  /** Who signs for each route. To ask takes several round trips, so one answer serves a message. */
  private final Map<List<Leg>, Future<Order>> drafts = new ConcurrentHashMap<>();
  private List<String> spendableCurrencies;

  Payer(Client client, Wallet wallet, Optional<Provider> provider, PrintStream log) {
    this.client = client;
    this.wallet = wallet;
    this.provider = provider;
    this.log = log;
  }

  Address address() {
    return wallet.address();
  }

  /** Throws IllegalArgumentException if it cannot be paid on these terms. */
  List<Leg> legs(Address payee, Money paid, String wanted, Conditions conditions)
      throws InterruptedException {
    Amount amount = client.currency(paid.currency()).amount(paid.value());
    boolean isExchange = !paid.currency().equals(wanted);
    Part.check(!isExchange || provider.isPresent(), "no provider exchanges these currencies");
    Amount bought = isExchange ? provider.get().quote(amount, wanted) : amount;
    Part.check(bought.minorUnits().signum() > 0, "the amount is too small");
    conditions.checkExchange(paid.value(), client.currency(wanted).decimal(bought.minorUnits()));
    if (!isExchange) {
      return List.of(new Leg(address(), payee, amount));
    }
    Address middle = provider.get().address();
    return List.of(new Leg(address(), middle, amount), new Leg(middle, payee, bought));
  }

  /** It lasts for as long as a quote, and not beyond {@code latest}. */
  Order order(List<Leg> legs, Reference reference, Bytes memo, Instant latest)
      throws InterruptedException {
    Order draft = draft(legs);
    Duration usual = provider.map(Provider::quoteLife).orElse(client.maxDeadlineAhead().dividedBy(2));
    Instant deadline = Collections.min(List.of(client.deadlineIn(usual), latest));
    return new Order(draft.network(), reference, deadline, memo, draft.signers(), new Action.Pay(legs));
  }

  /** The least payment to itself. */
  Order toItself(String currency, Reference reference, Bytes memo) throws InterruptedException {
    var legs = List.of(new Leg(address(), address(), new Amount(currency, 1)));
    Order order = order(legs, reference, memo, Instant.MAX);
    return order.withDeadline(client.deadlineIn(client.maxDeadlineAhead().dividedBy(2)));
  }

  /** Throws CancellationException if the order could take effect after {@code latest}. */
  Transfer sign(Transfer unsigned, Instant latest) {
    // The outbox dates an order anew when an earlier one has expired.
    if (unsigned.order().deadline().isAfter(latest)) {
      throw new CancellationException("its time is running out");
    }
    Transfer ours = signAlone(unsigned);
    log.println(unsigned.order().reference() + " signed by the bank");
    if (unsigned.order().action().legs().size() == 1) {
      return ours;
    }
    Transfer complete = Transfer.parse(provider.orElseThrow().cosign(ours.toString()));
    log.println(unsigned.order().reference() + " signed by the provider");
    return complete;
  }

  Transfer signAlone(Transfer unsigned) {
    return unsigned.signedBy(wallet.signer());
  }

  /** Those that it could spend when first asked, the largest sum first. There is at least one. */
  synchronized List<String> spendableCurrencies() throws InterruptedException {
    if (spendableCurrencies == null) {
      var spendable = new HashMap<String, BigInteger>();
      for (Currency it : client.currencies()) {
        BigInteger held = client.balance(address(), it.code()).minorUnits().subtract(it.reserve());
        // An issuer's balance reads as zero.
        spendable.put(it.code(), it.issuer().equals(address()) ? BigInteger.ONE : held);
      }
      long count = spendable.values().stream().filter(it -> it.signum() > 0).count();
      Comparator<String> bySum = Comparator.comparing(spendable::get);
      spendableCurrencies = spendable.keySet().stream().sorted(bySum.reversed()).limit(Math.max(count, 1)).toList();
    }
    return spendableCurrencies;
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
   * of each debited wallet, and no other. Whether those are enough is for the ledger to say.
   */
  private Order withOwnKeys(Order draft) throws InterruptedException {
    var signers = new LinkedHashSet<Order.Party>();
    for (Leg leg : draft.action().legs()) {
      Order.Party own = (leg.from().equals(address()) ? wallet : provider.orElseThrow().wallet()).party();
      if (!draft.signers().contains(own)
          && client.settings(own.wallet(), leg.amount().currency()).policy().stream()
              .noneMatch(it -> it.keys().contains(own.key()))) {
        throw new CancellationException("check the settings' keys and pass: no present key of " + own.wallet());
      }
      signers.add(own);
    }
    return new Order(
        draft.network(), draft.reference(), draft.deadline(), draft.memo(), List.copyOf(signers), draft.action());
  }

  private static Leg withoutAmount(Leg leg) {
    return new Leg(leg.from(), leg.to(), new Amount(leg.amount().currency(), 0));
  }
}
