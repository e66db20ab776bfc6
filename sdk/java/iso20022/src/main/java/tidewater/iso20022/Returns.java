package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import tidewater.Action;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Currency;
import tidewater.Leg;
import tidewater.LogRecord;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Receipt;
import tidewater.Reference;
import tidewater.TidewaterException;
import tidewater.Transfer;
import tidewater.TransferId;

/**
 * Pays the returns of one message, and never more for a payment than it brought.
 *
 * <p>The returns of a payment are numbered, and each number is a reference, which the ledger lets the
 * bank pay once. A return takes a number only when it has seen the receipts of all the lower ones,
 * and fits into what they have left. So the cap needs nothing on this disk, and holds among any
 * number of gateways.
 */
final class Returns {
  private final Bank bank;
  private final Client client;
  /** By reference, the payments to this bank that the message names. */
  private final Map<Reference, List<Order>> credits = new HashMap<>();
  /** By reference, their returns that are known to be applied. */
  private final Map<Reference, Paid> returned = new ConcurrentHashMap<>();

  private record Paid(Order order, TransferId id) {}

  private Returns(Bank bank) {
    this.bank = bank;
    this.client = bank.client();
  }

  static List<Status> settle(Bank bank, Batch batch, List<Return> all) throws InterruptedException {
    var returns = new Returns(bank);
    try {
      var groups = all.stream().collect(Collectors.groupingBy(it -> it.amount().currency()));
      for (Currency currency : bank.client().currencies()) {
        if (groups.containsKey(currency.code())) {
          returns.read(currency.code(), groups.get(currency.code()));
        }
      }
    } catch (TidewaterException error) {
      return Collections.nCopies(all.size(), Status.pending(error.getMessage()));
    }
    return batch.settle(bank.outbox(), all, Return::original, (it, group) -> returns.start(it));
  }

  /** A statement that shows a payment also shows all its returns so far, however old they are. */
  private void read(String currency, List<Return> group) throws InterruptedException {
    Set<Reference> originals = group.stream().map(Return::original).collect(Collectors.toSet());
    Instant since = group.stream().map(Return::since).min(Instant::compareTo).orElseThrow();
    Address own = bank.payer().address();
    Predicate<LogRecord> isWanted =
        record -> {
          Order order = record.transfer().order();
          var original = Return.Note.of(order).map(Return.Note::original).orElse(order.reference());
          return order.action() instanceof Action.Pay && originals.contains(original);
        };
    for (LogRecord record : client.search(own, currency, since, isWanted)) {
      Order order = record.transfer().order();
      if (first(order).from().equals(own)) {
        returned.put(order.reference(), new Paid(order, record.transfer().id()));
      } else if (last(order).to().equals(own) && last(order).amount().currency().equals(currency)) {
        credits.computeIfAbsent(order.reference(), it -> new ArrayList<>()).add(order);
      }
    }
  }

  private Settlement start(Return it) throws NoReceiptException, IOException, InterruptedException {
    try {
      return start(it, originalOf(it));
    } catch (IllegalArgumentException error) {
      // The money is still owed, and other settings may pay it. So this is not final.
      return Settlement.ended(Status.pending(error.getMessage()));
    }
  }

  private Settlement start(Return it, Order original)
      throws NoReceiptException, IOException, InterruptedException {
    Currency currency = client.currency(it.amount().currency());
    Amount amount = currency.amount(it.amount().value());
    BigInteger left = last(original).amount().minorUnits();
    Optional<Bytes> idHash = Optional.of(it.note().idHash());
    int number = 0;
    for (; returned.containsKey(reference(original, number)); number++) {
      Paid earlier = returned.get(reference(original, number));
      Amount paid = first(earlier.order()).amount();
      if (Return.Note.of(earlier.order()).map(Return.Note::idHash).equals(idHash)) {
        return Settlement.ended(
            paid.equals(amount)
                ? Status.settled(earlier.id())
                : Status.rejected("AM05", "this RtrId has returned another amount of the payment"));
      }
      left = left.subtract(paid.minorUnits());
    }
    Reference next = reference(original, number);
    if (amount.minorUnits().compareTo(left) <= 0) {
      return pay(it, original, next);
    }
    String rest = currency.decimal(left).toPlainString() + " " + currency.code();
    return Settlement.ended(Status.rejected("AM09", "only " + rest + " is left to return"));
  }

  private Settlement pay(Return it, Order original, Reference reference)
      throws NoReceiptException, IOException, InterruptedException {
    String wanted = first(original).amount().currency();
    var conditions = Conditions.of(it.transaction(), "RtrdInstdAmt", it.amount(), wanted);
    Instant now = Instant.now();
    check(!now.isBefore(conditions.earliest()), "it is not due until " + conditions.earliest());
    check(now.isBefore(conditions.latest()), "its time to settle has passed");
    check(it.payees().stream().allMatch(bank::mayBe), "it is another bank's return");
    List<Leg> legs = bank.payer().legs(first(original).from(), it.amount(), wanted, conditions);
    Order order = bank.payer().order(legs, reference, it.note().memo(), conditions.latest());
    UnaryOperator<Transfer> sign = unsigned -> bank.payer().sign(unsigned, conditions.latest());
    Settlement payment =
        Settlement.of(
            () -> {
              Outbox.Started started = bank.outbox().startUnfiled(order, sign);
              return () -> ended(order, started.await());
            });
    return () -> {
      try {
        return payment.await();
      } catch (NoReceiptException.ReferenceInUse taken) {
        LogRecord winner = client.lookup(taken.id()).orElseThrow(() -> taken);
        ended(winner.transfer().order(), winner.receipt());
        return start(it).await();
      }
    };
  }

  private Status ended(Order order, Receipt receipt) {
    if (!receipt.isApplied()) {
      return Status.pending("the ledger says " + receipt.outcome() + "; mend that, and give it again");
    }
    returned.put(order.reference(), new Paid(order, receipt.id()));
    return Status.settled(receipt.id());
  }

  /** Anybody can pay under any reference, so only the banks in the settings count. */
  private Order originalOf(Return it) throws InterruptedException {
    var found = new ArrayList<Order>();
    for (Order order : credits.getOrDefault(it.original(), List.of())) {
      if (bank.banks().containsValue(first(order).from()) && matches(it, order)) {
        found.add(order);
      }
    }
    String searched = it.amount().currency() + " since " + it.since().truncatedTo(ChronoUnit.SECONDS);
    check(!found.isEmpty(), "no bank in the settings has paid this in " + searched);
    check(found.size() == 1, "several payments match; name the bank in OrgnlTxRef/DbtrAgt");
    return found.get(0);
  }

  private boolean matches(Return it, Order order) throws InterruptedException {
    Optional<Address> payer = Optional.of(first(order).from());
    Money received = Money.of(client, last(order).amount());
    return received.currency().equals(it.amount().currency())
        && List.of(received, Money.of(client, first(order).amount())).containsAll(it.originalAmounts())
        && it.payers().stream().allMatch(agent -> agent.wallet(bank.banks()::get).equals(payer));
  }

  private static Reference reference(Order original, int number) {
    String currency = last(original).amount().currency();
    String payment = first(original).from() + " " + original.reference() + " " + currency;
    return Reference.of("return " + number + " of " + payment);
  }

  private static Leg first(Order order) {
    return order.action().legs().get(0);
  }

  private static Leg last(Order order) {
    List<Leg> legs = order.action().legs();
    return legs.get(legs.size() - 1);
  }
}
