package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigInteger;
import java.time.Instant;

/**
 * What an account held after the block at {@code height}, reserves included.
 *
 * @param count how many applied transfers have had a leg from or to the account
 * @param time the ledger's time in that block
 * @param date when that block was made, by the validators' clocks
 */
public record Balance(
    Address wallet,
    String currency,
    BigInteger minorUnits,
    long count,
    long height,
    Instant time,
    Instant date) {
  private static final int KIND = 8;
  private static final int DEBIT_COUNT = 19;
  private static final int SUPPLY = 20;
  private static final int FREEZE_STATUS = 22;

  static Balance read(Address wallet, String currency, JsonNode answer) {
    return new Balance(
        wallet,
        currency,
        Json.amount(answer.path("amount")),
        Json.number(answer.path("count")),
        Json.number(answer.path("height")),
        Json.time(answer.path("timestamp")),
        Json.date(answer));
  }

  ObjectNode toJson() {
    var json = Json.MAPPER.createObjectNode().put("wallet", wallet.toString());
    json.put("currency", currency).put("amount", minorUnits.toString()).put("count", count);
    json.put("height", height).put("timestamp", Micros.of(time));
    return date.equals(time) ? json : json.put("date", Micros.of(date));
  }

  Bytes statement() {
    return statement(false);
  }

  /** A debit count has the same fields. It counts debits alone, and its amount is 0. */
  Bytes statement(boolean isDebitCount) {
    return encode(isDebitCount ? DEBIT_COUNT : KIND);
  }

  /** So has a supply. Its wallet is the issuer. */
  Bytes supplyStatement() {
    return encode(SUPPLY);
  }

  /** So has a freeze status. Its amount is 1 if the account is frozen, and it counts freezes and thaws. */
  Bytes freezeStatement() {
    return encode(FREEZE_STATUS);
  }

  private Bytes encode(int kind) {
    var out = new Encoder().uint(kind, 1).address(wallet).currency(currency);
    out.uint(minorUnits.longValue(), 8).uint(count, 8);
    return out.uint(height, 8).times(time, date).finish();
  }
}
