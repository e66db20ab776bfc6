package tidewater;

/**
 * An Ed25519 key, wherever it is kept. Implement this for a hardware security module (HSM).
 *
 * <p>With PKCS #11, the mechanism is {@code CKM_EDDSA} without parameters. With a JCA provider, the
 * algorithm is {@code Ed25519}.
 */
public interface Signer {
  /**
   * Runs {@code line} with {@code sh} for each signature. It reads the message from its standard
   * input, and writes the signature's 64 bytes. Anything else is an UncheckedIOException.
   */
  static Signer command(Address publicKey, String line) {
    return new CommandSigner(publicKey, line);
  }

  /**
   * Runs {@code line} once, and again only after a failure. For each signature, it reads a line with
   * the message in hexadecimal, and answers with a line that has the signature.
   */
  static Signer resident(Address publicKey, String line) {
    return new ResidentSigner(publicKey, line, CommandSigner.TIMEOUT);
  }

  Address publicKey();

  /** The 64 bytes of a plain RFC 8032 signature: no prehash, and no context. */
  byte[] sign(byte[] message);
}
