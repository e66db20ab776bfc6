package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** What is fixed for one epoch, in the bytes that genesis and handovers hash and sign. */
final class Configuration {
  /** Each parameter of version 1 with its size in bytes, in the order in which they are hashed. */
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
          Map.entry("key_change_interval_ms", 4),
          Map.entry("max_new_accounts", 4));

  private Configuration() {}

  /** The names of those that version 1 did not have, sorted. */
  static Set<String> addedParameters(JsonNode document) {
    var added = new TreeSet<String>();
    document.path("parameters").fieldNames().forEachRemaining(added::add);
    PARAMETERS.forEach(parameter -> added.remove(parameter.getKey()));
    return added;
  }

  /** The version, the parameters and the currencies. */
  static Bytes encodeRules(JsonNode document) {
    var out = new Encoder().uint(Json.unsigned(document.path("version"), 32).longValue(), 4);
    JsonNode parameters = document.path("parameters");
    Set<String> added = addedParameters(document);
    // Four zero bytes announce the list of those that version 1 did not have.
    if (!added.isEmpty() || Json.number(parameters.path(PARAMETERS.get(0).getKey())) == 0) {
      out.uint(0, 4).uint(added.size(), 4);
      for (String name : added) {
        out.text(name).uint(Json.unsigned(parameters.get(name), 64).longValue(), 8);
      }
    }
    for (var parameter : PARAMETERS) {
      if (parameter.getKey().equals("max_new_accounts") && !parameters.has(parameter.getKey())) {
        continue; // The earliest networks have none.
      }
      int size = parameter.getValue();
      out.uint(Json.unsigned(parameters.path(parameter.getKey()), 8 * size).longValue(), size);
    }
    out.uint(Json.list(document.path("currencies")).size(), 4);
    for (JsonNode node : document.path("currencies")) {
      Currency it = currency(Json.exactly(5, node));
      out.currency(it.code()).uint(it.exponent(), 1).address(it.issuer());
      out.address(Json.address(node.path("recovery_key"))).uint(it.reserve().longValue(), 8);
    }
    return out.finish();
  }

  static Bytes encodeMembers(JsonNode document) {
    var out = new Encoder().uint(Json.list(document.path("validators")).size(), 4);
    for (JsonNode node : document.path("validators")) {
      out.text(Json.text(Json.exactly(8, node).path("name"))).text(Json.text(node.path("region")));
      out.bytes(Json.bytes(node.path("public_key"), Committee.KEY_SIZE));
      out.bytes(Json.bytes(node.path("proof_of_possession"), Committee.SIGNATURE_SIZE));
      out.bytes(Json.bytes(node.path("link_key"), 32));
      out.text(Json.text(node.path("peer_address"))).text(Json.text(node.path("client_url")));
      out.address(Json.address(node.path("governance_key")));
    }
    return out.finish();
  }

  static Currency currency(JsonNode node) {
    String code = Json.text(node.path("currency"));
    InvalidProofException.unless(code.matches("[A-Z]{3}"), "a currency is malformed");
    int exponent = Json.unsigned(node.path("exponent"), 8).intValue();
    Address issuer = Json.address(node.path("issuer"));
    return new Currency(code, exponent, issuer, Json.amount(node.path("reserve")));
  }
}
