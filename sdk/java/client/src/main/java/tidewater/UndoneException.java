package tidewater;

/** The log does not lead to a follower's checkpoint. Waiting does not help. */
public final class UndoneException extends TidewaterException {
  UndoneException() {
    super(
        "the log does not lead to where this follower stands: the members have accepted a loss"
            + " that undid what it has seen, or its checkpoint is another account's."
            + " Reconcile with a statement, and follow anew");
  }
}
