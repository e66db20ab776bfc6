package tidewater.iso20022;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Currency;
import tidewater.ForbiddenException;
import tidewater.Leg;
import tidewater.LogRecord;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Reference;
import tidewater.Transfer;
import tidewater.TransferId;
import tidewater.UnavailableException;
import tidewater.Wallet;

/**
 * The debtor's bank. It pays the provider in one currency, and the provider pays the creditor's
 * bank in the other, in one payment: both legs apply, or neither does.
 *
 * <p>The UETR is the payment's reference, so the outbox pays it at most once. Nothing is rejected
 * until the ledger has shown that it was not paid.
 *
 * @param vetoes a rival of {@code outbox}, for each {@link Veto}
 * @param bic this bank's, if the settings name it
 */
record Bank(
    Client client,
    Outbox outbox,
    Outbox vetoes,
    Rejections rejections,
    Wallet wallet,
    Optional<String> bic,
    Provider provider,
    Map<String, Address> banks,
    Memo memos) {
  private static final String WAS_REJECTED = "it was rejected before, and needs a new UETR";
  private static final Status REJECTED_BEFORE = Status.rejected(Status.NARRATIVE, WAS_REJECTED);
  private static final Status UETR_IN_USE =
      Status.rejected("AM05", "this UETR was used for another payment");
  private static final Status TOO_LATE = Status.rejected("TM01", "its time to settle has passed");

  Status settle(Part transaction) throws InterruptedException {
    try {
      pairing().check();
      Instruction instruction;
      Conditions conditions;
      try {
        instruction = Instruction.of(transaction);
        conditions = Conditions.of(transaction, instruction);
      } catch (IllegalArgumentException error) {
        return refuse(transaction, error.getMessage());
      }
      Status status = pay(instruction, conditions);
      return status.isRejected() ? rejectForGood(instruction, status) : status;
    } catch (IOException error) {
      return Status.pending("the outbox cannot be used: " + error.getMessage());
    } catch (ForbiddenException error) {
      return Status.pending("check the settings key and pass: " + error.getMessage());
    } catch (NoReceiptException | UnavailableException | Provider.Declined doubt) {
      // A provider that declines holds our signature, and can still submit. If a payment expires,
      // the next run makes a new one at the new rate.
      return Status.pending(doubt.getMessage());
    }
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
  private Status pay(Instruction instruction, Conditions conditions)
      throws NoReceiptException, IOException, InterruptedException {
    boolean wasRejected = wasRejected(instruction);
    Instant now = Instant.now();
    if (now.isAfter(conditions.latest())) {
      return TOO_LATE;
    } else if (now.isBefore(conditions.earliest()) && !wasRejected) {
      Optional<Transfer> holder = holderOf(instruction.uetr());
      return holder.isPresent()
          ? judge(holder.get(), instruction)
          : Status.pending("it is not due until " + conditions.earliest() + "; give it again then");
    }
    List<Leg> legs;
    try {
      legs = legs(instruction, conditions);
    } catch (IllegalArgumentException error) {
      return Status.rejected(Status.NARRATIVE, error.getMessage());
    }
    if (wasRejected) {
      return REJECTED_BEFORE;
    }
    if (bic.isEmpty() && !pairing().bic(conditions.debtorBic()).equals(conditions.debtorBic())) {
      return Status.pending("earlier payments had another DbtrAgt; name this bank in the setting bic");
    }
    Order order = client.draft(legs).withReference(Reference.of(instruction.uetr()));
    Duration left = Duration.between(Instant.now(), conditions.latest());
    Duration lifetime = left.compareTo(provider.quoteLife()) < 0 ? left : provider.quoteLife();
    order = order.withMemo(memos.of(instruction)).withDeadline(client.now().plus(lifetime));
    try {
      return Status.of(outbox.submit(order, it -> collectSignatures(instruction, conditions, it)));
    } catch (NoReceiptException.ReferenceInUse conflict) {
      return afterConflict(instruction, conflict.id());
    } catch (CancellationException stopped) {
      return wasRejected(instruction) ? REJECTED_BEFORE : Status.pending("its time is running out");
    }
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
    boolean isAnothers = holder.filter(it -> !memos.isOf(instruction, it.order().memo())).isPresent();
    if (!status.isRejected()) {
      return status;
    } else if (isAnothers) {
      // A veto has kept only the code of the reason.
      return status.reason().equals(rejection.reason()) ? rejection : status;
    }
    Order veto =
        client
            .order(wallet, wallet.address(), new Amount(provider.buys().code(), 1))
            .withReference(Reference.of(instruction.uetr()))
            .withMemo(new Veto(status.reason(), memos.of(instruction)).memo());
    try {
      vetoes.submit(veto, it -> it.signedBy(wallet.signer()));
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
    return new Pairing(rejections.folder(), rejections.network(), wallet.address(), memos);
  }

  private Optional<Transfer> holderOf(String uetr) throws IOException {
    return outbox.find(wallet.address(), Reference.of(uetr));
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
    return judge(holder, memo -> memos.isOf(instruction, memo));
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

  private boolean wasRejected(Instruction instruction) {
    return memos.allOf(instruction).stream().anyMatch(rejections::mayHold);
  }

  private List<Leg> legs(Instruction it, Conditions conditions) throws InterruptedException {
    boolean mayBeOurs = banks.getOrDefault(conditions.debtorBic(), wallet.address()).equals(wallet.address());
    Part.check(bic.map(conditions.debtorBic()::equals).orElse(mayBeOurs), "DbtrAgt is not this bank");
    Address creditor = banks.get(Bic.of(it.creditorBic()));
    Part.check(creditor != null, "no wallet is known for " + it.creditorBic());
    Amount paid = client.currency(it.currency()).amount(it.amount());
    boolean isExchange = !it.currency().equals(it.creditorCurrency());
    Amount bought = isExchange ? provider.quote(paid, it.creditorCurrency()) : paid;
    Part.check(bought.minorUnits().signum() > 0, "the amount is too small");
    Currency credited = client.currency(it.creditorCurrency());
    conditions.checkExchange(it.amount(), credited.decimal(bought.minorUnits()));
    if (!isExchange) {
      return List.of(new Leg(wallet.address(), creditor, paid));
    }
    return List.of(
        new Leg(wallet.address(), provider.address(), paid),
        new Leg(provider.address(), creditor, bought));
  }

  private Transfer collectSignatures(Instruction it, Conditions conditions, Transfer unsigned) {
    // The outbox dates an order anew when an earlier one has expired.
    Duration lifetime = Duration.between(client.now(), unsigned.order().deadline());
    if (wasRejected(it) || Instant.now().plus(lifetime).isAfter(conditions.latest())) {
      throw new CancellationException();
    }
    Transfer ours = unsigned.signedBy(wallet.signer());
    System.err.println(it.uetr() + " signed by the bank");
    if (unsigned.order().action().legs().size() == 1) {
      return ours;
    }
    Transfer complete = Transfer.parse(provider.cosign(ours.toString()));
    System.err.println(it.uetr() + " signed by the provider");
    return complete;
  }
}
