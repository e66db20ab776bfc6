package tidewater.iso20022;

import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import tidewater.Address;
import tidewater.Book;
import tidewater.Bytes;
import tidewater.Leg;
import tidewater.LogRecord;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Outcome;
import tidewater.Receipt;
import tidewater.Reference;
import tidewater.TidewaterException;
import tidewater.Transfer;

/**
 * Pays the transactions of one pacs.008. A transaction's UETR is its key in the bank's book, and only an
 * entry there gives a final status. To reject a transaction, the gateway sends a note under that key, and
 * the ledger decides between the note and any other gateway's payment.
 */
final class Payments implements Batch.Starter<Payments.Item> {
  /** A transaction loses a race only when a key gets used, and it has few. */
  private static final int MOST_RACES = 8;

  private final Bank bank;
  private final Books books;
  private final List<Item> items;
  private final Aliases aliases;
  private final Marks marks;
  private final Notices notices;
  private final Likeness likeness;
  private final Clocks clocks;

  /**
   * A sound transaction has conditions, and an invalid one a fault.
   *
   * @param terms a sound one's memo, or else its ids
   */
  record Item(Copy copy, Bytes terms, Conditions conditions, String fault) {
    static Item of(Part transaction, Memo memos) {
      try {
        Instruction it = Instruction.of(transaction);
        var conditions = Conditions.of(transaction, "InstdAmt", it.money(), it.creditorCurrency());
        Copy copy = Copy.of(transaction, Optional.of(it));
        return new Item(copy, memos.of(copy), conditions, null);
      } catch (IllegalArgumentException error) {
        Copy copy = Copy.of(transaction, Optional.empty());
        return new Item(copy, copy.ids().after(Bytes.EMPTY), null, error.getMessage());
      }
    }
  }

  /** What would become of a transaction whose key is free. It has exactly one of the three. */
  private record Plan(List<Leg> legs, Refusal refusal, String delay) {
    static Plan toReject(Refusal refusal) {
      return new Plan(null, refusal, null);
    }
  }

  Payments(Bank bank, List<Part> transactions) throws IOException {
    this.bank = bank;
    this.books = new Books(bank);
    this.items = transactions.parallelStream().map(it -> Item.of(it, bank.memos())).toList();
    this.aliases = new Aliases(books, new EarlierPayments(bank, books, items.stream().map(Item::copy).toList()));
    this.marks = new Marks(bank, books);
    this.notices = new Notices(bank, books);
    this.likeness = new Likeness(bank);
    this.clocks = new Clocks(bank);
  }

  /** The invalid ones come last, or they would use up the keys of their sound copies. */
  List<Status> settle(Batch batch) throws IOException, InterruptedException {
    books.catchUp();
    books.carryOver();
    var statuses = new Status[items.size()];
    for (boolean isSound : List.of(true, false)) {
      var places = IntStream.range(0, items.size()).filter(it -> (items.get(it).fault == null) == isSound).boxed().toList();
      var ended =
          batch.settle(
              bank.outbox(),
              places.stream().map(items::get).toList(),
              it -> it.copy.references().isEmpty() ? new Object() : it.copy.references(),
              it -> Alias.allOf(it.copy.ids(), it.copy.sum()),
              this);
      IntStream.range(0, places.size()).forEach(at -> statuses[places.get(at)] = ended.get(at));
    }
    return marks.note(batch, items.stream().map(Item::copy).toList(), Arrays.asList(statuses));
  }

  @Override
  public void lookAhead(List<Item> group) throws InterruptedException {
    try {
      for (Item item : group) {
        aliases.lookAhead(item.copy);
      }
    } catch (IOException | TidewaterException metAgainLater) {
      // Each transaction reports what goes wrong for it.
    }
  }

  @Override
  public Settlement start(Item item, Outbox.Group group) throws InterruptedException {
    return untilNoRaceIsLost(item, Settlement.of(() -> attempt(item, group)))
        .orIfExpired(() -> untilNoRaceIsLost(item, alone(own -> attempt(item, own))));
  }

  /** The outbox has caught up when it reports a key in use, so the next attempt sees who has it. */
  private Settlement untilNoRaceIsLost(Item item, Settlement first) {
    return () -> {
      Settlement next = first;
      for (int races = 1; ; races++) {
        try {
          return next.await();
        } catch (NoReceiptException.ReferenceInUse lost) {
          if (races == MOST_RACES) {
            return Status.pending("other gateways keep using its ids; give it again");
          }
          next = alone(own -> attempt(item, own));
        }
      }
    };
  }

