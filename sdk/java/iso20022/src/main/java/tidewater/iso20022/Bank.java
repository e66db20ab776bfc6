package tidewater.iso20022;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Leg;
import tidewater.NoReceiptException;
import tidewater.Outbox;
import tidewater.Reference;
import tidewater.Transfer;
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
    Wallet wallet,
    Provider provider,
    Map<String, Address> banks,
    String salt) {
  private static final Status UETR_IN_USE =
      Status.rejected("AM05", "this UETR was used for another payment");

  Status settle(Instruction instruction) throws IOException, InterruptedException {
    Reference reference = Reference.of(instruction.uetr());
    Bytes memo = instruction.hash(salt);
    Optional<Transfer> earlier = outbox.find(wallet.address(), reference);
    if (earlier.isPresent() && !earlier.get().order().memo().equals(memo)) {
      return UETR_IN_USE;
    }
    List<Leg> legs;
    try {
      legs = legs(instruction);
    } catch (IllegalArgumentException error) {
      // The settings may have changed since an earlier run, whose payment may have gone through.
      return earlier.isPresent()
          ? outcomeOf(earlier.get())
          : Status.rejected(Status.NARRATIVE, error.getMessage());
    }
    try {
      var order = client.draft(legs).withReference(reference).withMemo(memo);
      order = order.withDeadline(Instant.now().plus(provider.quoteLife()));
      return Status.of(outbox.submit(order, this::collectSignatures));
    } catch (NoReceiptException.ReferenceInUse conflict) {
      // It is this payment at an earlier rate, unless another gateway has just taken the UETR.
      Transfer stored = outbox.find(wallet.address(), reference).orElseThrow();
      return stored.order().memo().equals(memo) ? outcomeOf(stored) : UETR_IN_USE;
    } catch (NoReceiptException | UnavailableException | Provider.Declined doubt) {
      // A provider that declines holds our signature, and can still submit.
      return Status.pending(doubt.getMessage());
    }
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

  private Transfer collectSignatures(Transfer unsigned) {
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
