package tidewater;

import java.time.Duration;
import java.time.Instant;

/** Tells the repeat of an order from another order under the same reference. */
final class Repeats {
  /** More than any order's lifetime. A repeat's expiry may be off by as much. */
  private static final Duration BEYOND_ANY_LIFETIME = Duration.ofMinutes(15);
  private static final Bytes VETO_MEMO = Bytes.fromText("rejected before version 6");

  private Repeats() {}

  /** A repeat gives a hold the same expiry, or counts the same life from a later moment. */
  static boolean isRepeat(Order order, Order first) {
    Action action = order.action();
    if (first.action() instanceof Action.Hold held && action instanceof Action.Hold hold) {
      HoldTerms it = hold.terms();
      Instant expiry = held.terms().expiry();
      Duration gap = Duration.between(expiry, it.expiry());
      Duration ofLives = gap.minus(Duration.between(first.deadline(), order.deadline()));
      if (gap.abs().compareTo(BEYOND_ANY_LIFETIME) <= 0
          || ofLives.abs().compareTo(BEYOND_ANY_LIFETIME) <= 0) {
        action = new Action.Hold(new HoldTerms(it.legs(), it.resolver(), expiry, it.lock()));
      }
    }
    return first.action().equals(action) && first.memo().equals(order.memo()) || isVeto(first);
  }

  /** By such a hold, a release without books had the ledger keep the rejection of any order under a reference. */
  private static boolean isVeto(Order it) {
    return it.memo().equals(VETO_MEMO)
        && it.action().legs().stream().anyMatch(leg -> leg.amount().minorUnits().bitCount() == Long.SIZE);
  }
}
