package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewater.Amount;
import tidewater.Genesis;
import tidewater.Localnet;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Reference;
import tidewater.Wallet;

/** What each release's outbox and gateway have answered is answered again. See scripts/compatibility/make-gateway-samples. */
class ReleasesTest extends GatewayFixture {
  private static final String SALT = "replace this with 32 random characters";
  /** With these, and the money that the test mints, everything that was rejected could be paid. */
  private static final String WILLING = "17.05\nsalt = " + SALT + "\nbank.NEWBMXMM = localnet/wallets/maria.key\noutbox = ";

  /** Keeps other tests off the sample's ports, where {@link Localnet#ofSample} does not. */
  private DatagramSocket ports;

  /** Each test starts a stored network. */
  @Override
  protected void start() {}

  @AfterEach
  @Override
  protected void stop() {
    try {
      super.stop();
    } finally {
      Optional.ofNullable(ports).ifPresent(DatagramSocket::close);
    }
  }

  @ParameterizedTest
  @CsvSource({"eaedd3b, 6400", "0ee91255, 6420", "b1e7e849, 6440", "5a038357, 6460", "a2ceeff6, 6480"})
  void everyFinalAnswerIsGivenAgainAlsoAfterKillsAndThenWithoutTheFolder(String release, int firstPort) throws Exception {
    open(release, firstPort);
    for (Wallet wallet : List.of(alice, bob, network.wallet("provider"))) {
      mint(wallet, new Amount("USD", 1_000_000_000));
      mint(wallet, new Amount("MXN", 10_000_000_000L));
    }
    var before = List.of(balance(alice, "USD"), balance(bob, "USD"));
    var report = MxPacs00200110.parse(Files.readString(folder.resolve("old-report.xml"))).getFIToFIPmtStsRpt();
    var answers = report.getTxInfAndSts().stream().map(it -> it.getTxSts() + " " + it.getStsRsnInf().get(0).getRsn().getCd()).toList();
    assertEquals(List.of("ACSC NARR", "RJCT AM04", "RJCT ED05", "RJCT AM05"), answers.subList(0, 4));
    // That release kept no trace of an AM05, so nothing tells this one from a copy of the payment.
    var stored = answers.stream().map(it -> release.equals("eaedd3b") && it.endsWith("AM05") ? "PDNG NARR" : it).toList();

    killAsEachFileAppears();
    for (String outbox : List.of("gateway", "gateway", "empty")) {
      assertEquals(stored, run(WILLING + outbox, "out.xml", "old.xml"), outbox);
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

  /** Its key was paid, so only a hash of its terms, and its marks, outlast the loss. */
  @Test
  void whatGotAm05IsNotPaidInAnotherSpellingAfterALoss() throws Exception {
    loseAllThatA2ceeff6Paid();
    String mistaken = oldTransactions().get(3);
    assertEquals(List.of("PDNG NARR", "RJCT NARR"), runApart(WILLING + "gateway", List.of(mistaken.replace("ł", "l"), mistaken)));
    assertEquals(List.of(), pesos().lines());
  }

  @Test
  void whatGotAm05AndHasNoIdButItsUetrIsNotPaidInAnotherSpellingAfterALoss() throws Exception {
    loseAllThatA2ceeff6Paid();
    List<String> old = oldTransactions();
    String copy = old.get(old.size() - 1).replace("ł", "l");
    for (int run = 0; run < 2; run++) {
      assertEquals(List.of("PDNG NARR"), run(WILLING + "gateway", List.of(copy)), "what got AM05 is paid");
    }
    assertEquals(List.of("ACSC NARR"), run(WILLING + "gateway", List.of(copy.replace("NOTPROVIDED", "NEW-1"))));
  }

  /** The late orders are as a gateway of that release makes them, from a folder of its own. */
  @Test
  void aGatewayOfTheFirstReleasesThatStillPaysHasItsTwinsHeld() throws Exception {
    open("0ee91255", 6420);
    String settings = WILLING + "gateway";
    for (String invoice : List.of("FIRST", "SECOND")) {
      assertEquals(List.of("ACSC NARR"), run(settings, List.of(withIds("BEFORE-" + invoice, ""))));
      Instruction late = Instruction.of(parts(List.of(withIds(invoice, uetr()))).get(0));
      Order order = client.order(alice, network.wallet("maria").address(), cents(25_00)).withReference(Reference.of(late.uetr()));
      assertTrue(client.submit(order.withMemo(new Memo(SALT).of(late)).signedBy(alice.signer())).isApplied());
      assertEquals(List.of("PDNG NARR", "PDNG NARR"), run(settings, List.of(withIds("FIRST", ""), withIds(invoice, "<TxId>1</TxId>"))));
    }
  }

  private void open(String release, int firstPort) throws Exception {
    network = Localnet.ofSample(folder, release + "-gateway", firstPort);
    client = network.client();
    alice = network.wallet("alice");
    bob = network.wallet("bob");
  }

  /** The loss comes before this release starts them, since that raises the protocol version by a handover. */
  private void loseAllThatA2ceeff6Paid() throws Exception {
    command("tar", "--no-same-owner", "-xf", Localnet.ROOT.resolve("samples/old/a2ceeff6-gateway.tar.xz").toString());
    while (ports == null) {
      try {
        ports = new DatagramSocket(6480, InetAddress.getByName("127.0.0.1"));
      } catch (BindException taken) {
        Thread.sleep(500);
      }
    }
    String genesis = Genesis.load(folder.resolve("localnet/genesis.json")).hash().toString();
    for (int index = 0; index < 4; index++) {
      String validator = "localnet/validator-" + index;
      command("rm", "-r", validator + "/data", validator + "/archive");
      command(Localnet.BINARY, "signer", "give-up-mark", "--dir", "localnet/signer-" + index);
      command(Localnet.BINARY, "accept-loss", "--config", validator + "/node.toml", "--newest-handover", genesis);
    }
    network = new Localnet(folder);
    client = network.client();
  }

  private void command(String... words) throws Exception {
    Process process = new ProcessBuilder(words).directory(folder.toFile()).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes());
    assertEquals(0, process.waitFor(), said);
  }

  private List<String> oldTransactions() throws Exception {
    var all = Pattern.compile("(?s)<CdtTrfTxInf>.*?</CdtTrfTxInf>").matcher(Files.readString(folder.resolve("old.xml")));
    return all.results().map(it -> it.group()).toList();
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
    List<String> all = oldTransactions();
    return all.stream()
        .filter(it -> answers.get(all.indexOf(it)).startsWith("ACSC") && it.contains("<UETR>"))
        .map(it -> it.replaceAll("<UETR>.*</UETR>", "").replace("ł", "l"))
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
