package tidewater;

import java.time.Duration;

/** No validator, or too few, gave an answer that could be verified. */
public final class UnavailableException extends TidewaterException {
  /** How long one validator asked to be left alone, or null if it did not. */
  final Duration retryAfter;

  /** Whether one validator wants a pass, or another one. */
  boolean isDenial;

  UnavailableException(String message) {
    this(message, null);
  }

  UnavailableException(String message, Duration retryAfter) {
    super(message);
    this.retryAfter = retryAfter;
  }
}
