package tidewater;

/**
 * An Ed25519 key, wherever it is kept. Implement this for a hardware security module (HSM).
 *
 * <p>With PKCS #11, the mechanism is {@code CKM_EDDSA} without parameters. With a JCA provider, the
 * algorithm is {@code Ed25519}.
 */
public interface Signer {
  Address publicKey();

  /** The 64 bytes of a plain RFC 8032 signature: no prehash, and no context. */
  byte[] sign(byte[] message);
}
