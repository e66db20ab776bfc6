package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewater.Amount;
import tidewater.Localnet;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Reference;
import tidewater.Wallet;

/** What each release's outbox and gateway have answered is answered again. See scripts/compatibility/make-gateway-samples. */
class ReleasesTest extends GatewayFixture {
  /** With these, and the money that the test mints, everything that was rejected could be paid. */
  private static final String WILLING = "17.05\nbank.NEWBMXMM = localnet/wallets/maria.key\noutbox = ";

  /** Each test starts a stored network. */
  @Override
  protected void start() {}

  @ParameterizedTest
  @CsvSource({"eaedd3b, 6400", "0ee91255, 6420", "b1e7e849, 6440", "5a038357, 6460"})
  void everyFinalAnswerIsGivenAgainAlsoAfterKillsAndThenWithoutTheFolder(String release, int firstPort) throws Exception {
    network = Localnet.ofSample(folder, release + "-gateway", firstPort);
    client = network.client();
    alice = network.wallet("alice");
    bob = network.wallet("bob");
    for (Wallet wallet : List.of(alice, bob, network.wallet("provider"))) {
      mint(wallet, new Amount("USD", 1_000_000_000));
      mint(wallet, new Amount("MXN", 10_000_000_000L));
    }
    var before = List.of(balance(alice, "USD"), balance(bob, "USD"));
    var report = MxPacs00200110.parse(Files.readString(folder.resolve("old-report.xml"))).getFIToFIPmtStsRpt();
    var answers = report.getTxInfAndSts().stream().map(it -> it.getTxSts() + " " + it.getStsRsnInf().get(0).getRsn().getCd()).toList();
    assertEquals(List.of("ACSC NARR", "RJCT AM04", "RJCT ED05", "RJCT AM05"), answers.subList(0, 4));

    killAsEachFileAppears();
    for (String outbox : List.of("gateway", "gateway", "empty")) {
      assertEquals(answers, run(WILLING + outbox, "out.xml", "old.xml"), outbox);
    }
    for (int at = 0; at < answers.size(); at++) {
      String uetr = report.getTxInfAndSts().get(at).getOrgnlUETR();
      if (uetr != null && !answers.get(at).endsWith("AM05")) {
        var use = new Outbox(client, folder.resolve("cancels")).cancel(alice, Reference.of(uetr));
        assertEquals(answers.get(at).startsWith("ACSC"), use.isPaid(), answers.get(at));
      }
    }
    List<String> twins = paidOnesWithoutTheirUetrsAndInAscii(answers);
    List<String> held = run(WILLING + "empty", twins);
    assertEquals(Collections.nCopies(twins.size(), "PDNG NARR"), held, Files.readString(folder.resolve("out.xml")));

    var old = new Outbox(client, folder.resolve("localnet/outbox"));
    assertRepeats(old);
    assertTrue(old.submit(client.order(bob, bob.address(), cents(1)), it -> it.signedBy(bob.signer())).isApplied());
    assertRepeats(new Outbox(client, folder.resolve("new")));
    assertEquals(before, List.of(balance(alice, "USD"), balance(bob, "USD")));
  }

  private void mint(Wallet wallet, Amount amount) throws Exception {
    Wallet issuer = network.wallet(amount.currency().equals("USD") ? "issuer" : "mxn-issuer");
    assertTrue(client.submit(client.order(issuer, wallet.address(), amount).signedBy(issuer.signer())).isApplied());
  }

  /** A step that the release's folder does not need makes no file. The gateway is then killed before its report. */
  private void killAsEachFileAppears() throws Exception {
    String stem = "gateway/books/" + client.genesis().network() + "-" + alice.address();
    for (String ending : List.of(".java-earlier", ".told", ".carried", ".gateway")) {
      Process gateway = launch(Speechless.class, WILLING + "gateway", "out.xml", "old.xml");
      var log = gateway.errorReader();
      while (Files.notExists(folder.resolve(stem + ending)) && !log.ready() && gateway.isAlive()) {
        Thread.sleep(1);
      }
      assertEquals(KILLED, gateway.destroyForcibly().waitFor());
    }
  }

  private List<String> paidOnesWithoutTheirUetrsAndInAscii(List<String> answers) throws Exception {
    var all = Pattern.compile("(?s)<CdtTrfTxInf>.*?</CdtTrfTxInf>").matcher(Files.readString(folder.resolve("old.xml"))).results().toList();
    return all.stream()
        .filter(it -> answers.get(all.indexOf(it)).startsWith("ACSC") && it.group().contains("<UETR>"))
        .map(it -> it.group().replaceAll("<UETR>.*</UETR>", "").replace("ł", "l"))
        .toList();
  }

  private void assertRepeats(Outbox outbox) throws Exception {
    for (String name : List.of("PAID", "REJECTED")) {
      Amount amount = cents(name.equals("PAID") ? 7_00 : 2_000_000_00);
      Order order = client.order(bob, network.wallet("carol").address(), amount).withReference(Reference.of(name));
      String said = outbox.submit(order, it -> fail("a second order is signed")).toString();
      assertEquals(Files.readString(folder.resolve("old-" + name + ".txt")).strip(), said);
    }
  }
}
