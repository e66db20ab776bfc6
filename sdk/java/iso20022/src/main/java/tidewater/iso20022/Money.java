package tidewater.iso20022;

import java.math.BigDecimal;
import tidewater.Amount;
import tidewater.Client;

/** An amount as a message gives it. Its value has no zeros at the end. */
record Money(BigDecimal value, String currency) {
  static final String CURRENCY = "[A-Z]{3}";
  static final int FRACTION_DIGITS = 5;

  Money {
    value = value.stripTrailingZeros();
  }

  /** Throws IllegalArgumentException if it is missing or malformed. */
  static Money of(Part part, String path) {
    String currency = part.one(path).currency();
    Part.check(Part.matches(currency, CURRENCY), path + "/@Ccy is malformed");
    return new Money(part.decimal(path, FRACTION_DIGITS), currency);
  }

  static Money of(Client client, Amount amount) throws InterruptedException {
    return new Money(client.currency(amount.currency()).decimal(amount.minorUnits()), amount.currency());
  }

  /** Such as 25.5USD. */
  @Override
  public String toString() {
    return value.toPlainString() + currency;
  }

  /** Those after the point by ISO 4217, and two for a currency that it does not list. */
  int usualDigits() {
    try {
      return Math.max(java.util.Currency.getInstance(currency).getDefaultFractionDigits(), 0);
    } catch (IllegalArgumentException unlisted) {
      return 2;
    }
  }
}
