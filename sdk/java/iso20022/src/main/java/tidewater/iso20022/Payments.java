package tidewater.iso20022;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tidewater.Address;
import tidewater.Leg;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Outcome;
import tidewater.Reference;
import tidewater.TidewaterException;
import tidewater.Transfer;

/**
 * Pays the transactions of one pacs.008. The UETR is the payment's reference, so the outbox pays it at
 * most once. Every final status comes from {@link Verdicts}.
 */
final class Payments {
  private final Bank bank;
  private final Twins twins;
  private final Verdicts verdicts;
  private final Clocks clocks;

  Payments(Bank bank, Twins twins) {
    this.bank = bank;
    this.twins = twins;
    this.verdicts = new Verdicts(bank, twins);
    this.clocks = new Clocks(bank);
  }

  List<Status> settle(Batch batch, List<Part> transactions) throws InterruptedException {
    List<Status> statuses = batch.settle(bank.outbox(), transactions, Instruction::uetrsOf, this::start);
    // A later transaction, or another run, may have paid a sound copy of an invalid one.
    var invalid = IntStream.range(0, statuses.size()).filter(it -> statuses.get(it).isInvalid());
    List<Integer> places = transactions.size() > 1 ? invalid.boxed().toList() : List.of();
    List<Part> again = places.stream().map(transactions::get).toList();
    var answers = judgeAgain(batch, again).iterator();
    places.forEach(place -> statuses.set(place, answers.next()));
    return statuses;
  }

  private List<Status> judgeAgain(Batch batch, List<Part> invalid) throws InterruptedException {
    try {
      if (!invalid.isEmpty()) {
        twins.catchUp();
      }
      return batch.settle(bank.outbox(), invalid, Instruction::uetrsOf, this::start);
    } catch (IOException | TidewaterException | CancellationException doubt) {
      return Collections.nCopies(invalid.size(), Status.pending("the debits cannot be read: " + doubt.getMessage()));
    }
  }

  private Settlement start(Part transaction, Outbox.Group group) throws InterruptedException {
    Instruction it;
    Conditions conditions;
    try {
      it = Instruction.of(transaction);
      conditions = Conditions.of(transaction, "InstdAmt", it.money(), it.creditorCurrency());
    } catch (IllegalArgumentException error) {
      Settlement verdict = () -> verdicts.ofInvalid(transaction, error.getMessage());
      return verdict.orIfExpired(() -> verdict);
    }
    var copy = new Copy(transaction, it.uetr(), Optional.of(it));
    return attempt(copy, conditions, group)
        .orIfExpired(
            () -> {
              Outbox.Group own = bank.outbox().group();
              Settlement second = attempt(copy, conditions, own);
              own.start();
              return second;
            });
  }

  private Settlement attempt(Copy copy, Conditions conditions, Outbox.Group group)
      throws InterruptedException {
    Settlement payment = Settlement.of(() -> pay(copy, conditions, group));
    return () -> {
      try {
        return payment.await();
      } catch (NoReceiptException.ReferenceInUse | NoReceiptException.Contested conflict) {
        return verdicts.afterConflict(copy, conflict.id());
      } catch (NoReceiptException.Refused refused) {
        // A wrong key is a fault of the settings.
        var receipt = refused.receipt().filter(it -> it.outcome() != Outcome.WRONG_KEY);
        return verdicts.reject(copy, Refusal.of(receipt.orElseThrow(() -> refused)));
      }
    };
  }

  private Settlement pay(Copy copy, Conditions conditions, Outbox.Group group)
      throws NoReceiptException, IOException, InterruptedException {
    Instruction it = copy.instruction().orElseThrow();
    boolean wasRejected =
        bank.rejections().holds(Memo.nameOf(bank.memos().of(copy))) || bank.rejections().holdsAny(bank.memos().allOf(it));
    if (clocks.havePassed(conditions.latest())) {
      return () -> verdicts.reject(copy, Refusal.TOO_LATE);
    }
    Optional<String> untimely = clocks.objectionTo(conditions);
    Agent debtor = Agent.of(copy.transaction(), "DbtrAgt");
    if (untimely.isPresent() && !wasRejected) {
      return () -> verdicts.postpone(copy, untimely.get());
    } else if (bank.bic().isEmpty() && debtor.names().stream().noneMatch(bank.banks()::containsKey)) {
      return () -> verdicts.postpone(copy, "DbtrAgt may be another bank; name this one in the setting bic");
    }
    List<Leg> legs;
    try {
      Part.check(bank.mayBe(debtor), "DbtrAgt is not this bank");
      Optional<Address> creditor = Agent.of(copy.transaction(), "CdtrAgt").wallet(bank.banks()::get);
      Part.check(creditor.isPresent(), "no wallet is known for " + it.creditorBic());
      legs = bank.payer().legs(creditor.get(), it.money(), it.creditorCurrency(), conditions);
    } catch (IllegalArgumentException error) {
      return () -> verdicts.reject(copy, new Refusal(Status.NARRATIVE, error.getMessage()));
    }
    if (wasRejected) {
      return () -> verdicts.reject(copy, Refusal.REJECTED_BEFORE);
    }
    Optional<String> twin = twins.objectionTo(copy);
    if (twin.isPresent()) {
      return () -> verdicts.postpone(copy, twin.get());
    }
    Order order = bank.payer().order(legs, Reference.of(it.uetr()), bank.memos().of(copy), conditions.latest());
    UnaryOperator<Transfer> sign = unsigned -> bank.payer().sign(twins.admit(copy, unsigned), conditions.latest());
    Outbox.Started started = group.add(order, sign);
    return () -> verdicts.afterReceipt(copy, order, started.await());
  }
}
