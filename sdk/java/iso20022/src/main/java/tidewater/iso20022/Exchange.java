package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Client;
import tidewater.Order.Party;
import tidewater.Transfer;

/**
 * The firms in the directory of the bank's own connector, which asks theirs (docs/spec/corridor.md). The bank
 * signs last, so no other firm ever holds an order that it could submit.
 */
final class Exchange implements Firms {
  /** The connector gives a firm 10 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Client client;
  private final Address own;
  private final String url;
  private final String token;
  private final Optional<String> provider;
  private final Map<String, Address> wallets = new HashMap<>();
  private final Map<Address, List<Party>> signers = new HashMap<>();

  /**
   * Reads the directory. Throws CancellationException if the connector does not give it.
   *
   * @param provider the BIC of the firm that exchanges currencies
   */
  Exchange(Client client, Address own, URI url, String token, Optional<String> provider) throws InterruptedException {
    boolean isLocal = "http".equals(url.getScheme()) && Part.matches("" + url.getHost(), "localhost|127(\\.[0-9]+){3}|\\[::1]");
    check(isLocal || "https".equals(url.getScheme()), "connector.url must be https://, or http:// on this machine");
    this.client = client;
    this.own = own;
    this.url = url.toString().replaceFirst("/*$", "/v1/");
    this.token = token;
    this.provider = provider;
    try {
      call("directory", Optional.empty()).path("firms").forEach(this::add);
    } catch (UncheckedIOException error) {
      throw new CancellationException(error.getMessage());
    }
    check(signers.remove(own) != null, "the connector's --directory does not list this bank's wallet");
    check(provider.stream().map(wallets::get).allMatch(signers::containsKey), "provider.bic is no other firm of the directory");
  }

  private void add(JsonNode firm) {
    Address wallet = Address.parse(firm.path("wallet").asText());
    var keys = new ArrayList<Party>();
    firm.path("keys").forEach(it -> keys.add(new Party(wallet, Address.parse(it.asText()))));
    wallets.put(firm.path("bic").asText(), wallet);
    signers.put(wallet, keys);
  }

  /** By BIC. */
  Map<String, Address> wallets() {
    return wallets;
  }

  @Override
  public Quote quoteFor(Amount offered, String wanted) throws InterruptedException {
    check(provider.isPresent(), "no provider exchanges these currencies");
    String amount = client.currency(offered.currency()).decimal(offered.minorUnits()).toPlainString();
    var sold = client.currency(wanted);
    ObjectNode question = JSON.createObjectNode().put("from", own.toString()).put("firm", provider.get());
    question.put("amount", amount).put("currency", offered.currency()).put("wanted", wanted);
    JsonNode quote = call("quotes", Optional.of(question));
    if (!quote.path("accept").asBoolean()) {
      throw declined(quote, true);
    }
    return new Quote(wallets.get(provider.get()), sold.amount(quote.path("amount").asText()));
  }

  @Override
  public Optional<Duration> orderLife() {
    return Optional.empty();
  }

  @Override
  public List<Party> signersOf(Address wallet) {
    return signers.getOrDefault(wallet, List.of());
  }

  @Override
  public boolean asks(Address payee) {
    return signers.containsKey(payee);
  }

  @Override
  public Transfer sign(Transfer unsigned, Optional<Details> details, UnaryOperator<Transfer> own) {
    ObjectNode question = JSON.createObjectNode().put("order", unsigned.toString());
    details.ifPresent(it -> question.put("salt", it.salt().toString()).set("details", it.fields()));
    JsonNode answer;
    try {
      answer = call("signatures", Optional.of(question));
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new CancellationException("it was interrupted");
    }
    if (!answer.path("accept").asBoolean()) {
      // The provider's price may have moved since its quote, and a repeat gets a new one.
      Address refuser = wallets.get(answer.path("refused_by").asText());
      throw declined(answer, Credits.last(unsigned.order()).to().equals(refuser));
    }
    Transfer signed = Transfer.parse(answer.path("order").asText());
    check(signed.id().equals(unsigned.id()), "the connector has returned another order");
    check(signed.missing().stream().noneMatch(it -> asks(it.wallet())), "the connector has not brought every firm's signature");
    return own.apply(signed);
  }

  private static Declined declined(JsonNode answer, boolean isFinal) {
    String reason = answer.path("reason").asText();
    String text = answer.path("refused_by").asText() + " has refused it with " + reason;
    return new Declined(text, Optional.of(new Refusal(reason, text)).filter(it -> isFinal && Part.matches(reason, "[A-Z0-9]{4}")));
  }

  /** Throws UncheckedIOException if the connector or a firm is silent, and CancellationException for any other fault. */
  private JsonNode call(String path, Optional<JsonNode> body) throws InterruptedException {
    var request = HttpRequest.newBuilder(URI.create(url + path)).timeout(PATIENCE).header("authorization", "Bearer " + token);
    body.ifPresent(it -> request.header("content-type", "application/json").POST(HttpRequest.BodyPublishers.ofString(it.toString())));
    try {
      HttpResponse<byte[]> response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      JsonNode answer = JSON.readTree(response.body());
      if (response.statusCode() >= 500) {
        throw new UncheckedIOException(answer.path("message").asText(), new IOException(path));
      } else if (response.statusCode() != 200) {
        throw new CancellationException("the connector says " + response.statusCode() + ": " + answer.path("message").asText());
      }
      return answer;
    } catch (IOException error) {
      throw new UncheckedIOException("the connector does not answer: " + error, error);
    }
  }
}
