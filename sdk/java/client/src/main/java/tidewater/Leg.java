package tidewater;

/** One movement of money within a payment. */
public record Leg(Address from, Address to, Amount amount) {
  /** Stands in legs and statements for the place where held money is. */
  public static final Address HELD = new Address(Bytes.fromHex("01" + "00".repeat(31)));

  boolean touches(Address wallet, String currency) {
    return amount.currency().equals(currency) && (from.equals(wallet) || to.equals(wallet));
  }
}