  private interface Step {
    Settlement addTo(Outbox.Group group) throws NoReceiptException, IOException, InterruptedException;
  }

  private Settlement alone(Step step) throws NoReceiptException, IOException, InterruptedException {
    Outbox.Group group = bank.outbox().group();
    Settlement settlement = step.addTo(group);
    group.start();
    return settlement;
  }

  private Settlement attempt(Item item, Outbox.Group group) throws NoReceiptException, IOException, InterruptedException {
    Copy copy = item.copy;
    if (copy.references().size() > 1) {
      return Settlement.ended(Status.pending("it has several UETRs, and each could be paid; give it one"));
    }
    Optional<Instant> until = notices.until();
    for (String reference : copy.references()) {
      Optional<Book.Found> used = books.search(Reference.of(reference));
      if (used.isPresent()) {
        return () -> judge(item, used.get().await());
      }
    }
    Plan plan = planFor(item);
    if (plan.delay != null) {
      return Settlement.ended(Status.pending(plan.delay));
    } else if (until.isEmpty()) {
      // The other wallets' books are read again for the notice, and may have its key by then.
      notices.give();
      return attempt(item, group);
    } else if (copy.reference().isEmpty()) {
      return rejectAside(item, plan.refusal, group);
    }
    return plan.refusal != null ? reject(item, copy.reference(), plan.refusal, until.get(), group) : pay(item, plan.legs, until.get(), group);
  }

  private Plan planFor(Item item) throws IOException, InterruptedException {
    if (item.fault != null) {
      return Plan.toReject(new Refusal(Status.NARRATIVE, item.fault));
    } else if (clocks.havePassed(item.conditions.latest())) {
      return Plan.toReject(Refusal.TOO_LATE);
    }
    Copy copy = item.copy;
    Instruction it = copy.instruction().orElseThrow();
    // An accepted loss may have freed the key for which it got AM05.
    boolean wasRejected = bank.rejections().holdsOneOf(copy, bank.memos()) || books.search(Reference.of(asideKeyOf(item))).isPresent();
    Optional<String> untimely = clocks.objectionTo(item.conditions);
    Agent debtor = Agent.of(copy.transaction(), "DbtrAgt");
    if (untimely.isPresent() && !wasRejected) {
      return new Plan(null, null, untimely.get());
    } else if (bank.bic().isEmpty() && debtor.names().stream().noneMatch(bank.banks()::containsKey)) {
      return new Plan(null, null, "DbtrAgt may be another bank; name this one in the setting bic");
    }
    try {
      Part.check(bank.mayBe(debtor), "DbtrAgt is not this bank");
      Optional<Address> creditor = Agent.of(copy.transaction(), "CdtrAgt").wallet(bank.banks()::get);
      Part.check(creditor.isPresent(), "no wallet is known for " + it.creditorBic());
      List<Leg> legs = bank.payer().legs(creditor.get(), it.money(), it.creditorCurrency(), item.conditions);
      return wasRejected ? Plan.toReject(Refusal.REJECTED_BEFORE) : new Plan(legs, null, null);
    } catch (IllegalArgumentException error) {
      return Plan.toReject(new Refusal(Status.NARRATIVE, error.getMessage()));
    } catch (Firms.Declined noQuote) {
      return Plan.toReject(noQuote.refusal.orElseThrow(() -> noQuote));
    }
  }

  private Settlement pay(Item item, List<Leg> legs, Instant until, Outbox.Group group)
      throws NoReceiptException, IOException, InterruptedException {
    Copy copy = item.copy;
    Reference reference = Reference.of(copy.reference());
    List<Outbox.Key> others = books.keysBeside(reference, aliases.keysFor(copy, false));
    if (marks.showARejectedTwinOf(copy)) {
      return Settlement.ended(Status.pending(Refusal.MAY_REPEAT));
    }
    boolean isShown = bank.payer().asks(legs.get(legs.size() - 1).to());
    Optional<Details> details = isShown ? Optional.of(Details.of(copy, bank.memos())) : Optional.empty();
    Bytes memo = item.terms;
    Instant latest = item.conditions.latest();
    Order order = bank.payer().withClaimants(bank.payer().order(legs, reference, isShown ? details.get().after(memo) : memo, latest));
    Outbox.Started started = group.add(order, others, it -> bank.payer().sign(checked(it, until), details, latest));
    return () -> {
      try {
        return statusOf(started.await());
      } catch (NoReceiptException.Refused refused) {
        // The ledger enters nothing for a currency that the bank has never held. Its other such reasons can be mended.
        Receipt receipt = refused.receipt().filter(it -> it.outcome() == Outcome.NO_ACCOUNT).orElseThrow(() -> refused);
        return alone(own -> reject(item, copy.reference(), Refusal.of(receipt), until, own)).await();
      } catch (Firms.Declined declined) {
        // An order that was signed earlier may still land, so only the note decides.
        Refusal refusal = declined.refusal.orElseThrow(() -> declined);
        return alone(own -> reject(item, copy.reference(), refusal, until, own)).await();
      }
    };
  }

