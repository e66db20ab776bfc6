package tidewater.iso20022;

import java.time.Instant;
import java.util.Optional;
import tidewater.Bytes;
import tidewater.LogRecord;
import tidewater.Order;

/**
 * A transaction that a gateway has paid or rejected, as the ledger shows it.
 *
 * <p>One that shares an {@link Alias} with it is its <em>twin</em>, unless each has a UETR of its own, or
 * each a TxId. Nobody here can tell whether twins are one debt or two. So the second is neither paid
 * nor rejected.
 *
 * @param memo for a rejection, that which the payment would have had. For a copy under a paid key, only its {@link Ids}
 */
record Precedent(String reference, Bytes memo, boolean isPaid, Instant time) {
  static Precedent of(LogRecord record) {
    Order order = record.transfer().order();
    Optional<Rejection> rejection = Rejection.of(order);
    boolean isPaid = rejection.isEmpty() && record.receipt().isApplied();
    Bytes memo = rejection.map(Rejection::terms).orElse(Memo.in(order));
    return new Precedent(order.reference().toString(), memo, isPaid, record.transfer().id().deadline());
  }

  boolean hasUetr() {
    return Instruction.isUetr(reference);
  }

  boolean hasTxId() {
    return Ids.in(memo).filter(Ids::hasTransaction).isPresent();
  }

  boolean hasTheSameKindsOfIds(Copy copy) {
    return hasUetr() == copy.hasUetr() && hasTxId() == copy.ids().hasTransaction();
  }

  boolean isTwinOf(Copy copy, Alias shared) {
    boolean bothHaveTxIds = !shared.isTxId() && hasTxId() && copy.ids().hasTransaction();
    return !reference.equals(copy.reference()) && !(hasUetr() && copy.hasUetr()) && !bothHaveTxIds;
  }

  /**
   * Whether it is a twin, or may stand for one: later transactions with its kinds of ids leave the alias to it.
   * So one whose TxId is its EndToEndId stands for other TxIds, even before a copy that has its key.
   */
  boolean standsForATwinOf(Copy copy, Alias shared) {
    return isTwinOf(copy, shared) || !hasUetr() && hasTxId() && !copy.ids().hasTransaction();
  }

  /** Why its twin must wait, and what the sender can do. */
  String objection() {
    boolean isACopy = isPaid && memo.size() == Ids.BYTES;
    String named = isACopy ? "one whose id is paid" : hasUetr() ? "UETR " + reference : "one without a UETR";
    return isPaid || hasUetr() ? "it may repeat " + named + "; give it the ids that it had, or only new ones" : Refusal.MAY_REPEAT;
  }
}
