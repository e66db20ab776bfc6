package tidewater.iso20022;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CancellationException;
import tidewater.Action;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Bytes;
import tidewater.HoldTerms;
import tidewater.Leg;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Receipt;
import tidewater.Reference;

/**
 * Puts memos among the wallet's debits, where all its gateways find them.
 *
 * <p>A marker is a hold of more than any balance, which the bank would resolve itself. The ledger keeps that
 * rejection (E33), no statement shows it, and no daily limit counts it. Before protocol version 6, and from an
 * issuer, it is the least payment to itself.
 */
record Markers(Bank bank) {
  private static final BigInteger MOST = BigInteger.TWO.pow(Long.SIZE).subtract(BigInteger.ONE);
  private static final String PREFIX = "gateway:";
  private static final int RANDOM_BYTES = 6;

  /** Gives their receipts, in the same order. */
  List<Receipt> make(List<Bytes> memos) throws NoReceiptException, IOException, InterruptedException {
    var started = new ArrayList<Outbox.Started>();
    for (Bytes memo : memos) {
      started.add(start(memo, bank.payer().spendableCurrencies(), true));
    }
    var receipts = new ArrayList<Receipt>();
    for (Outbox.Started it : started) {
      receipts.add(it.await());
    }
    return receipts;
  }

  /** An outbox returns only a receipt that has used up the reference, and so is among the debits. */
  private Outbox.Started start(Bytes memo, List<String> currencies, boolean mayExpire)
      throws NoReceiptException, IOException, InterruptedException {
    Outbox.Started started = bank.outbox().startUnfiled(order(memo, currencies.get(0)), bank.payer()::signAlone);
    return () -> {
      try {
        return started.await();
      } catch (NoReceiptException.Expired stalled) {
        if (!mayExpire) {
          throw stalled;
        }
        return start(memo, currencies, false).await();
      } catch (NoReceiptException.Refused refused) {
        if (currencies.size() == 1) {
          throw new CancellationException(refused.reason());
        }
        return start(memo, currencies.subList(1, currencies.size()), mayExpire).await();
      }
    };
  }

  private Order order(Bytes memo, String currency) throws InterruptedException {
    byte[] random = Arrays.copyOf(Reference.random().bytes().toArray(), RANDOM_BYTES);
    Order least = bank.payer().toItself(currency, Reference.of(PREFIX + Base64.getEncoder().encodeToString(random)), memo);
    Address own = bank.payer().address();
    if (!bank.client().keepsRejections() || bank.client().currency(currency).issuer().equals(own)) {
      return least;
    }
    var legs = List.of(new Leg(own, own, new Amount(currency, MOST)));
    var hold = new Action.Hold(new HoldTerms(legs, own, least.deadline().plus(Duration.ofDays(1))));
    return new Order(least.network(), least.reference(), least.deadline(), memo, least.signers(), hold);
  }
}
