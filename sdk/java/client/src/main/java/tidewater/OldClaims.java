package tidewater;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Reads the claims that an order's deadline made before there were books (E22), for a wallet's earlier debits. */
final class OldClaims {
  /**
   * A payment whose deadline has this fraction of a second claims its reference. Each further
   * microsecond names one more of its first signers as a payer.
   */
  private static final int CLAIMING_MICROS = 999_983;
  private static final Set<Outcome> NOT_KEPT =
      EnumSet.of(
          Outcome.WRONG_KEY, Outcome.APPROVAL_REQUIRED, Outcome.DUPLICATE_REFERENCE, Outcome.NO_ACCOUNT, Outcome.STALE_BOOK);

  private OldClaims() {}

  /** The latest deadline up to this time with which an order claims nothing. */
  static Instant notClaiming(Instant time) {
    int count = payerCount(time);
    boolean claims = 0 <= count && count <= Action.Pay.MAX_LEGS;
    return time.truncatedTo(ChronoUnit.MICROS).minus(claims ? count + 1 : 0, ChronoUnit.MICROS);
  }

  static boolean hasOne(Transfer transfer) {
    Instant deadline = transfer.order().deadline();
    return Layout.isOrderWithoutClaims(transfer.bytes()) && !notClaiming(deadline).equals(deadline);
  }

  /** The wallets for which it claims its reference by name, if any. */
  static List<Address> namedPayers(Transfer transfer) {
    Order order = transfer.order();
    int count = hasOne(transfer) ? payerCount(order.deadline()) : 0;
    var first = order.signers().stream().limit(count).map(Order.Party::wallet);
    List<Address> named = first.filter(Payers.debitedBy(order)::contains).toList();
    return named.size() == count ? named : List.of();
  }

  /** The currencies in which a wallet counts this entry of the log among its debits (E23, E33). */
  static List<String> debitedCurrencies(Address wallet, LogRecord record, Chain chain) {
    var legs = record.transfer().order().action().legs().stream();
    var all = legs.filter(it -> it.from().equals(wallet)).map(it -> it.amount().currency());
    Receipt receipt = record.receipt();
    if (receipt.isApplied()) {
      return all.toList();
    }
    boolean isKept = !NOT_KEPT.contains(receipt.outcome()) && chain.committeeAt(receipt.height()).keepsRejections;
    return all.limit(isKept && namedPayers(record.transfer()).contains(wallet) ? 1 : 0).toList();
  }

  private static int payerCount(Instant deadline) {
    return deadline.getNano() / 1000 - CLAIMING_MICROS;
  }
}
