package tidewater;

import java.util.List;

/** What the owner of a wallet can change. A new key signs the change as well. */
public sealed interface Setting {
  /** The key that signs the wallet's payments. */
  record SigningKey(Address key) implements Setting {}

  /** The key that can change any setting, such as after a theft. It signs no payments. */
  record RecoveryKey(Address key) implements Setting {}

  /** Whether the wallet must sign the payments that credit it. */
  record Consent(boolean isRequired) implements Setting {}

  /**
   * Any {@code threshold} of up to 8 keys act for the wallet. Its other keys then count for nothing.
   *
   * @param dailyLimits what all orders of a day in UTC may spend, if each has fewer keys than that
   */
  record Policy(List<Address> keys, int threshold, List<Amount> dailyLimits) implements Setting {
    public Policy {
      keys = List.copyOf(keys);
      dailyLimits = List.copyOf(dailyLimits);
    }
  }

  /** Ends a policy. The order's first signer is then the wallet's only key. */
  record NoPolicy() implements Setting {}
}
