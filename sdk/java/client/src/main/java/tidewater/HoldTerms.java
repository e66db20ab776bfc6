package tidewater;

import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/**
 * What a hold keeps, for whom, and who decides until when.
 *
 * @param resolver the wallet that may settle it, or release it early
 * @param expiry at most 30 days ahead. After it nobody can settle, and anyone may release.
 * @param lock the SHA-256 of a secret of 32 bytes, which a settlement must then show
 */
public record HoldTerms(List<Leg> legs, Address resolver, Instant expiry, Optional<Bytes> lock) {
  static final int SECRET_SIZE = 32;

  public HoldTerms {
    legs = new Action.Pay(legs).legs();
    expiry = expiry.truncatedTo(ChronoUnit.MICROS);
    lock.ifPresent(it -> it.sized(SECRET_SIZE));
  }

  public HoldTerms(List<Leg> legs, Address resolver, Instant expiry) {
    this(legs, resolver, expiry, Optional.empty());
  }

  /** Throws IllegalArgumentException unless the transfer places a hold. */
  public static HoldTerms of(Transfer transfer) {
    if (transfer.order().action() instanceof Action.Hold hold) {
      return hold.terms();
    }
    throw new IllegalArgumentException("the transfer " + transfer.id() + " places no hold");
  }

  /** The minor units that settle all of it. */
  public List<BigInteger> whole() {
    return legs.stream().map(leg -> leg.amount().minorUnits()).toList();
  }

  /** So much of the first leg, and the same share of the others, rounded down. */
  public List<BigInteger> part(Amount first) {
    Amount most = legs.get(0).amount();
    if (!first.currency().equals(most.currency())) {
      throw new IllegalArgumentException("the hold's first leg is in " + most.currency());
    }
    return whole().stream()
        .map(it -> it.multiply(first.minorUnits()).divide(most.minorUnits()))
        .toList();
  }
}
