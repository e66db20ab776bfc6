package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/**
 * Whether a hold was open after the block at {@code height}.
 *
 * @param isOpen false if it has been settled or released, or was never placed
 */
public record HoldStatus(TransferId id, boolean isOpen, long height, Instant time) {
  private static final int KIND = 21;

  static HoldStatus read(TransferId id, JsonNode answer) {
    return new HoldStatus(
        id,
        Json.bool(answer.path("open")),
        Json.number(answer.path("height")),
        Json.time(answer.path("timestamp")));
  }

  Bytes statement() {
    var out = new Encoder().uint(KIND, 1).bytes(id.bytes()).bool(isOpen);
    return out.uint(height, 8).uint(Micros.of(time), 8).finish();
  }
}
