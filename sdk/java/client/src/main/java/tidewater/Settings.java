package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Who controlled a wallet after the block at {@code height}, and the state of one of its accounts.
 *
 * @param locked the minor units that the account keeps as reserves, and cannot spend
 * @param held what it has in open holds, which is no part of its balance
 * @param spentToday how much of the policy's daily limit has been used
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
    Instant time,
    BigInteger held,
    Optional<Setting.Policy> policy,
    BigInteger spentToday) {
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
        Json.time(answer.path("timestamp")),
        amountOrZero(answer, "held"),
        Optional.ofNullable(answer.get("policy")).filter(it -> !it.isNull()).map(Settings::readPolicy),
        amountOrZero(answer, "spent_today"));
  }

  private static BigInteger amountOrZero(JsonNode answer, String name) {
    return answer.has(name) ? Json.amount(answer.get(name)) : BigInteger.ZERO;
  }

  private static Setting.Policy readPolicy(JsonNode fields) {
    var keys = new ArrayList<Address>();
    Json.list(fields.path("keys")).forEach(key -> keys.add(Json.address(key)));
    var limits = new ArrayList<Amount>();
    for (JsonNode limit : Json.list(fields.path("daily_limits"))) {
      String code = Json.text(limit.path("currency"));
      InvalidProofException.unless(code.matches("[A-Z]{3}"), "a daily limit has no currency");
      limits.add(new Amount(code, Json.amount(limit.path("amount"))));
    }
    return new Setting.Policy(keys, Json.unsigned(fields.path("threshold"), 8).intValue(), limits);
  }

  /** The signing key, or the first of the policy up to its threshold. */
  List<Address> enoughKeys() {
    return policy.map(it -> it.keys().subList(0, it.threshold())).orElse(List.of(signingKey));
  }

  ObjectNode toJson() {
    var json = Json.MAPPER.createObjectNode().put("wallet", wallet.toString());
    json.put("currency", currency).put("signing_key", signingKey.toString());
    json.put("recovery_key", recoveryKey.map(Address::toString).orElse(null));
    json.put("consent", requiresConsent).put("sequence", sequence);
    json.put("recovery_sequence", recoverySequence).put("locked", locked.toString());
    json.put("frozen", isFrozen).put("freeze_sequence", freezeSequence);
    json.put("height", height).put("timestamp", Micros.of(time));
    policy.ifPresent(it -> writePolicy(it, json.putObject("policy")));
    return json.put("held", held.toString()).put("spent_today", spentToday.toString());
  }

  private static void writePolicy(Setting.Policy policy, ObjectNode json) {
    policy.keys().stream().map(Address::toString).forEach(json.putArray("keys")::add);
    var limits = json.put("threshold", policy.threshold()).putArray("daily_limits");
    for (Amount it : policy.dailyLimits()) {
      limits.addObject().put("currency", it.currency()).put("amount", it.minorUnits().toString());
    }
  }

  Bytes statement() {
    var out = new Encoder().uint(KIND, 1).address(wallet).currency(currency).address(signingKey);
    out.bool(recoveryKey.isPresent());
    recoveryKey.ifPresent(out::address);
    out.bool(requiresConsent).uint(sequence, 8).uint(recoverySequence, 8);
    out.uint(locked.longValue(), 8).bool(isFrozen).uint(freezeSequence, 8);
    out.uint(height, 8).uint(Micros.of(time), 8);
    if (held.signum() > 0 || policy.isPresent() || spentToday.signum() > 0) {
      out.uint(held.longValue(), 8).optional(policy, ActionLayout::policy);
      out.uint(spentToday.longValue(), 8);
    }
    return out.finish();
  }
}
