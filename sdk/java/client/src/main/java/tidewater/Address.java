package tidewater;

/** A wallet's id, or an Ed25519 public key. As text it has a checksum, and begins with "tw1". */
public record Address(Bytes bytes) {
  static final int SIZE = 32;
  private static final String PREFIX = "tw";

  public Address {
    bytes.sized(SIZE);
  }

  /** Throws IllegalArgumentException if any character was mistyped. */
  public static Address parse(String text) {
    Bytes bytes = Bech32m.decode(PREFIX, text);
    if (bytes == null) {
      throw new IllegalArgumentException(
          "not an address, or mistyped: it must be 61 characters that begin with tw1");
    }
    return new Address(bytes);
  }

  @Override
  public String toString() {
    return Bech32m.encode(PREFIX, bytes);
  }
}
