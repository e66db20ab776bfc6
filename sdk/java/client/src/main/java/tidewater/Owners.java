package tidewater;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Whose reference it is. Filing, reading and signing all go by this. */
final class Owners {
  private Owners() {}

  /**
   * The debited wallets that are the caller's own, or else all that the order debits. The reference
   * of any other order, such as a hold's end, is its signer's.
   */
  static List<Address> of(Order order, Predicate<Address> isOwn) {
    List<Address> debited = Layout.debitedBy(order);
    List<Address> own = debited.stream().filter(isOwn).toList();
    return debited.isEmpty() ? List.of(order.signers().get(0).wallet()) : own.isEmpty() ? debited : own;
  }

  /** Whether an order that has been made uses up the reference of this wallet. */
  static boolean include(Address wallet, Transfer made) {
    return of(made.order(), Layout.namedPayers(made)::contains).contains(wallet);
  }

  /** The same for one of its debits. The end of a hold counts only if an outbox has made it. */
  static boolean countsFor(Address wallet, Transfer debit) {
    boolean isEnding = debit.order().action() instanceof Action.Ending;
    return include(wallet, debit) && (!isEnding || Layout.hasClaim(debit));
  }

  /** All that any caller could take for its owners, in the order that all writers keep. */
  static List<Address> filingWallets(Order order) {
    return of(order, any -> true).stream().sorted(Comparator.comparing(Address::toString)).toList();
  }
}
