package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The client against a real network that changes its committee. */
class HandoversTest extends NetworkTest {
  @Test
  void transfersInFlightArePaidOnceWhenThePreferredValidatorLeaves() throws Exception {
    Receipt first = client.submit(aliceToBob(1));
    var amending =
        new FutureTask<Void>(
            () -> {
              network.amend("--remove", "validator-0");
              return null;
            });
    new Thread(amending).start();
    var receipts = new ArrayList<CompletableFuture<Receipt>>();
    for (int after = 0; after < 50; after += amending.isDone() ? 1 : 0) {
      receipts.add(client.submitAsync(aliceToBob(1)));
      Thread.sleep(5);
    }
    amending.get();
    assertTrue(receipts.stream().map(CompletableFuture::join).allMatch(Receipt::isApplied));
    assertEquals(BOBS_BALANCE + 1 + receipts.size(), balance(bob, "USD"));
    var statement = client.statement(bob.address(), "USD", Instant.EPOCH, Instant.MAX);
    assertEquals(2 + receipts.size(), statement.lines().size());

    Receipt again = client.resolve(first.id());
    assertEquals(List.of(0, 1), List.of(first.epoch(), again.epoch()));
    assertEquals(List.of(false, true), List.of(first.isLasting(), again.isLasting()));
    Epochs stranger = Epochs.open(network.genesis, null, null);
    for (Receipt saved : List.of(first, again)) {
      Receipt verified = Receipt.verify(saved.toJson(), first.id(), stranger);
      assertEquals(first.position(), verified.position());
    }
    assertThrows(
        NeedsRenewalException.class,
        () -> Receipt.verify(first.toJson(), first.id(), network.genesis));
  }

  @Test
  void aNewClientsFirstOrderIsWithinALimitThatWasLowered() throws Exception {
    network.amend("--set", "max_deadline_ahead_ms=10000");
    Order order = network.client().order(alice, bob.address(), cents(1));
    assertTrue(order.deadline().isBefore(Instant.now().plusSeconds(10)), "it is too far");
  }

  private void publishADeadUrl() throws Exception {
    publish(URI.create("http://127.0.0.1:1"));
  }

  /** Validator 3 stays where it was. */
  private void publish(URI url) throws Exception {
    Address member = network.genesis.endpoints().get(3).member();
    String keys = "localnet/validator-3";
    String move = "move-" + url.getPort();
    String signed = "signed-" + url.getPort();
    String change = "governance change-keys --member validator-3 --keys %s/validator.key";
    network.run((change.formatted(keys) + " --client-url " + url + " --out " + move).split(" "));
    network.run("governance", "sign", move, "--key", keys + "/governance.key", "--out", signed);
    network.run("governance", "submit", move, signed);
    network.run("governance", "wait", move);
    while (!client.epochs().newest().urlOf(member).equals(url.toString())) {
      client.submit(aliceToBob(1));
    }
  }

  /** The liar passes everything on, but for the signature on a challenge. */
  @Test
  void k4NoUnsignedHeightIsTakenFromAFormerUrl() throws Exception {
    BiConsumer<String, ObjectNode> unsigned =
        (path, it) -> {
          if (path.contains("challenge=")) {
            it.remove("share");
          }
        };
    try (var liar = new Liar(network.genesis.endpoints().get(3), unsigned)) {
      publish(liar.url());
      network.amend("--set", "key_change_interval_ms=10000");
      publishADeadUrl();
      assertThrows(UnavailableException.class, () -> readFrom(3, 2));
    }
  }

  /** Validator 0 lies, and holds the former URL of validator 3. It passes the transfer on. */
  @Test
  void k4ALiarAtAFormerUrlCannotMakeAPaidTransferRefused() throws Exception {
    var liesLeft = new AtomicInteger();
    BiConsumer<String, ObjectNode> refusing =
        (path, it) -> {
          if (path.equals("transfers") && liesLeft.get() > 0) {
            liesLeft.decrementAndGet();
            it.putArray("answers").addObject().putObject("refusal").put("reason", "unknown_sender");
          }
        };
    List<Endpoint> founders = network.genesis.endpoints();
    try (var liar = new Liar(founders.get(0), refusing)) {
      publish(liar.url());
      network.amend("--set", "key_change_interval_ms=10000");
      publishADeadUrl();
      var moving = new Endpoint(founders.get(3).member(), null);
      var endpoints = List.of(moving, new Endpoint(founders.get(0).member(), liar.url()));
      var options = new Options(endpoints, true, List.of(), null, Duration.ofSeconds(30));
      try (var deceived = new Client(client.epochs(), options)) {
        liesLeft.set(2);
        assertTrue(deceived.submit(aliceToBob(1)).isApplied());
      }
    }
  }

