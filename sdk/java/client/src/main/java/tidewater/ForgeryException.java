package tidewater;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * Two valid handovers begin one epoch: one is forged, or an accepted loss has undone it. A client
 * that meets them believes nothing more.
 */
public final class ForgeryException extends TidewaterException {
  private final JsonNode evidence;

  ForgeryException(JsonNode evidence) {
    super(
        "two valid handovers begin epoch "
            + evidence.path("epoch")
            + ": tell the members, and start again from a trusted handover, with a new file");
    this.evidence = evidence;
  }

  /** Both chains, as JSON (sdk/README.md). */
  public String evidence() {
    return evidence.toString();
  }
}
