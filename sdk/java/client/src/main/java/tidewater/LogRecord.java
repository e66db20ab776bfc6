package tidewater;

import com.fasterxml.jackson.databind.JsonNode;

/** A transfer in the log, with its verified receipt. */
public record LogRecord(Transfer transfer, Receipt receipt) {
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
