package tidewater.iso20022;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import tidewater.Action;
import tidewater.Address;
import tidewater.Answer;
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
 *
 * <p>Whatever may be a copy of a paid transaction is neither paid nor rejected: one under a paid key, a twin,
 * and one whose ids or amount are too damaged to look for its twins.
 */
final class Payments implements Batch.Starter<Payments.Item> {
  /** A transaction loses a race only when a key gets used, and it has few. */
  private static final int MOST_RACES = 8;

  private final Bank bank;
  private final Books books;
  private final List<Item> items;
  private final Aliases aliases;
  private final Marks marks;
  private final UnmarkedRejections unmarked;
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
    this.unmarked = new UnmarkedRejections(bank, books);
    this.notices = new Notices(bank, books);
    this.likeness = new Likeness(bank);
    this.clocks = new Clocks(bank);
  }

  /** The invalid ones come last, or they would use up the keys of their sound copies. */
  List<Status> settle(Batch batch) throws IOException, InterruptedException {
    books.catchUp();
    books.carryOver();
    unmarked.list();
    var places = new ArrayList<Integer>();
    var ended = new ArrayList<Status>();
    for (boolean isSound : List.of(true, false)) {
      var next = IntStream.range(0, items.size()).filter(it -> (items.get(it).fault == null) == isSound).boxed().toList();
      places.addAll(next);
      ended.addAll(
          batch.settle(
              bank.outbox(),
              next.stream().map(items::get).toList(),
              it -> it.copy.references().isEmpty() ? new Object() : it.copy.references(),
              it -> Alias.allOf(it.copy.ids(), it.copy.sum()),
              this));
    }
    var statuses = new Status[items.size()];
    var told = Status.eachPaymentOnce(ended, "only new ids").iterator();
    places.forEach(it -> statuses[it] = told.next());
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
    if (copy.references().isEmpty()) {
      // Earlier releases rejected such a one. Without an alias, nothing tells it from any other of that amount.
      boolean wasRejected = !Alias.allOf(copy.ids(), copy.sum()).isEmpty() && isRejectedAside(item);
      return Settlement.ended(wasRejected ? Status.rejected(new Refusal(Status.NARRATIVE, item.fault)) : Status.pending(damageOf(item).orElseThrow()));
    }
    Optional<Reading.Question<Answer>> used = books.lookUp(Reference.of(copy.reference()));
    if (used.isPresent()) {
      return () -> judge(item, used.get().ask());
    }
    Plan plan = planFor(item);
    if (plan.delay != null) {
      return Settlement.ended(Status.pending(plan.delay));
    } else if (until.isEmpty()) {
      // The other wallets' books are read again for the notice, and may have its key by then.
      notices.give();
      return attempt(item, group);
    }
    return plan.refusal != null ? reject(item, copy.reference(), plan.refusal, until.get(), group) : pay(item, plan.legs, until.get(), group);
  }

  /** Why its twins cannot be looked for. An alias is made of an id and an amount that could have been paid. */
  private Optional<String> damageOf(Item item) throws InterruptedException {
    try {
      Part transaction = item.copy.transaction();
      if (item.fault != null) {
        Instruction.referenceOf(transaction);
        transaction.optional("PmtId/TxId", Instruction.ID);
      }
      Money sum = item.fault == null ? item.copy.instruction().orElseThrow().money() : Money.of(transaction, "IntrBkSttlmAmt");
      bank.client().currency(sum.currency()).amount(sum.value());
      Part.check(sum.value().signum() > 0, "the amount is zero");
      return Optional.empty();
    } catch (IllegalArgumentException damage) {
      return Optional.of("it may be a damaged copy; correct it: " + damage.getMessage());
    }
  }

  private Plan planFor(Item item) throws IOException, InterruptedException {
    Copy copy = item.copy;
    // An accepted loss may have freed the key under which an earlier release said AM05.
    boolean wasRejected =
        item.fault == null && (bank.rejections().holdsOneOf(copy, bank.memos()) || books.search(Reference.of(asideKeyOf(item))).isPresent());
    Optional<String> damage = wasRejected ? Optional.empty() : damageOf(item);
    if (damage.isPresent()) {
      return new Plan(null, null, damage.get());
    } else if (item.fault != null) {
      return Plan.toReject(new Refusal(Status.NARRATIVE, item.fault));
    } else if (clocks.havePassed(item.conditions.latest())) {
      return Plan.toReject(Refusal.TOO_LATE);
    } else if (wasRejected) {
      return Plan.toReject(Refusal.REJECTED_BEFORE);
    }
    Instruction it = copy.instruction().orElseThrow();
    Optional<String> untimely = clocks.objectionTo(item.conditions);
    Agent debtor = Agent.of(copy.transaction(), "DbtrAgt");
    if (untimely.isPresent()) {
      return new Plan(null, null, untimely.get());
    } else if (bank.bic().isEmpty() && debtor.names().stream().noneMatch(bank.banks()::containsKey)) {
      return new Plan(null, null, "DbtrAgt may be another bank; name this one in the setting bic");
    }
    try {
      Part.check(bank.mayBe(debtor), "DbtrAgt is not this bank");
      Optional<Address> creditor = Agent.of(copy.transaction(), "CdtrAgt").wallet(bank.banks()::get);
      Part.check(creditor.isPresent(), "no wallet is known for " + it.creditorBic());
      return new Plan(bank.payer().legs(creditor.get(), it.money(), it.creditorCurrency(), item.conditions), null, null);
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
    List<Outbox.Key> others = books.keysBeside(reference, aliases.keysToPay(copy));
    bank.memos().checkIsSecret();
    if (marks.stopThePaymentOf(copy)) {
      return Settlement.ended(Status.pending(Refusal.MAY_REPEAT));
    } else if (unmarked.stopThePaymentOf(copy)) {
      return Settlement.ended(Status.pending(UnmarkedRejections.OBJECTION));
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
    List<Outbox.Key> others = books.keysBeside(reference, aliases.keysToReject(item.copy));
    bank.memos().checkIsSecret();
    if (marks.stopTheRejectionOf(item.copy)) {
      return Settlement.ended(Status.pending(Refusal.MAY_REPEAT));
    }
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

  /** For one whose key is used up already. Its aliases must still stop a repeat with other ids. */
  private Settlement rejectAside(Item item, Refusal refusal, Outbox.Group group)
      throws NoReceiptException, IOException, InterruptedException {
    String key = asideKeyOf(item);
    if (books.search(Reference.of(key)).isEmpty()) {
      return reject(item, key, refusal, notices.give(), group);
    }
    return () -> isRejectedAside(item) ? Status.rejected(refusal) : Status.pending(Refusal.MAY_REPEAT);
  }

  /** If a loss has undone the note, only its marks have kept its twins from being paid. */
  private boolean isRejectedAside(Item item) throws IOException, InterruptedException {
    Optional<Book.Found> noted = books.search(Reference.of(asideKeyOf(item)));
    return noted.isPresent() && (noted.get().await().record().isPresent() || marks.areNoted(item.copy));
  }

  private String asideKeyOf(Item item) {
    Copy copy = item.copy;
    return Instruction.referenceFrom(Bytes.fromText(copy.sum() + copy.ids().after(Memo.nameOf(item.terms))).sha256(), copy.hasUetr());
  }

  /** The status of a transaction whose key is used up. */
  private Status judge(Item item, Answer answer) throws NoReceiptException, IOException, InterruptedException {
    Optional<LogRecord> record = answer.use().record();
    return switch (answer.kind()) {
      case APPLIED -> judgeByPayment(item, record.orElseThrow());
      case REJECTED, CANCELLED -> judgeByRejection(item, record.orElseThrow());
      case UNDONE -> judgeAfterALoss(item);
      case UNCLEAR -> doubt(item, Refusal.PAID_PLAINLY);
      case HELD, CONFLICT -> answer.use().isPaid() ? judgeByOutsider(item, record.orElseThrow()) : judgeByRejection(item, record.orElseThrow());
    };
  }

  /** The loss has taken its aliases away, so a twin may have been paid since. */
  private Status judgeAfterALoss(Item item) throws NoReceiptException, IOException, InterruptedException {
    Optional<String> damage = damageOf(item);
    if (damage.isPresent() && !marks.areNoted(item.copy)) {
      return Status.pending(damage.get());
    }
    return alone(own -> rejectAside(item, Refusal.REJECTED_BEFORE, own)).await();
  }

  /** No difference proves that it is another payment, since any field of a copy may have changed. */
  private Status judgeByPayment(Item item, LogRecord payment) throws NoReceiptException, IOException, InterruptedException {
    Order order = payment.transfer().order();
    if (likeness.isOf(item.copy, order)) {
      // That does not compare the TxId.
      if (item.copy.ids().hasTransaction() && Ids.in(Memo.in(order)).filter(it -> !it.transaction().equals(item.copy.ids().transaction())).isPresent()) {
        guard(item);
      }
      return Status.settled(payment.receipt());
    }
    boolean hasAnotherSalt = Memo.showsASalt(order) && !bank.memos().hasMade(order);
    return doubt(item, hasAnotherSalt ? "this UETR was paid with another salt; put that back in the settings" : Refusal.KEY_IS_PAID);
  }

  /** Its memo is no proof, since whoever has seen an order can copy that. */
  private Status judgeByOutsider(Item item, LogRecord transfer) throws NoReceiptException, IOException, InterruptedException {
    Order order = transfer.transfer().order();
    boolean mayBeOwn = order.action() instanceof Action.Pay && likeness.isOf(item.copy, order);
    return doubt(item, mayBeOwn ? "if it is yours, list in other_wallets: " + Credits.first(order).from() : Refusal.KEY_IS_TAKEN);
  }

  /** Pending, unless an earlier release has rejected it. */
  private Status doubt(Item item, String why) throws NoReceiptException, IOException, InterruptedException {
    if (item.fault == null && wasToldAm05(item)) {
      return Status.rejected(Refusal.UETR_IN_USE);
    } else if (item.fault == null && bank.rejections().holdsOneOf(item.copy, bank.memos())) {
      return alone(own -> rejectAside(item, Refusal.UETR_IN_USE, own)).await();
    }
    guard(item);
    return Status.pending(why);
  }

  /**
   * A copy under a paid key may have other aliases than the payment. It claims them, or it would be paid once it
   * lost that key. Its own answer stands without that, so only a lost race is passed on.
   */
  private void guard(Item item) throws NoReceiptException.ReferenceInUse, InterruptedException {
    Copy copy = item.copy;
    try {
      List<Outbox.Key> keys = damageOf(item).isEmpty() ? aliases.keysToGuard(copy) : List.of();
      if (!keys.isEmpty()) {
        Instant until = notices.give();
        // The form of its key shows whether the copy has a UETR.
        var key = Reference.of(Instruction.referenceFrom(Reference.random().bytes().sha256(), copy.hasUetr()));
        Order note = bank.payer().note(key, copy.ids().after(Bytes.EMPTY));
        Outbox.Group group = bank.outbox().group();
        Outbox.Started started = group.add(note, keys, it -> bank.payer().signAlone(checked(it, until)));
        group.start();
        started.await();
      }
    } catch (NoReceiptException.ReferenceInUse lost) {
      throw lost;
    } catch (NoReceiptException | IOException | UncheckedIOException | TidewaterException | CancellationException triedAgainWithItsNextRepeat) {
      return;
    }
  }

  /** By an earlier release, under a key of its own. That of a note does not show the creditor's bank, but its memo does. */
  private boolean wasToldAm05(Item item) throws IOException, InterruptedException {
    for (Bytes memo : bank.memos().asVersion6Had(item.copy)) {
      if (books.search(Reference.of(Instruction.referenceFrom(memo.sha256(), item.copy.hasUetr()))).isPresent()) {
        return true;
      }
    }
    if (!isRejectedAside(item)) {
      return false;
    }
    Optional<LogRecord> note = books.search(Reference.of(asideKeyOf(item))).orElseThrow().await().record();
    return note.flatMap(it -> Rejection.of(it.transfer().order())).stream().allMatch(it -> likeness.mayBeOf(item.copy, it.terms()));
  }

  /** Nothing can be paid under this key. But a copy of a paid transaction gets it too, if it loses an id. */
  private Status judgeByRejection(Item item, LogRecord holder) throws NoReceiptException, IOException, InterruptedException {
    Copy copy = item.copy;
    Order order = holder.transfer().order();
    Optional<Rejection> rejection = Rejection.of(order);
    boolean isOfAnInvalidOne = rejection.filter(Rejection::isOfAnInvalidOne).isPresent();
    Bytes terms = rejection.map(Rejection::terms).orElse(Memo.in(order));
    boolean agrees =
        isOfAnInvalidOne ? copy.ids().equals(Ids.of(terms)) : likeness.mayBeOf(copy, terms) || rejection.isEmpty() && likeness.isOf(copy, order);
    Refusal refusal = !agrees ? Refusal.UETR_IN_USE : rejection.isEmpty() ? Refusal.of(holder.receipt()) : told(item, rejection.get());
    Optional<String> damage = damageOf(item);
    // An invalid one's memo does not show its amount, and so not which aliases it has claimed.
    boolean hasItsAliases = agrees && !isOfAnInvalidOne && Ids.in(terms).stream().allMatch(copy.ids()::equals);
    if (hasItsAliases && (item.fault == null || damage.isEmpty()) || marks.stand(copy)) {
      return Status.rejected(refusal);
    }
    boolean isCancelled = rejection.isEmpty() && order.action() instanceof Action.Note;
    return damage.isEmpty() || isCancelled ? alone(own -> rejectAside(item, refusal, own)).await() : Status.pending(damage.get());
  }

  /** A note keeps only the code of the reason. */
  private Refusal told(Item item, Rejection rejection) throws IOException, InterruptedException {
    return refusalNow(item).filter(it -> it.reason().equals(rejection.reason())).orElse(new Refusal(rejection.reason(), Refusal.WAS_REJECTED));
  }

  private Optional<Refusal> refusalNow(Item item) throws IOException, InterruptedException {
    try {
      return Optional.ofNullable(planFor(item).refusal);
    } catch (CancellationException | Firms.Declined noQuote) {
      return Optional.empty();
    }
  }

  private static Status statusOf(Receipt payment) {
    return payment.isApplied() ? Status.settled(payment) : Status.rejected(Refusal.of(payment));
  }
}
