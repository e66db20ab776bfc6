package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.DatagramSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewater.Localnet;

/** Three firms on a private network, each with only its own key. See scripts/corridor. */
class CorridorTest extends GatewayFixture {
  private static final String US = "BANKUS33XXX";
  private static final String PROVIDER = "FXPRGB22XXX";
  private static final String CUSTOMER = "032180000118359719";
  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<Process> processes = new ArrayList<>();
  private DatagramSocket claim;
  private JsonNode corridor;

  @BeforeEach
  @Override
  protected void start() throws IOException {
    claim = Localnet.claimPorts();
    String script = Localnet.ROOT.resolve("scripts/corridor").toString();
    String port = "--first-port=" + claim.getLocalPort();
    corridor = begin(script, "--program=" + Localnet.BINARY, "--dir=" + folder, "--validators=2", port, "--json");
  }

  @AfterEach
  @Override
  protected void stop() {
    processes.forEach(Process::destroy);
    processes.forEach(it -> it.onExit().join());
    claim.close();
  }

  private JsonNode begin(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    processes.add(process);
    return JSON.readTree(process.inputReader().readLine());
  }

  /** The first word is the bank's BIC. */
  @Override
  String settings(String words, String output) throws Exception {
    String bic = words.substring(0, US.length());
    String settings =
        """
        genesis = BIC/genesis.json
        key = BIC/wallet.key
        outbox = BIC/gateway
        bic = BIC
        salt = that of BIC
        other_wallets = none
        provider.bic = FXPRGB22
        provider.least_rate.USD.MXN = 16.50
        provider.least_rate.MXN.USD = 0.05
        connector.token = %s
        connector.url = %s
        """;
    settings = settings.replace("BIC", bic).formatted(corridor.path("token").asText(), urlOf(bic));
    Files.writeString(folder.resolve(output + ".settings"), lastOfEachName(settings + words.substring(bic.length())));
    return output + ".settings";
  }

  private String urlOf(String bic) {
    return corridor.path("firms").path(bic).path("url").asText();
  }