  /** Otherwise, with one liar, whoever holds that URL now could choose it. */
  @Test
  void k4AHeightFromAFormerUrlNeedsTheMembersSignature() throws Exception {
    publishADeadUrl();
    readFrom(3, 2);

    var heard = new AtomicReference<ObjectNode>();
    heightThrough(3, heard::set);
    List<Consumer<ObjectNode>> lies =
        List.of(
            it -> it.setAll(heard.get()),
            it -> it.put("height", it.get("height").asLong() - 1),
            it -> it.remove("share"));
    for (var lie : lies) {
      assertThrows(InvalidProofException.class, () -> heightThrough(3, lie));
    }
    assertThrows(InvalidProofException.class, () -> heightThrough(2, it -> {}));
  }

  /** A liar at validator 3's former URL asks this validator, and changes the balance's answer. */
  private void heightThrough(int asked, Consumer<ObjectNode> change) throws Exception {
    List<Endpoint> founders = network.genesis.endpoints();
    BiConsumer<String, ObjectNode> ofBalance =
        (path, it) -> {
          if (path.contains("/balance")) {
            change.accept(it);
          }
        };
    try (var liar = new Liar(founders.get(asked), ofBalance)) {
      var dead = new Endpoint(founders.get(3).member(), URI.create("http://127.0.0.1:1"));
      var clock = new LedgerClock(InstantSource.system(), System::nanoTime);
      var roster = new Roster(client.epochs(), Options.DEFAULT, Runnable::run, clock);
      var moving = new Connection(dead, List.of(liar.url().toString()));
      new Reads(roster, Duration.ZERO).heightAt(moving, "wallets/" + bob.address() + "/USD/balance");
    }
  }

  private void readFrom(Integer... listed) throws Exception {
    var members = Stream.of(listed).map(network.genesis.endpoints()::get);
    var endpoints = members.map(it -> new Endpoint(it.member(), null)).toList();
    var options = new Options(endpoints, true, List.of(), null, Duration.ZERO);
    try (var limited = new Client(client.epochs(), options)) {
      limited.balance(bob.address(), "USD");
    }
  }

  @Test
  void aMemberIsReachedAtItsFormerUrlAndWithoutItsToken() throws Exception {
    publishADeadUrl();
    // The validator knows no such token, and would refuse a call that carried it.
    var member = new Endpoint(network.genesis.endpoints().get(3).member(), null, "secret", null);
    var options = Options.DEFAULT.withEndpoints(List.of(member));
    var clock = new LedgerClock(InstantSource.system(), System::nanoTime);
    Connection moving = new Roster(client.epochs(), options, Runnable::run, clock).line().get(0);
    assertTrue(moving.getPatiently("status").has("epoch"));
  }

  @Test
  void aValidatorThatHidesTheHandoverIsNotBelieved() throws Exception {
    Transfer transfer = aliceToBob(1);
    JsonNode old = Json.MAPPER.readTree(client.submit(transfer).toJson());
    network.amend("--set", "max_clock_skew_ms=900");
    try (var liar =
        new Liar(
            network.genesis.endpoints().get(0),
            (path, it) -> it.put("epoch", 0).set("receipt", old))) {
      assertEquals(1, network.client(liar.url()).resolve(transfer.id()).epoch());
      assertNotEquals(0, liar.lies.get());
    }
  }

  @Test
  void aSeedATrustedHashAndALaterCurrency() throws Exception {
    String recovery = network.run("wallet", "new", "recovery.key").trim();
    network.run("wallet", "new", "issuer.key");
    String options = " --exponent 2 --reserve 1.00 --issuer issuer.key --out eur --recovery-key ";
    network.run(("governance currency EUR" + options + recovery).split(" "));
    assertThrows(IllegalArgumentException.class, () -> client.currency("EUR"));
    network.amend("--add-currency", "eur");
    Wallet issuer = Wallet.load(folder.resolve("issuer.key"));
    Amount amount = client.currency("EUR").amount("5.00");
    Order mint = client.order(issuer, bob.address(), amount);
    assertTrue(client.submit(mint.signedBy(issuer.signer())).isApplied());

    Path file = folder.resolve("handovers.json");
    Bytes hash = client.epochs().chain().hashes().get(0);
    URI nowhere = URI.create("http://127.0.0.1:9");
    var gone = network.genesis.endpoints().stream().map(it -> new Endpoint(it.member(), nowhere));
    URI seed = network.genesis.endpoints().get(1).url();
    Options seeded = Options.DEFAULT.withEndpoints(gone.toList()).withSeeds(List.of(seed));
    Epochs mistyped = Epochs.open(network.genesis, file, network.genesis.hash());
    try (var misled = new Client(mistyped, Options.DEFAULT);
        var late = new Client(Epochs.open(network.genesis, file, hash), seeded)) {
      assertThrows(UnavailableException.class, () -> misled.balance(bob.address(), "USD"));
      assertEquals(2, late.currency("EUR").exponent());
    }
    assertEquals(1, Epochs.open(network.genesis, file, null).newestEpoch());
    String balance = "balance localnet/wallets/bob.key --currency EUR --handovers " + file;
    assertTrue(network.run(balance.split(" ")).startsWith("5.00 EUR"));
  }
}
