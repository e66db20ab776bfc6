package tidewater.iso20022;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.LogRecord;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Outcome;
import tidewater.Receipt;
import tidewater.Reference;
import tidewater.Transfer;
import tidewater.TransferId;

/**
 * Gives the transactions of a pacs.008 their final statuses.
 *
 * <p>A sound one is rejected only once the ledger has applied something else under its UETR: another
 * payment, or a {@link Veto}. Until then a gateway with another outbox could pay it, so it is pending.
 */
final class Verdicts {
  private final Bank bank;
  private final Client client;
  private final Twins twins;
  private final Likeness likeness;

  /** The order that has a UETR in the ledger, or else in the outbox. Without a receipt, it has expired. */
  private record Holder(Transfer transfer, Optional<Receipt> receipt) {
    Optional<Applied> applied() {
      return receipt.flatMap(it -> Applied.of(transfer.order(), it));
    }

    Optional<Refusal> refusal() {
      return receipt.filter(it -> it.outcome() != Outcome.DUPLICATE_REFERENCE).map(Refusal::of);
    }
  }

  Verdicts(Bank bank, Twins twins) {
    this.bank = bank;
    this.client = bank.client();
    this.twins = twins;
    this.likeness = new Likeness(bank);
  }

  Status afterReceipt(Copy copy, Order order, Receipt receipt)
      throws NoReceiptException, IOException, InterruptedException {
    Optional<Applied> paid = Applied.of(order, receipt);
    if (paid.isPresent()) {
      return Status.settled(paid.get());
    }
    return receipt.outcome() == Outcome.DUPLICATE_REFERENCE
        ? Status.pending("another gateway has just used this UETR")
        : reject(copy, Refusal.of(receipt));
  }

  /** The outbox has met the order {@code id} under the UETR. It may be this payment at an earlier rate. */
  Status afterConflict(Copy copy, TransferId id)
      throws NoReceiptException, IOException, InterruptedException {
    Optional<Applied> paid = client.lookup(id).filter(this::isThisBanks).flatMap(Applied::of);
    if (paid.isPresent()) {
      return judge(copy, paid.get());
    }
    if (find(copy).filter(it -> it.id().equals(id) && !likeness.isOf(copy, it.order())).isEmpty()) {
      // A kill may have left it under the provider alone. If it expires, the payment is made anew.
      client.resolve(id);
    }
    return reject(copy, Refusal.UETR_IN_USE);
  }

  /** Pending, unless the ledger has decided. */
  Status postpone(Copy copy, String why) throws NoReceiptException, IOException, InterruptedException {
    Optional<Applied> applied = holderOf(copy).flatMap(Holder::applied);
    return applied.isPresent() ? judge(copy, applied.get()) : Status.pending(why);
  }

  /** Rejected, unless it has been paid or the rejection cannot be made final. */
  Status reject(Copy copy, Refusal refusal) throws NoReceiptException, IOException, InterruptedException {
    Optional<Holder> holder = holderOf(copy);
    Optional<Applied> applied = holder.flatMap(Holder::applied);
    if (applied.isPresent()) {
      Status status = judge(copy, applied.get());
      // A veto has kept only the code of the reason.
      boolean isSame = status.isRejected() && status.reason().equals(refusal.reason());
      return isSame ? Status.rejected(applied.get(), refusal) : status;
    }
    var own = holder.filter(it -> likeness.isOf(copy, it.transfer().order()));
    return veto(copy, bank.memos().of(copy), own.flatMap(Holder::refusal).orElse(refusal));
  }

