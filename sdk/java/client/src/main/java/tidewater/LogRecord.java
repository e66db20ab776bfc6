package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/**
 * A transfer in the log, with its verified receipt.
 *
 * @param hold the transfer that placed the hold which this one has ended; see {@link Client#withHolds}
 */
public record LogRecord(Transfer transfer, Receipt receipt, Optional<Transfer> hold) {
  public LogRecord(Transfer transfer, Receipt receipt) {
    this(transfer, receipt, Optional.empty());
  }

  /** The one that its payers chose. That of a settlement or a release is its {@link #hold}'s. */
  public Optional<Reference> reference() {
    boolean isEnding = transfer.order().action() instanceof Action.Ending;
    return (isEnding ? hold : Optional.of(transfer)).map(it -> it.order().reference());
  }

  /** The resolver's own name for its order to end a hold, unless that is the hold's. */
  public Optional<Reference> resolverReference() {
    Order order = transfer.order();
    var own = Optional.of(order.reference());
    boolean isResolvers =
        order.action() instanceof Action.Ending it
            && it.terms().resolver().equals(order.signers().get(0).wallet());
    return isResolvers && !own.equals(reference()) ? own : Optional.empty();
  }

  /** Reads only the transfer's bytes and its receipt: the other fields prove nothing. */
  static LogRecord answered(JsonNode line, Epochs epochs) {
    Transfer transfer;
    try {
      transfer = Transfer.of(Json.bytes(line.path("transfer").path("bytes")));
    } catch (IllegalArgumentException error) {
      throw new InvalidProofException("a malformed transfer: " + error.getMessage());
    }
    return new LogRecord(transfer, Receipt.answered(line.path("receipt"), transfer.id(), epochs));
  }
}
