package tidewater;

/** A receipt, a signature or a genesis file does not prove what it claims. */
public class InvalidProofException extends TidewaterException {
  InvalidProofException(String message) {
    super(message);
  }

  static void unless(boolean holds, String otherwise) {
    if (!holds) {
      throw new InvalidProofException(otherwise);
    }
  }
}
