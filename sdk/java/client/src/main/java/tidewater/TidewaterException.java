package tidewater;

/** A read that failed. Nothing follows from it about any payment. */
public abstract class TidewaterException extends RuntimeException {
  TidewaterException(String message) {
    super(message);
  }
}