  private Settlement reject(Item item, String key, Refusal refusal, Instant until, Outbox.Group group)
      throws NoReceiptException, IOException, InterruptedException {
    Reference reference = Reference.of(key);
    List<Outbox.Key> others = books.keysBeside(reference, aliases.keysFor(item.copy, true));
    Order note = bank.payer().note(reference, new Rejection(refusal.reason(), item.terms).memo());
    Outbox.Started started = group.add(note, others, it -> bank.payer().signAlone(checked(it, until)));
    return () -> {
      started.await();
      return Status.rejected(refusal);
    };
  }

  /** The outbox may ask for a signature long after the order was planned. */
  private Transfer checked(Transfer unsigned, Instant until) {
    books.checkNoLoss();
    if (unsigned.order().deadline().isAfter(until)) {
      throw new CancellationException("it has waited too long; give it again");
    }
    return unsigned;
  }

  /** For one that has no key of its own to use up. Its aliases must still stop a repeat with other ids. */
  private Settlement rejectAside(Item item, Refusal refusal, Outbox.Group group)
      throws NoReceiptException, IOException, InterruptedException {
    String key = asideKeyOf(item);
    Optional<Book.Found> noted = books.search(Reference.of(key));
    if (noted.isEmpty()) {
      return reject(item, key, refusal, notices.give(), group);
    }
    return () -> noted.get().await().record().isPresent() || marks.areNoted(item.copy) ? Status.rejected(refusal) : Status.pending(Refusal.MAY_REPEAT);
  }

  private String asideKeyOf(Item item) {
    Copy copy = item.copy;
    return Instruction.referenceFrom(Bytes.fromText(copy.sum() + copy.ids().after(Memo.nameOf(item.terms))).sha256(), copy.hasUetr());
  }

  /** The status of a transaction whose key this transfer has used up. */
  private Status judge(Item item, Book.Use use) throws NoReceiptException, IOException, InterruptedException {
    Copy copy = item.copy;
    if (use.record().isEmpty()) {
      // The loss has taken its aliases away, so a twin may have been paid since.
      return alone(own -> rejectAside(item, Refusal.REJECTED_BEFORE, own)).await();
    }
    LogRecord holder = use.record().get();
    Order order = holder.transfer().order();
    Optional<Rejection> rejection = Rejection.of(order);
    if (rejection.isPresent()) {
      if (rejection.get().isOfAnInvalidOne() ? copy.ids().equals(Ids.of(rejection.get().terms())) : likeness.mayBeOf(copy, rejection.get().terms())) {
        // A note keeps only the code of the reason.
        var again = refusalNow(item).filter(it -> it.reason().equals(rejection.get().reason()));
        return Status.rejected(again.orElse(new Refusal(rejection.get().reason(), Refusal.WAS_REJECTED)));
      }
    } else if (likeness.isOf(copy, order) || !use.isPaid() && likeness.mayBeOf(copy, Memo.in(order))) {
      return statusOf(holder.receipt());
    } else if (use.isPaid()) {
      Optional<String> doubt = likeness.doubt(copy, order);
      if (doubt.isPresent()) {
        return Status.pending(doubt.get());
      } else if (item.fault != null) {
        return Status.pending("its UETR is paid, and it is too damaged to compare: " + item.fault);
      }
    }
    return alone(own -> rejectAside(item, Refusal.UETR_IN_USE, own)).await();
  }

  private Optional<Refusal> refusalNow(Item item) throws IOException, InterruptedException {
    try {
      return Optional.ofNullable(planFor(item).refusal);
    } catch (CancellationException noQuote) {
      return Optional.empty();
    }
  }

  private static Status statusOf(Receipt payment) {
    return payment.isApplied() ? Status.settled(payment) : Status.rejected(Refusal.of(payment));
  }
}
