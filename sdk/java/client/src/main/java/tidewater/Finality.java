package tidewater;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Which receipts are final for a reference, and not only for their own transfer. */
final class Finality {
  private static final Set<Outcome> NOT_KEPT =
      EnumSet.of(
          Outcome.WRONG_KEY, Outcome.APPROVAL_REQUIRED, Outcome.DUPLICATE_REFERENCE, Outcome.NO_ACCOUNT);

  private Finality() {}

  /** The currencies in which a wallet counts this entry of the log among its debits (E23, E33). */
  static List<String> debitedCurrencies(Address wallet, LogRecord record, Chain chain) {
    var legs = record.transfer().order().action().legs().stream();
    var all = legs.filter(it -> it.from().equals(wallet)).map(it -> it.amount().currency());
    return record.receipt().isApplied()
        ? all.toList()
        : all.limit(keepers(record, chain).contains(wallet) ? 1 : 0).toList();
  }

  static boolean usesUpReference(LogRecord record, Chain chain) {
    Outcome outcome = record.receipt().outcome();
    boolean isGone = outcome == Outcome.NO_HOLD || outcome == Outcome.HOLD_EXPIRED;
    return outcome == Outcome.APPLIED
        || isGone && record.transfer().order().action() instanceof Action.Ending
        || !keepers(record, chain).isEmpty();
  }

  /** The wallets for which the ledger has kept a rejection. */
  private static List<Address> keepers(LogRecord rejected, Chain chain) {
    Receipt receipt = rejected.receipt();
    boolean isKept =
        !NOT_KEPT.contains(receipt.outcome()) && chain.committeeAt(receipt.height()).keepsRejections;
    return isKept ? Layout.namedPayers(rejected.transfer()) : List.of();
  }
}
