package tidewater.iso20022;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tidewater.Action;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Currency;
import tidewater.Leg;
import tidewater.Order.Party;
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
    InstantSource clock)
    implements Firms {
  Address address() {
    return wallet.address();
  }

  @Override
  public Quote quoteFor(Amount offered, String wanted) {
    return new Quote(address(), quote(offered, wanted));
  }

  /** Its rate is the bank's own setting. */
  @Override
  public void checkPrice(Money paid, Money bought, boolean isBound) {}

  @Override
  public Optional<Duration> orderLife() {
    return Optional.of(quoteLife);
  }

  @Override
  public List<Party> signersOf(Address named) {
    return named.equals(address()) ? List.of(wallet.party()) : List.of();
  }

  @Override
  public boolean asks(Address payee) {
    return false;
  }

  @Override
  public Transfer sign(Transfer unsigned, Optional<Details> details, UnaryOperator<Transfer> own) {
    return Transfer.parse(cosign(own.apply(unsigned).toString()));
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
      throw new Declined("the provider declined to sign", Optional.empty());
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
