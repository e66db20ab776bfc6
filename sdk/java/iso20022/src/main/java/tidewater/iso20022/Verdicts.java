package tidewater.iso20022;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidewater.Address;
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
 * <p>A sound one is rejected only once its UETR is used up in the ledger: by its own rejected order, another
 * payment, or a {@link Veto}. Until then a gateway with another outbox could pay it, so it is pending.
 */
final class Verdicts {
  private final Bank bank;
  private final Client client;
  private final Twins twins;
  private final Likeness likeness;

  /** The order that has a UETR in the ledger, or else in the outbox. Without a receipt, it has expired. */
  private record Holder(Order order, Optional<Receipt> receipt, Optional<Proof> proof) {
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
    Optional<Proof> paid = Proof.ifApplied(order, receipt);
    if (paid.isPresent()) {
      return Status.settled(paid.get());
    }
    return receipt.outcome() == Outcome.DUPLICATE_REFERENCE
        ? Status.pending("another gateway has just used this UETR")
        : reject(copy, Refusal.of(receipt));
  }

  /**
   * The outbox has met the order {@code id} under the UETR. It may be this payment at an earlier rate.
   *
   * @throws NoReceiptException.Expired if that order expires, which leaves the UETR free
   */
  Status afterConflict(Copy copy, TransferId id)
      throws NoReceiptException, IOException, InterruptedException {
    Optional<Proof> proof = proofBy(id);
    if (proof.isPresent()) {
      return judge(copy, proof.get());
    }
    client.resolve(id);
    return postpone(copy, "another order had this UETR; give it again");
  }

  /** Pending, unless the ledger has decided. */
  Status postpone(Copy copy, String why) throws NoReceiptException, IOException, InterruptedException {
    Optional<Proof> proof = holderOf(copy).flatMap(Holder::proof);
    return proof.isPresent() ? judge(copy, proof.get()) : Status.pending(why);
  }

