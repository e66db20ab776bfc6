package tidewater;

/** What the owner of a wallet can change. A new key signs the change as well. */
public sealed interface Setting {
  /** The key that signs the wallet's payments. */
  record SigningKey(Address key) implements Setting {}

  /** The key that can change any setting, such as after a theft. It signs no payments. */
  record RecoveryKey(Address key) implements Setting {}

  /** Whether the wallet must sign the payments that credit it. */
  record Consent(boolean isRequired) implements Setting {}
}
