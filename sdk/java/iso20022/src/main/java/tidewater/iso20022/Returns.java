package tidewater.iso20022;

import static tidewater.iso20022.Credits.first;
import static tidewater.iso20022.Credits.last;
import static tidewater.iso20022.Part.check;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidewater.Action;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Book;
import tidewater.Bytes;
import tidewater.Client;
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
 * number of gateways. The connector's refunds claim the same numbers.
 */
final class Returns {
  private static final String REFUND = "refund:";
  private static final Pattern REFUNDED = Pattern.compile("(?<![^ ])" + REFUND + "([0-9a-f]{64}):[A-Z0-9]{4}(?![^ ])");

  private final Bank bank;
  private final Client client;
  private final Clocks clocks;
  private final Credits credits;
  private final Book book;
  private final Reading reading = new Reading();
  /** For each payment's {@link #name}, its returns that are known to be applied. */
  private final Map<String, List<Proof>> returned = new ConcurrentHashMap<>();
  /** By the id of their payment, the connector's refunds on the statement. Earlier releases numbered some under other names. */
  private final Map<String, Map<TransferId, Order>> refunded = new HashMap<>();
  /** The numbers of all those, and of any that the ledger has rejected. */
  private final Set<Reference> usedUp = ConcurrentHashMap.newKeySet();
  /** Those of all returns on the statement, whatever their payments. */
  private final Set<UsedId> usedIds = ConcurrentHashMap.newKeySet();

  private record UsedId(Address payee, Bytes hash) {}

  /** The returns of one {@code payment} are started one after another. */
  private record Task(Reference payment, Settlement.Start start) {}

  private Returns(Bank bank) {
    this.bank = bank;
    this.client = bank.client();
    this.clocks = new Clocks(bank);
    this.credits = new Credits(bank);
    this.book = bank.outbox().book(bank.payer().address());
  }

  /** Throws IllegalArgumentException, before it pays any, if one is invalid. */
  static List<Status> settle(Bank bank, Batch batch, List<Return> all) throws InterruptedException {
    var returns = new Returns(bank);
    var tasks = new ArrayList<Task>();
    try {
      bank.pairing().check();
      returns.reading.patiently(returns.book::catchUp);
      for (var group : all.stream().collect(Collectors.groupingBy(it -> it.amount().currency())).entrySet()) {
        returns.reading.patiently(() -> returns.read(group.getKey(), group.getValue()));
      }
      for (Return it : all) {
        try {
          tasks.add(returns.prepare(returns.credits.confirmed(it)));
        } catch (IllegalArgumentException error) {
          throw Message.faultOfReturn(tasks.size(), error);
        }
      }
    } catch (IOException error) {
      return Collections.nCopies(all.size(), Status.of(error));
    } catch (TidewaterException error) {
      return Collections.nCopies(all.size(), Status.of(error));
    }
    var statuses = batch.settle(bank.outbox(), tasks, Task::payment, it -> List.of(), (it, group) -> it.start.run().orIfExpired(it.start));
    return Status.eachPaymentOnce(statuses, "a new RtrId");
  }

  /** A statement that shows a payment also shows all its returns so far, however old they are. */
  private void read(String currency, List<Return> group) throws InterruptedException {
    Set<String> keys = group.stream().flatMap(Credits::keysOf).collect(Collectors.toSet());
    boolean areExact = group.stream().allMatch(Return::isExact);
    Instant since = group.stream().map(Return::since).min(Instant::compareTo).orElseThrow();
    Address own = bank.payer().address();
    Predicate<LogRecord> isWanted =
        record -> {
          Order order = record.transfer().order();
          if (order.action() instanceof Action.Pay && first(order).from().equals(own)) {
            Return.Note.of(order).ifPresent(it -> usedIds.add(new UsedId(last(order).to(), it.idHash())));
          }
          return order.action() instanceof Action.Pay
              && Rejection.of(order).isEmpty()
              && Return.Note.of(order)
                  .map(it -> first(order).from().equals(own) && (!areExact || keys.contains(it.original().toString())))
                  .orElseGet(() -> refundedBy(order).isPresent() || last(order).to().equals(own) && Credits.keysOf(order).anyMatch(keys::contains));
        };
    for (LogRecord record : client.search(own, currency, since, isWanted)) {
      Order order = record.transfer().order();
      if (Return.Note.of(order).isPresent()) {
        ended(order, record.receipt());
      } else if (refundedBy(order).isPresent()) {
        refunded.computeIfAbsent(refundedBy(order).get(), it -> new HashMap<>()).put(record.transfer().id(), order);
        order.claims().stream().filter(it -> it.wallet().equals(own)).forEach(it -> usedUp.add(it.key()));
      } else if (last(order).amount().currency().equals(currency)) {
        credits.add(record);
      }
    }
  }

