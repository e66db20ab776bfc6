package tidewater;

/**
 * Asks the ledger to use up a key in a wallet's book. It does so only if {@code head} is recent, and
 * no later entry has the key (docs/spec/ledger.md).
 *
 * @param head that of the book in which the key was searched for
 */
public record Claim(Address wallet, Bytes head, Reference key) {
  public static final int MOST_IN_AN_ORDER = 8;
  static final int HEAD_SIZE = 20;

  public Claim {
    head.sized(HEAD_SIZE);
  }
}
