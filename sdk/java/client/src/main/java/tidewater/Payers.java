package tidewater;

import java.util.List;
import java.util.function.Predicate;

/** Whose reference it is. */
final class Payers {
  private Payers() {}

  /**
   * The debited wallets that are the caller's own, or else all that the order debits. The reference
   * of any other order, such as a hold's end, is its first signer's.
   */
  static List<Address> of(Order order, Predicate<Address> isOwn) {
    List<Address> debited = debitedBy(order);
    List<Address> own = debited.stream().filter(isOwn).toList();
    return debited.isEmpty() ? List.of(order.signers().get(0).wallet()) : own.isEmpty() ? debited : own;
  }

  /** The wallets that a payment or a hold debits. They have not given any other order. */
  static List<Address> debitedBy(Order order) {
    boolean spends = order.action() instanceof Action.Pay || order.action() instanceof Action.Hold;
    List<Leg> legs = spends ? order.action().legs() : List.of();
    return legs.stream().map(Leg::from).distinct().toList();
  }

  /** Whether an order from before a wallet's book has used up its reference. One with claims names only other payers. */
  static boolean include(Address wallet, Transfer made) {
    return made.order().claims().isEmpty() && of(made.order(), OldClaims.namedPayers(made)::contains).contains(wallet);
  }

  /** The same for one of its debits. The end of a hold counts only if an outbox has made it. */
  static boolean countsFor(Address wallet, Transfer debit) {
    boolean isEnding = debit.order().action() instanceof Action.Ending;
    return include(wallet, debit) && (!isEnding || OldClaims.hasOne(debit));
  }
}
