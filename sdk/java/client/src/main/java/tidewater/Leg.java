package tidewater;

/** One movement of money within a payment. */
public record Leg(Address from, Address to, Amount amount) {
  boolean touches(Address wallet, String currency) {
    return amount.currency().equals(currency) && (from.equals(wallet) || to.equals(wallet));
  }
}
