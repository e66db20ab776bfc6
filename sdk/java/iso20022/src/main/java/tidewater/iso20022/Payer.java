package tidewater.iso20022;

import java.io.PrintStream;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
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
  private List<String> heldCurrencies;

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
    Instant now = Instant.now();
    Duration lifetime = now.plus(usual).isAfter(latest) ? Duration.between(now, latest) : usual;
    Instant deadline = client.now().plus(lifetime);
    return new Order(draft.network(), reference, deadline, memo, draft.signers(), new Action.Pay(legs));
  }

  /** The least payment to itself. */
  Order toItself(String currency) {
    return client.order(wallet, address(), new Amount(currency, 1));
  }

  /** Throws CancellationException if the order could take effect after {@code latest}. */
  Transfer sign(Transfer unsigned, Instant latest) {
    // The outbox dates an order anew when an earlier one has expired.
    Duration lifetime = Duration.between(client.now(), unsigned.order().deadline());
    if (Instant.now().plus(lifetime).isAfter(latest)) {
      throw new CancellationException("its time is running out");
    }
    Transfer ours = unsigned.signedBy(wallet.signer());
    log.println(unsigned.order().reference() + " signed by the bank");
    if (unsigned.order().action().legs().size() == 1) {
      return ours;
    }
    Transfer complete = Transfer.parse(provider.orElseThrow().cosign(ours.toString()));
    log.println(unsigned.order().reference() + " signed by the provider");
    return complete;
  }

  /** Those that it could spend when first asked, the largest sum first. There is at least one. */
  synchronized List<String> heldCurrencies() throws InterruptedException {
    if (heldCurrencies == null) {
      var spendable = new HashMap<String, BigInteger>();
      for (Currency it : client.currencies()) {
        spendable.put(it.code(), client.balance(address(), it.code()).minorUnits().subtract(it.reserve()));
      }
      long count = spendable.values().stream().filter(it -> it.signum() > 0).count();
      Comparator<String> bySum = Comparator.comparing(spendable::get);
      heldCurrencies = spendable.keySet().stream().sorted(bySum.reversed()).limit(Math.max(count, 1)).toList();
    }
    return heldCurrencies;
  }

  private Order draft(List<Leg> legs) throws InterruptedException {
    var route = legs.stream().map(Payer::withoutAmount).toList();
    var own = new FutureTask<>(() -> client.draft(legs));
    Future<Order> shared = drafts.computeIfAbsent(route, it -> own);
    if (shared == own) {
      own.run();
    }
    return Batch.resultOf(shared);
  }

  private static Leg withoutAmount(Leg leg) {
    return new Leg(leg.from(), leg.to(), new Amount(leg.amount().currency(), 0));
  }
}