  /**
   * No gateway pays an invalid transaction, but a sound copy may have been signed. "Invalid" would then
   * tell the debtor to pay again, so the two must end alike.
   */
  Status ofInvalid(Part transaction, String why)
      throws NoReceiptException, IOException, InterruptedException {
    List<String> uetrs = Instruction.uetrsOf(transaction);
    for (String uetr : uetrs) {
      var copy = new Copy(transaction, uetr, Optional.empty());
      Optional<Holder> holder = holderOf(copy);
      Optional<Applied> applied = holder.flatMap(Holder::applied);
      if (applied.isPresent()) {
        return uetrs.size() == 1 ? judge(copy, applied.get()) : Status.rejected(applied.get(), Refusal.UETR_IN_USE);
      } else if (uetrs.size() == 1 && holder.filter(it -> likeness.isOf(copy, it.transfer().order())).isPresent()) {
        Refusal refusal = holder.get().refusal().orElse(new Refusal(Status.NARRATIVE, why));
        return veto(copy, holder.get().transfer().order().memo(), refusal);
      }
    }
    var copy = new Copy(transaction, uetrs.stream().findFirst().orElse(""), Optional.empty());
    return twins.objectionTo(copy).map(Status::pending).orElse(Status.invalid(why));
  }

  /** The ledger decides between the veto and any payment of another gateway. */
  private Status veto(Copy copy, Bytes terms, Refusal refusal)
      throws NoReceiptException, IOException, InterruptedException {
    Bytes memo = new Veto(refusal.reason(), terms).memo();
    Outcome outcome = null;
    try {
      // This message may have spent all of the first, or that account may be frozen.
      for (String currency : bank.payer().spendableCurrencies()) {
        Order veto = bank.payer().toItself(currency, Reference.of(copy.reference()), memo);
        Receipt receipt =
            bank.outbox().startUnfiled(veto, it -> bank.payer().sign(twins.admit(copy, it), Instant.MAX)).await();
        Optional<Applied> applied = Applied.of(veto, receipt);
        if (applied.isPresent()) {
          return rejected(copy, applied.get(), refusal);
        }
        outcome = receipt.outcome();
      }
    } catch (NoReceiptException.ReferenceInUse lostTheRace) {
      return judge(copy, client.lookup(lostTheRace.id()).flatMap(Applied::of).orElseThrow(() -> lostTheRace));
    }
    return Status.pending(
        "it is refused (" + refusal.reason() + "), but that is final only once the bank can spend: " + outcome);
  }

  /** The status of a transaction whose UETR this transfer has used up. */
  private Status judge(Copy copy, Applied holder) throws IOException, InterruptedException {
    Optional<Veto> veto = Veto.of(holder.order());
    if (veto.isPresent()) {
      boolean isOwn = likeness.isOf(copy, copy.reference(), veto.get().terms());
      return rejected(copy, holder, isOwn ? new Refusal(veto.get().reason(), Refusal.WAS_REJECTED) : Refusal.UETR_IN_USE);
    } else if (likeness.isOf(copy, holder.order())) {
      return Status.settled(holder);
    }
    Optional<String> doubt = likeness.doubt(copy, holder.order());
    return doubt.isPresent() ? Status.pending(doubt.get()) : rejected(copy, holder, Refusal.UETR_IN_USE);
  }

  private Status rejected(Copy copy, Applied proof, Refusal refusal) throws IOException {
    if (copy.instruction().isPresent()) {
      bank.rejections().add(bank.memos().of(copy.instruction().get()));
    }
    return Status.rejected(proof, refusal);
  }

  private boolean isThisBanks(LogRecord record) {
    return record.transfer().order().signers().get(0).wallet().equals(bank.payer().address());
  }

  private Optional<Transfer> find(Copy copy) throws IOException {
    return bank.outbox().find(bank.payer().address(), Reference.of(copy.reference()));
  }

  /** Waits until it has ended. */
  private Optional<Holder> holderOf(Copy copy) throws NoReceiptException, IOException, InterruptedException {
    Optional<Transfer> found = find(copy);
    if (found.isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(new Holder(found.get(), Optional.of(client.resolve(found.get().id()))));
    } catch (NoReceiptException.Expired neverTookEffect) {
      return Optional.of(new Holder(found.get(), Optional.empty()));
    }
  }
}
