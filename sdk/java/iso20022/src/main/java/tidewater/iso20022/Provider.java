package tidewater.iso20022;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import tidewater.Action;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Currency;
import tidewater.Leg;
import tidewater.Transfer;
import tidewater.Wallet;

/**
 * A liquidity provider, which sells one currency for another at a fixed rate. It trusts nothing that
 * the bank says, and reads the payment from the very bytes that it is asked to sign.
 */
record Provider(
    Wallet wallet,
    Currency buys,
    Currency sells,
    BigDecimal rate,
    Duration quoteLife,
    InstantSource clock) {
  static final class Declined extends RuntimeException {
    Declined() {
      super("the provider declined to sign");
    }
  }

  Address address() {
    return wallet.address();
  }

  /** What it gives for {@code offered}. */
  Amount quote(Amount offered, String wanted) {
    if (!offered.currency().equals(buys.code()) || !wanted.equals(sells.code())) {
      throw new IllegalArgumentException("no provider exchanges these currencies");
    }
    BigDecimal exact = buys.decimal(offered.minorUnits()).multiply(rate);
    return sells.amount(exact.setScale(sells.exponent(), RoundingMode.DOWN));
  }

  /** It signs last, since whoever does can choose until the deadline whether to go ahead. */
  String cosign(String partlySigned) {
    Transfer transfer = Transfer.parse(partlySigned);
    boolean isInTime = transfer.order().deadline().isBefore(clock.instant().plus(quoteLife));
    boolean isLast = transfer.missing().equals(List.of(wallet.party()));
    boolean isFair = transfer.order().action() instanceof Action.Pay pay && isAtMyRate(pay.legs());
    boolean usesItsKeys = transfer.order().claims().stream().anyMatch(it -> it.wallet().equals(address()));
    if (!isInTime || !isLast || !isFair || usesItsKeys) {
      throw new Declined();
    }
    return transfer.signedBy(wallet.signer()).toString();
  }

  private boolean isAtMyRate(List<Leg> legs) {
    if (legs.size() != 2) {
      return false;
    }
    Leg in = legs.get(0);
    Leg out = legs.get(1);
    return in.to().equals(address())
        && !in.from().equals(address())
        && in.amount().currency().equals(buys.code())
        && out.amount().equals(quote(in.amount(), sells.code()));
  }
}