  private JsonNode call(String bic, String path, String key, String body) throws Exception {
    var request = HttpRequest.newBuilder(URI.create(urlOf(bic) + "/v1/" + path)).version(HttpClient.Version.HTTP_1_1);
    request.header("authorization", "Bearer " + corridor.path("token").asText()).header("idempotency-key", key);
    if (!body.isEmpty()) {
      request.header("content-type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body));
    }
    return JSON.readTree(HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }

  private String pesosOfTheCreditorsBank() throws Exception {
    return balance(BIC, "MXN");
  }

  private String balance(String bic, String currency) throws Exception {
    for (JsonNode account : call(bic, "balances", "-", "").path("balances")) {
      if (account.path("currency").asText().equals(currency)) {
        return account.path("amount").asText();
      }
    }
    return "0.00";
  }

  private JsonNode firstCredit() throws Exception {
    JsonNode page = call(BIC, "movements?reference=" + UETR, "-", "");
    for (; page.path("movements").isEmpty(); page = call(BIC, "movements?reference=" + UETR, "-", "")) {
      Thread.sleep(100);
    }
    return page.path("movements").get(0);
  }

  private static String forTheCustomer(String transaction) {
    return transaction.replace("002010077777777771", CUSTOMER);
  }

  private void kill(String bic) {
    ProcessHandle connector = ProcessHandle.of(corridor.path("firms").path(bic).path("process").asLong()).orElseThrow();
    connector.destroyForcibly();
  }

  @Test
  void theOtherFirmsSignOrRefuseAndOnlyTheyLearnTheNames() throws Exception {
    String name = "María \"M\\R\" Ruiz 𠮷";
    String paid = forTheCustomer(transaction(UETR)).replace("Maria Lopez", name);
    var all = List.of(paid, another().replace("INV-42", "STRANGER"), forTheCustomer(inDollars()).replace("INV-42", "DIRECT"));
    var answers = List.of("ACSC NARR", "RJCT AC01", "ACSC NARR");
    assertEquals(answers, run(US, all));
    assertEquals(answers, run(US + "\noutbox = empty", all));
    assertEquals(List.of("PDNG NARR"), run(US + "\noutbox = empty", List.of(paid.replaceFirst("<UETR>.*</UETR>", ""))));
    assertEquals("426.25", pesosOfTheCreditorsBank());

    var asked = Files.readAllLines(folder.resolve(BIC + "/proposals.jsonl")).stream().filter(it -> it.contains(UETR)).toList();
    JsonNode proposal = JSON.readTree(asked.get(0)).path("payment");
    assertEquals(name, proposal.at("/details/creditor.name").asText());
    assertEquals("INV-42", proposal.path("details").path("PmtId/EndToEndId").asText());
    JsonNode credit = firstCredit();
    assertEquals(proposal.path("details_hash").asText(), credit.path("details_hash").asText("none"));
    assertEquals(US, credit.path("sender_bic").asText());
    assertFalse(credit.toString().contains(CUSTOMER));
  }

  @Test
  void aPriceNeverChangesTheDebitAndMustMeetTheMessagesTerms() throws Exception {
    var before = new BigDecimal(balance(US, "USD"));
    var all = new ArrayList<String>();
    for (String terms : List.of("", "<XchgRate>17.05</XchgRate>", "<XchgRate>17.06</XchgRate>", "<InstdAmt Ccy='MXN'>426.26</InstdAmt>")) {
      all.add(forTheCustomer(another()).replace("INV-42", "INV-" + all.size()).replace("<ChrgBr>", terms + "<ChrgBr>"));
    }
    assertEquals(List.of("ACSC NARR", "ACSC NARR", "RJCT NARR", "RJCT NARR"), run(US, all));
    assertEquals(new BigDecimal("50.00"), before.subtract(new BigDecimal(balance(US, "USD"))));
    assertEquals("852.50", pesosOfTheCreditorsBank());
  }

  @Test
  void aSilentFirmHoldsUpOnlyWhatIsNotFinal() throws Exception {
    var ended = List.of(forTheCustomer(transaction(UETR)), another().replace("INV-42", "STRANGER"));
    assertEquals(List.of("ACSC NARR", "RJCT AC01"), run(US, ended));
    var all = new ArrayList<>(ended);
    all.add(forTheCustomer(another()).replace("INV-42", "LATER"));
    for (String silent : List.of(PROVIDER, BIC)) {
      kill(silent);
      assertEquals(List.of("ACSC NARR", "RJCT AC01", "PDNG NARR"), run(US, all));
      begin(folder.resolve(silent + "/start").toString());
    }
    kill(US);
    assertEquals(Collections.nCopies(3, "PDNG NARR"), run(US + "\nat_once = 1", all));
    assertEquals(0, launch(US, "day.xml", "--statement", "USD", "2020-01-01").waitFor());
    begin(folder.resolve(US + "/start").toString());
    assertEquals(List.of("ACSC NARR", "RJCT AC01", "ACSC NARR"), run(US, all));
    assertEquals("852.50", pesosOfTheCreditorsBank());
  }

  @Test
  void aFirmThatIsDownOrHangsHoldsUpNoOtherPayment() throws Exception {
    String settings = US + "\nbank.BANKGB22XXX = localnet/wallets/bob.key";
    String paid = forTheCustomer(transaction(UETR));
    assertEquals(List.of("ACSC NARR"), run(settings, List.of(paid)));
    for (String signal : List.of("STOP", "KILL")) {
      String process = corridor.path("firms").path(BIC).path("process").asText();
      assertEquals(0, new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process).start().waitFor());
      var all = new ArrayList<String>();
      for (int count = 0; count <= 400; count++) {
        String next = forTheCustomer(inDollars()).replace("INV-42", signal + count);
        all.add(count < 400 ? next : next.replace(BIC, "BANKGB22XXX"));
      }
      all.add(paid);
      var answers = new ArrayList<>(Collections.nCopies(400, "PDNG NARR"));
      answers.addAll(List.of("ACSC NARR", "ACSC NARR"));
      assertEquals(answers, run(settings, all), signal);
    }
  }

  @Test
  void returnsAndTheConnectorsRefundsShareOneCap() throws Exception {
    assertEquals(List.of("ACSC NARR"), run(US, List.of(forTheCustomer(transaction(UETR)))));
    String refund =
        """
        {"to": "FXPRGB22", "amount": "200.00", "currency": "MXN", "refund_of": "%s", "reason": "AC04",
         "more_legs": [{"from": "FXPRGB22", "to": "BANKUS33", "amount": "11.00", "currency": "USD"}]}"""
            .formatted(firstCredit().path("id").asText());
    JsonNode first = call(BIC, "payments", "REFUND-1", refund);
    assertEquals("applied", first.path("status").asText(), first.toString());
    String message = ReturnsTest.returns("a 226.26", "b 100");
    for (String outbox : List.of("", "", "\noutbox = empty")) {
      assertEquals(List.of("RJCT AM09", "ACSC NARR"), run(BIC + outbox, message));
    }
    assertTrue(call(BIC, "payments", "REFUND-2", refund).toString().contains("AM09"));
    assertEquals("126.25", pesosOfTheCreditorsBank());
  }
}
