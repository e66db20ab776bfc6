package tidewater;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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

  /** An issuer takes money from a frozen account. The leg goes from that account to the issuer. */
  record Seize(Leg leg) implements Action {
    @Override
    public List<Leg> legs() {
      return List.of(leg);
    }
  }

  /** Takes money from its senders, and keeps it until it is settled or released. */
  record Hold(HoldTerms terms) implements Action {
    @Override
    public List<Leg> legs() {
      return terms.legs().stream().map(it -> new Leg(it.from(), Leg.HELD, it.amount())).toList();
    }
  }

  /** Ends a hold. */
  sealed interface Ending extends Action {
    /** The transfer that placed it. */
    TransferId hold();

    HoldTerms terms();
  }

  /** Pays a hold out, with so many minor units for each of its legs. The rest goes back. */
  record Settle(HoldTerms terms, TransferId hold, List<BigInteger> amounts, Optional<Bytes> secret)
      implements Ending {
    public Settle {
      amounts = List.copyOf(amounts);
      amounts.forEach(Amount::checkRange);
      secret.ifPresent(it -> it.sized(HoldTerms.SECRET_SIZE));
      if (amounts.size() != terms.legs().size()) {
        throw new IllegalArgumentException("a settlement has one amount for each leg");
      }
    }

    /** It gives all back, and then pays. */
    @Override
    public List<Leg> legs() {
      var legs = new ArrayList<>(new Release(terms, hold).legs());
      for (int index = 0; index < amounts.size(); index++) {
        Leg leg = terms.legs().get(index);
        var paid = new Amount(leg.amount().currency(), amounts.get(index));
        if (paid.minorUnits().signum() > 0) {
          legs.add(new Leg(leg.from(), leg.to(), paid));
        }
      }
      return List.copyOf(legs);
    }
  }

  /** Gives all of a hold back. */
  record Release(HoldTerms terms, TransferId hold) implements Ending {
    @Override
    public List<Leg> legs() {
      return terms.legs().stream().map(it -> new Leg(Leg.HELD, it.from(), it.amount())).toList();
    }
  }

  /** Moves nothing. It uses up the keys that its order claims, and leaves them unpaid. */
  record Note() implements Action {}

  /** A kind that is newer than this library. */
  record Other(Bytes bytes) implements Action {}
}
