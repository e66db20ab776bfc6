package tidewater.iso20022;

import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Leg;
import tidewater.LogRecord;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Reference;
import tidewater.Transfer;
import tidewater.TransferId;

/**
 * The debtor's bank, which pays the transactions of a pacs.008.
 *
 * <p>The UETR is the payment's reference, so the outbox pays it at most once. Nothing is rejected
 * until the ledger has shown that it was not paid.
 *
 * @param bic this bank's, or another of its names, if the settings give one
 * @param banks by {@link Agent#names}
 */
record Bank(
    Client client,
    Outbox outbox,
    Rejections rejections,
    Payer payer,
    Optional<String> bic,
    Map<String, Address> banks,
    Memo memos) {
  private static final String WAS_REJECTED = "it was rejected before, and needs a new UETR";
  private static final Status REJECTED_BEFORE = Status.rejected(Status.NARRATIVE, WAS_REJECTED);
  private static final Status UETR_IN_USE =
      Status.rejected("AM05", "this UETR was used for another payment");
  private static final Status TOO_LATE = Status.rejected("TM01", "its time to settle has passed");

  List<Status> settle(Batch batch, List<Part> transactions) throws InterruptedException {
    try {
      pairing().check();
    } catch (IOException error) {
      return Collections.nCopies(transactions.size(), Status.of(error));
    }
    Batch.Starter<Part> start = this::start;
    List<Status> statuses = batch.settle(outbox, transactions, Instruction::uetrsOf, start);
    // A later transaction may have paid the UETR of an invalid one.
    var invalid = IntStream.range(0, statuses.size()).filter(it -> statuses.get(it).isInvalid());
    List<Integer> places = transactions.size() > 1 ? invalid.boxed().toList() : List.of();
    List<Part> again = places.stream().map(transactions::get).toList();
    var answers = batch.settle(outbox, again, Instruction::uetrsOf, start).iterator();
    places.forEach(place -> statuses.set(place, answers.next()));
    return statuses;
  }

  Status settle(Part transaction) throws InterruptedException {
    return settle(new Batch(1), List.of(transaction)).get(0);
  }

  /** Whether the settings allow that this is their own bank. */
  boolean mayBe(Agent agent) {
    Optional<Address> listed = agent.wallet(name -> banks.getOrDefault(name, null));
    return bic.filter(agent.names()::contains).isPresent()
        || listed.map(payer.address()::equals).orElse(bic.isEmpty());
  }

  private Settlement start(Part transaction, Outbox.Group group)
      throws NoReceiptException, IOException, InterruptedException {
    Instruction it;
    Conditions conditions;
    try {
      it = Instruction.of(transaction);
      conditions = Conditions.of(transaction, "InstdAmt", it.money(), it.creditorCurrency());
    } catch (IllegalArgumentException error) {
      return () -> refuse(transaction, error.getMessage());
    }
    Settlement payment = Settlement.of(() -> pay(transaction, it, conditions, group));
    return () -> {
      Status status;
      try {
        status = payment.await();
      } catch (NoReceiptException.ReferenceInUse conflict) {
        status = afterConflict(it, conflict.id());
      } catch (CancellationException stopped) {
        status = wasRejected(memos.allOf(it)) ? REJECTED_BEFORE : Status.pending(stopped.getMessage());
      }
      return status.isRejected() ? rejectForGood(it, status) : status;
    };
  }

  /**
   * An invalid transaction is not paid, but its UETR may have been: by a sound copy, or under other
   * settings. "Invalid" would then tell the debtor to pay again, and "settled" is true only if this
   * is that payment.
   */
  private Status refuse(Part transaction, String why)
      throws NoReceiptException, IOException, InterruptedException {
    List<String> uetrs = Instruction.uetrsOf(transaction);
    for (String uetr : uetrs) {
      Optional<Transfer> holder = holderOf(uetr);
      if (holder.isPresent()) {
        boolean isClear = uetrs.size() == 1;
        return judge(holder.get(), it -> isClear && memos.agreesWith(transaction, uetr, it));
      }
    }
    return Status.rejected(Status.NARRATIVE, why);
  }

  /** A rejection that this gives is not final yet. */
  private Settlement pay(
      Part transaction, Instruction instruction, Conditions conditions, Outbox.Group group)
      throws NoReceiptException, IOException, InterruptedException {
    List<Bytes> spellings = memos.allOf(instruction);
    boolean wasRejected = wasRejected(spellings);
    Instant now = Instant.now();
    if (now.isAfter(conditions.latest())) {
      return Settlement.ended(TOO_LATE);
    } else if (now.isBefore(conditions.earliest()) && !wasRejected) {
      var early = Status.pending("it is not due until " + conditions.earliest() + "; give it again then");
      return () -> judgeOr(early, holderOf(instruction.uetr()), instruction);
    }
    Agent debtor = Agent.of(transaction, "DbtrAgt");
    List<Leg> legs;
    try {
      Part.check(mayBe(debtor), "DbtrAgt is not this bank");
      Optional<Address> creditor = Agent.of(transaction, "CdtrAgt").wallet(banks::get);
      Part.check(creditor.isPresent(), "no wallet is known for " + instruction.creditorBic());
      legs = payer.legs(creditor.get(), instruction.money(), instruction.creditorCurrency(), conditions);
    } catch (IllegalArgumentException error) {
      return Settlement.ended(Status.rejected(Status.NARRATIVE, error.getMessage()));
    }
    if (wasRejected) {
      return Settlement.ended(REJECTED_BEFORE);
    }
    boolean isNamed = bic.isPresent() || debtor.names().stream().anyMatch(banks::containsKey);
    if (!isNamed && !debtor.bic().equals(pairing().bic(debtor.bic()))) {
      String why = "earlier payments had another DbtrAgt; name this bank in the setting bic";
      return Settlement.ended(Status.pending(why));
    }
    Reference reference = Reference.of(instruction.uetr());
    Bytes memo = memos.of(instruction);
    Order order = payer.order(legs, reference, memo, conditions.latest());
    UnaryOperator<Transfer> sign =
        unsigned -> {
          if (rejections.mayHold(memo)) {
            throw new CancellationException(WAS_REJECTED);
          }
          return payer.sign(unsigned, conditions.latest());
        };
    Outbox.Started started = group.add(order, sign);
    return () -> Status.of(started.await());
  }

  /**
   * For a reason that another gateway may not see, as one with other settings. One that shares this
   * outbox may have signed it just now. So this notes the rejection and then looks for an order, and a
   * signer does the reverse. Against all others, the ledger decides between the payment and a veto.
   */
  private Status rejectForGood(Instruction instruction, Status rejection)
      throws NoReceiptException, IOException, InterruptedException {
    rejections.add(memos.of(instruction));
    Optional<Transfer> holder = holderOf(instruction.uetr());
    Status status = judgeOr(rejection, holder, instruction);
    boolean isAnothers = holder.filter(it -> !isOf(instruction, it.order().memo())).isPresent();
    if (!status.isRejected()) {
      return status;
    } else if (isAnothers) {
      // A veto has kept only the code of the reason.
      return status.reason().equals(rejection.reason()) ? rejection : status;
    }
    Bytes memo = new Veto(status.reason(), memos.of(instruction)).memo();
    try {
      // This message may have spent all of the first.
      for (String currency : payer.heldCurrencies()) {
        Order veto = payer.toItself(currency).withReference(Reference.of(instruction.uetr())).withMemo(memo);
        if (outbox.startUnfiled(veto, it -> payer.sign(it, Instant.MAX)).await().isApplied()) {
          break;
        }
      }
      return status;
    } catch (NoReceiptException.ReferenceInUse lostTheRace) {
      return judgeOr(status, holderOf(instruction.uetr()), instruction);
    }
  }

  /** It is this payment at an earlier rate, unless another has taken the UETR. */
  private Status afterConflict(Instruction instruction, TransferId id)
      throws NoReceiptException, IOException, InterruptedException {
    Optional<LogRecord> paid = client.lookup(id).filter(it -> it.receipt().isApplied());
    Optional<Transfer> holder =
        paid.isPresent() ? paid.map(LogRecord::transfer) : holderOf(instruction.uetr());
    if (holder.filter(it -> it.id().equals(id)).isPresent()) {
      return judge(holder.get(), instruction);
    }
    // A kill has left it under the provider alone. Once it has expired, a repeat would be paid.
    // Or it is another bank's payment, which would not be in the way of another provider.
    return client.resolve(id).isApplied() ? afterConflict(instruction, id) : UETR_IN_USE;
  }

  private Pairing pairing() {
    return new Pairing(rejections.folder(), rejections.network(), payer.address(), memos);
  }

  private Optional<Transfer> holderOf(String uetr) throws IOException {
    return outbox.find(payer.address(), Reference.of(uetr));
  }

  private Status judgeOr(Status otherwise, Optional<Transfer> holder, Instruction instruction)
      throws NoReceiptException, InterruptedException {
    try {
      return holder.isPresent() ? judge(holder.get(), instruction) : otherwise;
    } catch (NoReceiptException.Expired neverTookEffect) {
      return otherwise;
    }
  }

  private Status judge(Transfer holder, Instruction instruction)
      throws NoReceiptException, InterruptedException {
    return judge(holder, memo -> isOf(instruction, memo));
  }

  /** The status of a transaction whose UETR this transfer holds. */
  private Status judge(Transfer holder, Predicate<Bytes> isItsMemo)
      throws NoReceiptException, InterruptedException {
    Order order = holder.order();
    Optional<Veto> veto = Veto.of(order).filter(it -> isItsMemo.test(it.terms()));
    if (veto.isPresent()) {
      return Status.rejected(veto.get().reason(), WAS_REJECTED);
    } else if (isItsMemo.test(order.memo())) {
      return Status.of(client.resolve(holder.id()));
    }
    boolean mayBeIt = Memo.showsASalt(order) && !memos.hasMade(order);
    return mayBeIt && client.resolve(holder.id()).isApplied()
        ? Status.pending("this UETR was paid with another salt; put that back in the settings")
        : UETR_IN_USE;
  }

  /** A repeat may name the creditor's bank in another way. */
  private boolean isOf(Instruction instruction, Bytes memo) {
    return Agent.synonyms(instruction.creditorBic(), banks)
        .anyMatch(name -> memos.isOf(instruction.withBic(name), memo));
  }

  private boolean wasRejected(List<Bytes> spellings) {
    return spellings.stream().anyMatch(rejections::mayHold);
  }
}
