package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/** The head of a wallet's book after the block at {@code height}, and how many entries lead to it. */
record BookStatus(Address wallet, Bytes head, long count, long height, Instant time) {
  private static final int KIND = 23;

  static BookStatus read(Address wallet, JsonNode answer) {
    return new BookStatus(
        wallet,
        Json.bytes(answer.path("head"), Claim.HEAD_SIZE),
        Json.number(answer.path("count")),
        Json.number(answer.path("height")),
        Json.time(answer.path("timestamp")));
  }

  Bytes statement() {
    var out = new Encoder().uint(KIND, 1).address(wallet).bytes(head).uint(count, 8);
    return out.uint(height, 8).uint(Micros.of(time), 8).finish();
  }
}
