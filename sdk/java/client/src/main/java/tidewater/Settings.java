package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Optional;

/**
 * Who controlled a wallet after the block at {@code height}, and the state of one of its accounts.
 *
 * @param locked the minor units that the account keeps as reserves, and cannot spend
 */
public record Settings(
    Address wallet,
    String currency,
    Address signingKey,
    Optional<Address> recoveryKey,
    boolean requiresConsent,
    long sequence,
    long recoverySequence,
    BigInteger locked,
    boolean isFrozen,
    long freezeSequence,
    long height,
    Instant time) {
  private static final int KIND = 16;

  static Settings read(Address wallet, String currency, JsonNode answer) {
    return new Settings(
        wallet,
        currency,
        Json.address(answer.path("signing_key")),
        Optional.of(answer.path("recovery_key")).filter(it -> !it.isNull()).map(Json::address),
        Json.bool(answer.path("consent")),
        Json.number(answer.path("sequence")),
        Json.number(answer.path("recovery_sequence")),
        Json.amount(answer.path("locked")),
        Json.bool(answer.path("frozen")),
        Json.number(answer.path("freeze_sequence")),
        Json.number(answer.path("height")),
        Json.time(answer.path("timestamp")));
  }

  Bytes statement() {
    var out = new Encoder().uint(KIND, 1).address(wallet).currency(currency).address(signingKey);
    out.bool(recoveryKey.isPresent());
    recoveryKey.ifPresent(out::address);
    out.bool(requiresConsent).uint(sequence, 8).uint(recoverySequence, 8);
    out.uint(locked.longValue(), 8).bool(isFrozen).uint(freezeSequence, 8);
    return out.uint(height, 8).uint(Micros.of(time), 8).finish();
  }
}