  /** The id of the payment, if this is a refund by the bank's connector. */
  private Optional<String> refundedBy(Order order) {
    boolean isOwn = first(order).from().equals(bank.payer().address());
    return isOwn ? REFUNDED.matcher(order.memo().toText()).results().map(it -> it.group(1)).findFirst() : Optional.empty();
  }

  private Task prepare(Return it) throws InterruptedException {
    Amount amount = client.currency(it.amount().currency()).amount(it.amount().value());
    Proof credit;
    try {
      credit = credits.originalOf(it);
    } catch (IllegalArgumentException notFound) {
      return new Task(it.original(), () -> Settlement.ended(Status.pending(notFound.getMessage())));
    }
    Conditions conditions = it.conditions(first(credit.order()).amount().currency());
    return new Task(credit.order().reference(), () -> start(it, credit, amount, conditions));
  }

  /** An IllegalArgumentException leaves it pending: the money is still owed, and other settings may pay it. */
  private Settlement start(Return it, Proof credit, Amount amount, Conditions conditions)
      throws NoReceiptException, IOException, InterruptedException {
    Order original = credit.order();
    BigInteger left = last(original).amount().minorUnits();
    String name = name(first(original).from(), original.reference(), amount.currency());
    List<Bytes> idHashes = it.idHashes(credit);
    Bytes note = Bytes.fromText(
        String.join(" ", name, first(original).amount().minorUnits().toString(), amount.minorUnits().toString(), Spelling.plain(it.id())))
        .sha256();
    for (Order refund : refunded.getOrDefault(credit.receipt().id().bytes().toString(), Map.of()).values()) {
      left = left.subtract(debited(refund, amount.currency()));
    }
    boolean hasATwin = false;
    for (Proof earlier : returned.getOrDefault(name, List.of())) {
      Amount paid = first(earlier.order()).amount();
      if (earlier.receipt().position() < credit.receipt().position() || namesAnother(earlier.order(), credit)) {
        continue;
      } else if (Return.Note.of(earlier.order()).map(Return.Note::idHash).filter(idHashes::contains).isEmpty()) {
        left = left.subtract(debited(earlier.order(), amount.currency()));
        hasATwin |= paid.equals(amount) && Return.Note.of(earlier.order()).filter(other -> it.mayBeACopyOf(other, credit)).isPresent();
      } else if (paid.equals(amount)) {
        return Settlement.ended(Status.settled(earlier.receipt()));
      } else {
        checkIsMeant(it, original);
        // It may be a damaged copy of that return, so only an earlier release has rejected it.
        check(bank.rejections().holds(note), "this RtrId has returned another amount; give it as then or, if it is another return, a new RtrId");
        return Settlement.ended(Status.rejected(new Refusal("AM05", "this RtrId has returned another amount of the payment")));
      }
    }
    checkIsMeant(it, original);
    check(
        !hasATwin || bank.rejections().holds(note),
        !it.hasId()
            ? "it may repeat a return with a RtrId; give it that one or, if it is another return, a new one"
            : "it may repeat a return without a RtrId; leave that out or, if it is another, return it in two parts");
    check(
        idHashes.stream().noneMatch(hash -> usedIds.contains(new UsedId(first(original).from(), hash))),
        "this RtrId has returned another payment with these ids; if this is a new return, give it a new RtrId");
    if (amount.minorUnits().compareTo(left) > 0) {
      check(
          !credits.sharesItsReference(original) || amount.minorUnits().compareTo(last(original).amount().minorUnits()) > 0,
          "several payments have this id, and their returns cannot be told apart; make this one by hand");
      String rest = client.currency(amount.currency()).decimal(left.max(BigInteger.ZERO)).toPlainString() + " " + amount.currency();
      bank.rejections().add(note);
      return Settlement.ended(Status.rejected(new Refusal("AM09", "only " + rest + " is left to return")));
    }
    Reference next = nextNumber(name);
    // A used number pays nothing. Its holder, such as a connector's refund, is counted first and may leave no room.
    check(
        search(next).isPresent() || !bank.rejections().holds(note),
        "it was rejected before the members accepted a loss; to pay it, give it a new RtrId");
    Settlement payment = pay(it, credit, next, conditions);
    return () -> {
      try {
        return payment.await();
      } catch (NoReceiptException.ReferenceInUse taken) {
        Book.Use winner = search(next).orElseThrow(() -> taken).await();
        winner.record().ifPresent(record -> ended(record.transfer().order(), record.receipt()));
        if (usedUp.add(next) && winner.isPaid()) {
          LogRecord refund = winner.record().orElseThrow();
          returnsOf(name).add(new Proof(refund));
        }
        return start(it, credit, amount, conditions).await();
      }
    };
  }

