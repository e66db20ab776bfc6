package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewater.Transfer;

/** A stand-in for the bank's connector gives the prices and the signatures of the other firms. */
class ConnectorFaultsTest extends GatewayFixture {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<String, String> FIRMS = Map.of("BANKUS33XXX", "alice", "BANKUS33001", "carol", "FXPRGB22XXX", "provider", BIC, "maria");

  private HttpServer connector;
  private volatile int quoteStatus = 200;
  private volatile String quote = "{\"accept\": true, \"amount\": \"426.25\"}";
  private volatile int withheldBytes;

  @BeforeEach
  void serve() throws IOException {
    var firms = new ArrayList<Map<String, Object>>();
    for (var firm : FIRMS.entrySet()) {
      String wallet = network.wallet(firm.getValue()).address().toString();
      firms.add(Map.of("bic", firm.getKey(), "wallet", wallet, "keys", List.of(wallet)));
    }
    connector = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    connector.createContext("/v1/directory", call -> answer(call, 200, JSON.writeValueAsString(Map.of("firms", firms)), 0));
    connector.createContext("/v1/quotes", call -> answer(call, quoteStatus, quote, withheldBytes));
    connector.createContext("/v1/signatures", this::sign);
    connector.start();
  }

  @AfterEach
  void stopServing() {
    connector.stop(0);
  }

  private void sign(HttpExchange call) throws IOException {
    JsonNode question = JSON.readTree(call.getRequestBody());
    Transfer order = Transfer.parse(question.path("order").asText());
    for (String name : List.of("provider", "maria")) {
      var wallet = network.wallet(name);
      order = order.missing().contains(wallet.party()) ? order.signedBy(wallet.signer()) : order;
    }
    answer(call, 200, JSON.writeValueAsString(Map.of("accept", true, "order", order.toString())), 0);
  }

  private static void answer(HttpExchange call, int status, String body, int withheldBytes) throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    call.sendResponseHeaders(status, bytes.length);
    call.getResponseBody().write(bytes, 0, bytes.length - withheldBytes);
    call.getResponseBody().flush();
    if (withheldBytes == 0) {
      call.close();
    }
  }

  @Override
  String settings(String more, String output) throws Exception {
    String settings =
        """
        genesis = localnet/genesis.json
        key = localnet/wallets/alice.key
        outbox = outbox
        bic = BANKUS33XXX
        salt = s
        other_wallets = none
        provider.bic = FXPRGB22
        connector.token = t
        connector.url = http://127.0.0.1:""";
    Files.writeString(folder.resolve(output + ".settings"), lastOfEachName(settings + connector.getAddress().getPort() + "\n" + more));
    return output + ".settings";
  }

  @Test
  void anotherFirmsPriceIsTakenOnlyIfTheMessageOrTheSettingsBindIt() throws Exception {
    var unbound = new ArrayList<String>();
    for (String terms : List.of("", "<InstdAmt Ccy='USD'>25</InstdAmt>", "<InstdAmt Ccy='EUR'>20</InstdAmt><XchgRate>1.25</XchgRate>")) {
      unbound.add(another().replace("<ChrgBr>", terms + "<ChrgBr>"));
    }
    for (String settings : List.of("", "provider.least_rate.MXN.USD = 0.05", "provider.least_rate.USD.MXN = 17.06")) {
      assertEquals(List.of("PDNG NARR", "PDNG NARR", "PDNG NARR"), run(settings, unbound));
    }
    assertEquals(List.of("ACSC NARR", "ACSC NARR", "ACSC NARR"), run("provider.least_rate.USD.MXN = 17.05", unbound));
    assertEquals(List.of("ACSC NARR"), run("", List.of(another().replace("<ChrgBr>", "<XchgRate>17.05</XchgRate><ChrgBr>"))));
  }

  @Test
  void aGroupWalletThatTheDirectoryListsSignsInTheGateway() throws Exception {
    assertEquals(List.of("ACSC NARR"), run("other_wallets = localnet/wallets/carol.key", List.of(inDollars())));
  }

  @Test
  void halfAnAnswerEndsInAReport() throws Exception {
    withheldBytes = 10;
    assertEquals(List.of("ACSC NARR", "PDNG NARR"), run("at_once = 1", List.of(inDollars(), another())));
    assertTrue(Files.readString(folder.resolve("out.xml")).contains("does not answer"));
  }

  @Test
  void noTextOfAnotherFirmSpoilsTheReport() throws Exception {
    quoteStatus = 503;
    quote = "{\"message\": \"a\\uffff\\ufffe\\ud800\\u0000z\"}";
    assertEquals(List.of("PDNG NARR"), run("", List.of(another())));
    var report = DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder().parse(folder.resolve("out.xml").toFile());
    assertTrue(report.getElementsByTagName("AddtlInf").item(0).getTextContent().endsWith("a" + "\ufffd".repeat(4) + "z"));
  }
}
