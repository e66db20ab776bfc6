package tidewater;

import java.math.BigInteger;

/** Money, in minor units such as cents. {@link Currency} turns it into decimals and back. */
public record Amount(String currency, BigInteger minorUnits) {
  public Amount {
    checkCurrency(currency);
    checkRange(minorUnits);
  }

  static void checkRange(BigInteger minorUnits) {
    if (minorUnits.signum() < 0 || minorUnits.bitLength() > Long.SIZE) {
      throw new IllegalArgumentException("an amount is from 0 to 2^64 - 1 minor units");
    }
  }

  public Amount(String currency, long minorUnits) {
    this(currency, BigInteger.valueOf(minorUnits));
  }

  static String checkCurrency(String code) {
    if (code.length() != 3 || !code.chars().allMatch(it -> 'A' <= it && it <= 'Z')) {
      throw new IllegalArgumentException("a currency is three capital letters, such as USD");
    }
    return code;
  }
}
