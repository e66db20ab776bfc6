package tidewater;

/** The read takes a pass, or another one. See {@link Client#readAs} and {@link Client#showPass}. */
public final class ForbiddenException extends TidewaterException {
  ForbiddenException(String message) {
    super(message);
  }
}
