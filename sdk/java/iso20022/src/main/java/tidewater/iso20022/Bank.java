package tidewater.iso20022;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Leg;
import tidewater.NoReceiptException;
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
 * <p>The UETR is the payment's reference, so the outbox pays it at most once.
 */
record Bank(
    Client client,
    Outbox outbox,
    Rejections rejections,
    Wallet wallet,
    Provider provider,
    Map<String, Address> banks,
    Memo memos) {
  private static final Status UETR_IN_USE =
      Status.rejected("AM05", "this UETR was used for another payment");
  private static final Status REJECTED_BEFORE =
      Status.rejected(Status.NARRATIVE, "it was rejected before, and needs a new UETR");

  Status settle(Part transaction) throws InterruptedException {
    try {
      new Pairing(rejections.folder(), rejections.network(), wallet.address(), memos).check();
      Instruction instruction;
      try {
        instruction = Instruction.of(transaction);
      } catch (IllegalArgumentException error) {
        return refuse(transaction, error.getMessage());
      }
      return settle(instruction);
    } catch (IOException error) {
      return Status.pending("the outbox cannot be used: " + error.getMessage());
    }
  }

  /**
   * An invalid transaction is not paid, but its UETR may have been: by a sound copy, or under other
   * settings. "Invalid" would then tell the debtor to pay again, and "settled" is true only if this
   * is that payment.
   */
  private Status refuse(Part transaction, String why) throws IOException, InterruptedException {
    List<String> uetrs = Instruction.uetrsOf(transaction);
    for (String uetr : uetrs) {
      Optional<Transfer> earlier = outbox.find(wallet.address(), Reference.of(uetr));
      if (earlier.isPresent()) {
        Bytes memo = earlier.get().order().memo();
        boolean isSame = uetrs.size() == 1 && memos.agreesWith(transaction, uetr, memo);
        return isSame ? outcomeOf(earlier.get()) : UETR_IN_USE;
      }
    }
    return Status.rejected(Status.NARRATIVE, why);
  }

  private Status settle(Instruction instruction) throws IOException, InterruptedException {
    Reference reference = Reference.of(instruction.uetr());
    Optional<Transfer> earlier = outbox.find(wallet.address(), reference);
    Bytes memo = earlier.map(it -> it.order().memo()).orElse(memos.of(instruction));
    if (!memos.isOf(instruction, memo)) {
      return rejectForGood(instruction, UETR_IN_USE);
    }
    boolean wasRejected = rejections.mayHold(memos.of(instruction));
    List<Leg> legs;
    try {
      legs = legs(instruction);
    } catch (IllegalArgumentException error) {
      return rejectForGood(instruction, Status.rejected(Status.NARRATIVE, error.getMessage()));
    }
    if (wasRejected) {
      return rejectForGood(instruction, REJECTED_BEFORE);
    }
    try {
      var order = client.draft(legs).withReference(reference).withMemo(memo);
      order = order.withDeadline(client.now().plus(provider.quoteLife()));
      return Status.of(outbox.submit(order, it -> collectSignatures(instruction, it)));
    } catch (NoReceiptException.ReferenceInUse conflict) {
      return afterConflict(instruction, conflict.id());
    } catch (CancellationException rejectedMeanwhile) {
      return rejectForGood(instruction, REJECTED_BEFORE);
    } catch (NoReceiptException | UnavailableException | Provider.Declined doubt) {
      // A provider that declines holds our signature, and can still submit.
      return Status.pending(doubt.getMessage());
    }
  }

  /**
   * For a reason that another gateway may not see, as one with other settings. That one may have
   * signed it just now. So this notes the rejection and then looks for an order, and a signer does
   * the reverse.
   */
  private Status rejectForGood(Instruction instruction, Status rejection)
      throws IOException, InterruptedException {
    rejections.add(memos.of(instruction));
    Optional<Transfer> stored = outbox.find(wallet.address(), Reference.of(instruction.uetr()));
    if (stored.isEmpty()) {
      return rejection;
    } else if (!memos.isOf(instruction, stored.get().order().memo())) {
      return UETR_IN_USE;
    }
    try {
      return Status.of(client.resolve(stored.get().id()));
    } catch (NoReceiptException.Expired neverTookEffect) {
      return rejection;
    } catch (NoReceiptException doubt) {
      return Status.pending(doubt.getMessage());
    }
  }

  /** It is this payment at an earlier rate, unless another gateway has just taken the UETR. */
  private Status afterConflict(Instruction instruction, TransferId holder)
      throws IOException, InterruptedException {
    Reference reference = Reference.of(instruction.uetr());
    Optional<Transfer> stored = outbox.find(wallet.address(), reference);
    if (stored.isEmpty()) {
      // A kill has left it under the provider alone. Once it has expired, a repeat would be paid.
      try {
        client.resolve(holder);
      } catch (NoReceiptException doubt) {
        return Status.pending(doubt.getMessage());
      }
      // Or it is another bank's payment, which would not be in the way of another provider.
      return rejectForGood(instruction, UETR_IN_USE);
    }
    boolean isSame = memos.isOf(instruction, stored.get().order().memo());
    return isSame ? outcomeOf(stored.get()) : rejectForGood(instruction, UETR_IN_USE);
  }

  private List<Leg> legs(Instruction it) throws InterruptedException {
    Address creditor = banks.get(it.creditorBic());
    if (creditor == null) {
      throw new IllegalArgumentException("no wallet is known for " + it.creditorBic());
    }
    Amount paid = client.currency(it.currency()).amount(it.amount());
    Amount bought = provider.quote(paid, it.creditorCurrency());
    if (bought.minorUnits().signum() == 0) {
      throw new IllegalArgumentException("the amount is too small");
    }
    return List.of(
        new Leg(wallet.address(), provider.address(), paid),
        new Leg(provider.address(), creditor, bought));
  }

  private Transfer collectSignatures(Instruction instruction, Transfer unsigned) {
    if (rejections.mayHold(memos.of(instruction))) {
      throw new CancellationException();
    }
    Reference uetr = unsigned.order().reference();
    String ours = unsigned.signedBy(wallet.signer()).toString();
    System.err.println(uetr + " signed by the bank");
    Transfer complete = Transfer.parse(provider.cosign(ours));
    System.err.println(uetr + " signed by the provider");
    return complete;
  }

  /** If it expires, the next run makes a new payment at the new rate. */
  private Status outcomeOf(Transfer earlier) throws InterruptedException {
    try {
      return Status.of(client.resolve(earlier.id()));
    } catch (NoReceiptException doubt) {
      return Status.pending(doubt.getMessage());
    }
  }
}
