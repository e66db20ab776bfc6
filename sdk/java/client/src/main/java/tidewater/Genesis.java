package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The one file that a client must trust. Loading it checks every validator's key. */
public final class Genesis {
  /** Each parameter with its size in bytes, in the order in which they are hashed. */
  private static final List<Map.Entry<String, Integer>> PARAMETERS =
      List.of(
          Map.entry("max_deadline_ahead_ms", 4),
          Map.entry("max_clock_skew_ms", 4),
          Map.entry("max_batch_lifetime_ms", 4),
          Map.entry("max_batch_bytes", 4),
          Map.entry("max_block_certificates", 4),
          Map.entry("author_rate_bytes_per_s", 8),
          Map.entry("author_window_bytes", 8),
          Map.entry("author_window_batches", 4),
          Map.entry("batch_interval_ms", 4),
          Map.entry("block_interval_ms", 4),
          Map.entry("key_change_interval_ms", 4));

  private final Map<String, Currency> currencies = new LinkedHashMap<>();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Duration maxDeadlineAhead;
  private final Bytes hash;
  private final Committee committee;

  Genesis(JsonNode document) {
    var out = new Encoder().text("tidewater genesis").text(Json.text(document.path("name")));
    out.uint(Json.unsigned(document.path("version"), 32).longValue(), 4);
    JsonNode parameters = document.path("parameters");
    InvalidProofException.unless(
        parameters.size() == PARAMETERS.size(), "the parameters are those of another version");
    for (var parameter : PARAMETERS) {
      int size = parameter.getValue();
      out.uint(Json.unsigned(parameters.path(parameter.getKey()), 8 * size).longValue(), size);
    }
    out.uint(Json.list(document.path("currencies")).size(), 4);
    document.path("currencies").forEach(currency -> readCurrency(currency, out));
    out.bytes(Json.bytes(document.path("opening_balances"), 32));
    out.uint(Json.list(document.path("validators")).size(), 4);
    document.path("validators").forEach(member -> readMember(member, out));
    maxDeadlineAhead = Duration.ofMillis(Json.number(parameters.path("max_deadline_ahead_ms")));
    hash = out.finish().sha256();
    committee = new Committee(network(), document.path("validators"));
  }

  public static Genesis load(Path path) throws IOException {
    return new Genesis(Json.parse(Files.readAllBytes(path)));
  }

  /** What members compare. Check it against a source that you trust. */
  public Bytes hash() {
    return hash;
  }

  public Bytes network() {
    return hash.first(Order.NETWORK_SIZE);
  }

  /** Throws IllegalArgumentException if this network has no such currency. */
  public Currency currency(String code) {
    if (!currencies.containsKey(code)) {
      throw new IllegalArgumentException(
          "this network has no currency " + code + ", only " + currencies.keySet());
    }
    return currencies.get(code);
  }

  /** Every validator, in the order of genesis. */
  public List<Endpoint> endpoints() {
    return List.copyOf(endpoints);
  }

  /** How far ahead a deadline may lie. All parties of a payment must sign within this time. */
  public Duration maxDeadlineAhead() {
    return maxDeadlineAhead;
  }

  Committee committee() {
    return committee;
  }

  private void readCurrency(JsonNode node, Encoder out) {
    var it =
        new Currency(
            Json.text(node.path("currency")),
            Json.unsigned(node.path("exponent"), 8).intValue(),
            Json.address(node.path("issuer")),
            Json.amount(node.path("reserve")));
    out.currency(it.code()).uint(it.exponent(), 1).address(it.issuer());
    out.address(Json.address(node.path("recovery_key"))).uint(it.reserve().longValue(), 8);
    currencies.put(it.code(), it);
  }

  private void readMember(JsonNode node, Encoder out) {
    String url = Json.text(node.path("client_url"));
    out.text(Json.text(node.path("name"))).text(Json.text(node.path("region")));
    out.bytes(Json.bytes(node.path("public_key"), Committee.KEY_SIZE));
    out.bytes(Json.bytes(node.path("proof_of_possession"), Committee.SIGNATURE_SIZE));
    out.bytes(Json.bytes(node.path("link_key"), 32));
    out.text(Json.text(node.path("peer_address"))).text(url);
    out.address(Json.address(node.path("governance_key")));
    endpoints.add(new Endpoint(endpoints.size(), URI.create(url)));
  }
}
