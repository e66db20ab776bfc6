package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Client;
import tidewater.Leg;
import tidewater.Order.Party;
import tidewater.Transfer;

/**
 * The firms in the directory of the bank's own connector, which asks theirs (docs/spec/corridor.md). The bank
 * signs last, so no other firm ever holds an order that it could submit.
 */
final class Exchange implements Firms {
  /** With the currencies that are paid and bought, the name of a setting. */
  static final String LEAST_RATE = "provider.least_rate.";

  /** The connector gives a firm 10 s, after up to 10 s for its turn. */
  private static final Duration PATIENCE = Duration.ofSeconds(25);
  /** Whoever fails after so long has hung. It is then left alone, or each transaction would wait for it anew. */
  private static final Duration HANG = Duration.ofSeconds(5);
  private static final Duration REST = Duration.ofMinutes(1);
  private static final Pattern SILENT_FIRM = Pattern.compile("there is no answer from (\\w{11}):");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Client client;
  private final Address own;
  private final String url;
  private final String token;
  private final Optional<String> provider;
  private final Map<String, BigDecimal> leastRates;
  private final Map<String, Address> wallets = new HashMap<>();
  private final Map<Address, List<Party>> signers = new HashMap<>();
  /** By the firm's wallet. The bank's own stands for its connector. */
  private final Map<Address, Silence> silences = new ConcurrentHashMap<>();

  private record Silence(String message, long sinceNanos) {}

  /**
   * Reads the directory. Throws CancellationException if the connector does not give it.
   *
   * @param provider the BIC of the firm that exchanges currencies
   * @param leastRates by the names of their settings
   */
  Exchange(Client client, Address own, URI url, String token, Optional<String> provider, Map<String, BigDecimal> leastRates)
      throws InterruptedException {
    boolean isLocal = "http".equals(url.getScheme()) && isOnThisMachine(url);
    check(isLocal || "https".equals(url.getScheme()), "connector.url must be https://, or http:// on this machine");
    this.client = client;
    this.own = own;
    this.url = url.toString().replaceFirst("/*$", "/v1/");
    this.token = token;
    this.provider = provider;
    this.leastRates = leastRates;
    call("directory", Optional.empty(), Stream.empty()).path("firms").forEach(this::add);
    check(signers.remove(own) != null, "the connector's --directory does not list this bank's wallet");
    check(provider.stream().map(wallets::get).allMatch(signers::containsKey), "provider.bic is no other firm of the directory");
  }

  static boolean isOnThisMachine(URI url) {
    return Part.matches("" + url.getHost(), "localhost|127(\\.[0-9]+){3}|\\[::1]");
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
    JsonNode quote = call("quotes", Optional.of(question), Stream.of(wallets.get(provider.get())));
    if (!quote.path("accept").asBoolean()) {
      throw declined(quote, true);
    }
    return new Quote(wallets.get(provider.get()), sold.amount(quote.path("amount").asText()));
  }

  @Override
  public void checkPrice(Money paid, Money bought, boolean isBound) {
    String setting = LEAST_RATE + paid.currency() + "." + bought.currency();
    BigDecimal least = leastRates.get(setting);
    if (least == null && !isBound) {
      throw new CancellationException("nothing binds the price; give XchgRate, or set " + setting);
    } else if (least != null && bought.value().compareTo(paid.value().multiply(least).setScale(bought.usualDigits(), RoundingMode.DOWN)) < 0) {
      throw new CancellationException("the price is below " + setting + "; try later, or lower that: it buys " + bought);
    }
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
      answer = call("signatures", Optional.of(question), unsigned.order().action().legs().stream().map(Leg::to));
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
    // The bank's group wallet may be a listed firm too, and signs only here.
    Transfer complete = own.apply(signed);
    check(complete.missing().stream().noneMatch(it -> asks(it.wallet())), "the connector has not brought every firm's signature");
    return complete;
  }

  private static Declined declined(JsonNode answer, boolean isFinal) {
    String reason = answer.path("reason").asText();
    String text = answer.path("refused_by").asText() + " has refused it with " + reason;
    return new Declined(text, Optional.of(new Refusal(reason, text)).filter(it -> isFinal && Part.matches(reason, "[A-Z0-9]{4}")));
  }

  /** Throws CancellationException if there is no answer. That is no fault of the network, and stops no other transaction. */
  private JsonNode call(String path, Optional<JsonNode> body, Stream<Address> asked) throws InterruptedException {
    long beganNanos = System.nanoTime();
    for (Address firm : Stream.concat(Stream.of(own), asked).toList()) {
      Silence silence = silences.get(firm);
      if (silence != null && beganNanos - silence.sinceNanos < REST.toNanos()) {
        throw new CancellationException(silence.message);
      }
    }
    var request = HttpRequest.newBuilder(URI.create(url + path)).header("authorization", "Bearer " + token);
    body.ifPresent(it -> request.header("content-type", "application/json").POST(HttpRequest.BodyPublishers.ofString(it.toString())));
    String fault;
    Optional<Address> silent = Optional.of(own);
    try {
      HttpResponse<byte[]> response = send(request.build());
      JsonNode answer = JSON.readTree(response.body());
      if (response.statusCode() == 200) {
        return answer;
      }
      String message = answer.path("message").asText();
      silent = Optional.of(SILENT_FIRM.matcher(message)).filter(Matcher::lookingAt).map(it -> wallets.get(it.group(1)));
      fault = silent.isPresent() ? message : "the connector says " + response.statusCode() + ": " + message;
    } catch (IOException error) {
      fault = "the connector does not answer: " + error;
    }
    if (silent.isPresent() && System.nanoTime() - beganNanos > HANG.toNanos()) {
      silences.put(silent.get(), new Silence(fault, System.nanoTime()));
    }
    throw new CancellationException(fault);
  }

  /** A request's own timeout ends with the head of the answer. */
  private HttpResponse<byte[]> send(HttpRequest request) throws IOException, InterruptedException {
    var response = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      return response.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure.getCause());
    } catch (TimeoutException silence) {
      throw new HttpTimeoutException("no whole answer in " + PATIENCE.toSeconds() + " s");
    } finally {
      // That drops the connection of an exchange which has not ended.
      response.cancel(true);
    }
  }
}