  /** Rejected, unless it has been paid or the rejection cannot be made final. */
  Status reject(Copy copy, Refusal refusal) throws NoReceiptException, IOException, InterruptedException {
    Optional<Holder> holder = holderOf(copy);
    Optional<Proof> proof = holder.flatMap(Holder::proof);
    if (proof.isPresent()) {
      Status status = judge(copy, proof.get());
      // A veto has kept only the code of the reason.
      boolean isSame = status.isRejected() && status.reason().equals(refusal.reason());
      return isSame ? Status.rejected(proof.get(), refusal) : status;
    }
    var own = holder.filter(it -> likeness.isOf(copy, it.order()));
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
      Optional<Proof> proof = holder.flatMap(Holder::proof);
      if (proof.isPresent()) {
        return uetrs.size() == 1 ? judge(copy, proof.get()) : Status.rejected(proof.get(), Refusal.UETR_IN_USE);
      } else if (uetrs.size() == 1 && holder.filter(it -> likeness.isOf(copy, it.order())).isPresent()) {
        Refusal refusal = holder.get().refusal().orElse(new Refusal(Status.NARRATIVE, why));
        return veto(copy, holder.get().order().memo(), refusal);
      }
    }
    var copy = new Copy(transaction, uetrs.stream().findFirst().orElse(""), Optional.empty());
    return twins.objectionTo(copy).map(Status::pending).orElse(Status.invalid(why));
  }

  /** The ledger decides between the veto and any payment of another gateway. */
  private Status veto(Copy copy, Bytes terms, Refusal refusal)
      throws NoReceiptException, IOException, InterruptedException {
    try {
      return veto(copy, copy.reference(), terms, refusal);
    } catch (NoReceiptException.ReferenceInUse lostTheRace) {
      return judge(copy, proofBy(lostTheRace.id()).orElseThrow(() -> lostTheRace));
    }
  }

  /** A repeat that has lost the taken id must find the rejection too, so that gets a reference of its own. */
  private Status ofTaken(Copy copy, Proof holder) throws NoReceiptException, IOException, InterruptedException {
    if (copy.instruction().isEmpty()) {
      return Status.rejected(holder, Refusal.UETR_IN_USE);
    }
    Instruction moved = copy.instruction().get().under(bank.memos().of(copy).sha256());
    Bytes terms = bank.memos().of(new Copy(copy.transaction(), moved.uetr(), Optional.of(moved)));
    try {
      return veto(copy, moved.uetr(), terms, Refusal.UETR_IN_USE);
    } catch (NoReceiptException.ReferenceInUse inAnotherCurrency) {
      return rejected(copy, holder, Refusal.UETR_IN_USE);
    }
  }

  private Status veto(Copy copy, String reference, Bytes terms, Refusal refusal)
      throws NoReceiptException, IOException, InterruptedException {
    Bytes memo = new Veto(refusal.reason(), terms).memo();
    String obstacle = "";
    // Before protocol version 6 it must be applied, and this message may have spent all of the first currency.
    for (String currency : bank.payer().spendableCurrencies()) {
      Order veto = bank.payer().toItself(currency, Reference.of(reference), memo);
      try {
        Receipt receipt =
            bank.outbox().startUnfiled(veto, it -> bank.payer().sign(twins.admit(copy, it), Instant.MAX)).await();
        Optional<Proof> proof = receipt.isApplied() ? Proof.ifApplied(veto, receipt) : proofBy(receipt.id());
        if (proof.isPresent()) {
          return rejected(copy, proof.get(), refusal);
        }
        obstacle = receipt.outcome().toString();
      } catch (NoReceiptException.Refused refused) {
        obstacle = refused.reason();
      }
    }
    return Status.pending("it is to be rejected (" + refusal.reason() + ") once a veto can be made: " + obstacle);
  }

  /** The status of a transaction whose UETR this transfer has used up. */
  private Status judge(Copy copy, Proof holder) throws NoReceiptException, IOException, InterruptedException {
    Optional<Veto> veto = Veto.of(holder.order());
    boolean isPaid = holder.receipt().isApplied();
    if (veto.isPresent()) {
      boolean isOwn = likeness.isOf(copy, copy.reference(), veto.get().terms());
      return isOwn ? rejected(copy, holder, new Refusal(veto.get().reason(), Refusal.WAS_REJECTED)) : ofTaken(copy, holder);
    } else if (likeness.isOf(copy, holder.order())) {
      return isPaid ? Status.settled(holder) : rejected(copy, holder, Refusal.of(holder.receipt()));
    }
    Optional<String> doubt = isPaid ? likeness.doubt(copy, holder.order()) : Optional.empty();
    return doubt.isPresent() ? Status.pending(doubt.get()) : ofTaken(copy, holder);
  }

  private Status rejected(Copy copy, Proof proof, Refusal refusal) throws IOException {
    Optional<Bytes> stopped =
        Veto.of(proof.order()).map(Veto::terms)
            .or(() -> Optional.of(proof.order().memo()).filter(it -> !proof.receipt().isApplied() && Memo.showsASalt(proof.order())));
    var memos = Stream.concat(copy.instruction().map(it -> bank.memos().of(copy)).stream(), stopped.stream());
    for (Bytes name : memos.map(Memo::nameOf).distinct().toList()) {
      bank.rejections().add(name);
    }
    return Status.rejected(proof, refusal);
  }

  private Optional<Proof> proofBy(TransferId id) throws NoReceiptException, InterruptedException {
    return client.lookup(id).flatMap(it -> Proof.of(client, it));
  }

  /** Waits until it has ended. A payment from any of the bank's wallets counts before a rejection. */
  private Optional<Holder> holderOf(Copy copy) throws NoReceiptException, IOException, InterruptedException {
    Optional<Holder> holder = holderOf(copy, bank.payer().address());
    for (Address wallet : bank.wallets().others()) {
      Optional<Proof> proof = holder.flatMap(Holder::proof);
      if (proof.filter(it -> it.receipt().isApplied() && Veto.of(it.order()).isEmpty()).isEmpty()) {
        Optional<Holder> other = holderOf(copy, wallet).filter(it -> it.proof().isPresent());
        holder = other.isPresent() ? other : holder;
      }
    }
    return holder;
  }

  private Optional<Holder> holderOf(Copy copy, Address wallet)
      throws NoReceiptException, IOException, InterruptedException {
    Optional<Transfer> found = bank.outbox().find(wallet, Reference.of(copy.reference()));
    if (found.isEmpty()) {
      return Optional.empty();
    }
    try {
      var ended = new LogRecord(found.get(), client.resolve(found.get().id()));
      return Optional.of(new Holder(found.get().order(), Optional.of(ended.receipt()), Proof.of(client, ended)));
    } catch (NoReceiptException.Expired neverTookEffect) {
      return Optional.of(new Holder(found.get().order(), Optional.empty(), Optional.empty()));
    }
  }
}
