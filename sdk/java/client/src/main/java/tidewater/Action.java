package tidewater;

import java.util.List;

/** What an order does. */
public sealed interface Action {
  /** The money that it moves, if it is applied. */
  default List<Leg> legs() {
    return List.of();
  }

  /** The legs apply in order, or none does. */
  record Pay(List<Leg> legs) implements Action {
    public static final int MAX_LEGS = 8;

    public Pay {
      legs = List.copyOf(legs);
      if (legs.isEmpty() || legs.size() > MAX_LEGS) {
        throw new IllegalArgumentException("a payment has from 1 to " + MAX_LEGS + " legs");
      }
    }
  }

  /** Changes one setting of a wallet. The first change locks a reserve in {@code currency}. */
  record Change(Address wallet, String currency, long sequence, Setting setting)
      implements Action {}

  /** An issuer freezes or thaws an account in its own currency. */
  record Freeze(Address wallet, String currency, long sequence, boolean frozen) implements Action {}

  /** A kind that is newer than this library. */
  record Other(Bytes bytes) implements Action {}
}
