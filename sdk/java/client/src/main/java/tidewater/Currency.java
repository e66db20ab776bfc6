package tidewater;

import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * A currency, as the network carries it.
 *
 * @param exponent the number of digits after the point
 * @param reserve the minor units that an account must keep for as long as it exists
 */
public record Currency(String code, int exponent, Address issuer, BigInteger reserve) {
  /** Reads a decimal such as "25.00". */
  public Amount amount(String decimal) {
    if (!decimal.matches("[0-9]+(\\.[0-9]+)?")) {
      throw new IllegalArgumentException("write an amount as digits and a point, such as 25.00");
    }
    // "1.000" is a thousand to some, so even zeros beyond the minor unit are refused.
    return exact(new BigDecimal(decimal));
  }

  /** Never rounds: a fraction of a minor unit is an IllegalArgumentException. */
  public Amount amount(BigDecimal decimal) {
    return exact(decimal.stripTrailingZeros());
  }

  private Amount exact(BigDecimal decimal) {
    if (decimal.scale() > exponent) {
      throw new IllegalArgumentException(code + " has " + exponent + " digits after the point");
    }
    return new Amount(code, decimal.movePointRight(exponent).toBigIntegerExact());
  }

  public BigDecimal decimal(BigInteger minorUnits) {
    return new BigDecimal(minorUnits, exponent);
  }
}