  private Optional<Book.Found> search(Reference key) throws IOException, InterruptedException {
    return reading.patientlyGet(() -> book.search(key));
  }

  private List<Proof> returnsOf(String name) {
    return returned.computeIfAbsent(name, it -> new CopyOnWriteArrayList<>());
  }

  /** A bank may have paid twice under one reference. */
  private static boolean namesAnother(Order refund, Proof credit) {
    var named = REFUNDED.matcher(refund.memo().toText());
    return named.find() && !named.group(1).equals(credit.receipt().id().bytes().toString());
  }

  private BigInteger debited(Order refund, String currency) {
    var own = refund.action().legs().stream().filter(it -> it.from().equals(bank.payer().address())).map(Leg::amount);
    return own.filter(it -> it.currency().equals(currency)).map(Amount::minorUnits).reduce(BigInteger.ZERO, BigInteger::add);
  }

  /** It passes over a paid one only if that is among the returns which are known. */
  private Reference nextNumber(String name) throws IOException, InterruptedException {
    for (int number = 0; ; number++) {
      // Without its text, which no statement needs to show.
      var key = new Reference(Reference.of("return " + number + " of " + name).bytes());
      if (!usedUp.contains(key)) {
        Optional<Book.Found> found = search(key);
        if (found.isEmpty() || found.get().await().isPaid()) {
          return key;
        }
        usedUp.add(key);
      }
    }
  }

  /** A bank pays each first id once. It may use any other again, for a payment that is still on its way. */
  private void checkIsMeant(Return it, Order original) throws InterruptedException {
    credits.checkNoOther(it, original);
    Reference found = original.reference();
    String first = Part.matches(found.toString(), Instruction.UETR) ? "OrgnlUETR" : "OrgnlTxId";
    check(found.equals(it.original()), "others may have this id; give " + first + ", or OrgnlClrSysRef " + found.bytes());
  }

  private Settlement pay(Return it, Proof credit, Reference reference, Conditions conditions)
      throws InterruptedException {
    Order original = credit.order();
    Object key = credits.sharesItsReference(original) ? credit.receipt().id() : original.reference();
    check(!clocks.havePassed(conditions.latest()), "its time to settle has passed; give it a later one");
    Optional<String> untimely = clocks.objectionTo(conditions);
    check(untimely.isEmpty(), untimely.orElse(""));
    check(it.payees().stream().allMatch(bank::mayBe), "it is another bank's return");
    String wanted = first(original).amount().currency();
    List<Leg> legs = bank.payer().legs(first(original).from(), it.amount(), wanted, conditions);
    // The payer's connector knows a refund by this word.
    String word = bank.payer().asks(first(original).from()) ? " " + REFUND + credit.receipt().id().bytes() + ":" + it.reason() : "";
    Bytes memo = Bytes.fromText(it.note(key.toString()).memo().toText() + word);
    Order order = bank.payer().order(legs, reference, memo, conditions.latest());
    UnaryOperator<Transfer> sign = unsigned -> bank.payer().sign(unsigned, Optional.empty(), conditions.latest());
    return Settlement.of(
        () -> {
          Outbox.Group group = bank.outbox().group();
          Outbox.Started started = group.add(order, sign);
          group.start();
          return () -> ended(order, started.await());
        });
  }

  private Status ended(Order order, Receipt receipt) {
    Optional<Proof> paid = Optional.of(new Proof(order, receipt)).filter(it -> receipt.isApplied());
    Optional<Return.Note> note = Return.Note.of(order);
    if (paid.isPresent() && note.isPresent() && usedUp.add(order.reference())) {
      String name = name(last(order).to(), note.get().original(), first(order).amount().currency());
      returnsOf(name).add(paid.get());
    }
    return paid.map(it -> Status.settled(receipt))
        .orElseGet(() -> Status.pending("the ledger says " + receipt.outcome() + "; mend that, and give it again"));
  }

  private static String name(Address payer, Reference payment, String currency) {
    return payer + " " + payment + " " + currency;
  }
}
