package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads on a network whose validators want passes. */
class PassesTest {
  @Test
  void aPassIsRenewedTwiceADayAndSoonerOnceItHasExpired() throws Exception {
    var vectors = Json.MAPPER.readTree(Localnet.ROOT.resolve("docs/vectors.json").toFile());
    var epochs = new Epochs(new Genesis(vectors.get("genesis")));
    var seconds = new AtomicInteger();
    var passes = new Passes(epochs, () -> Instant.ofEpochSecond(seconds.get()));
    var tries = new ArrayList<Integer>();
    var key = new Address(Bytes.fromHex("07".repeat(32)));
    var failsTwice =
        new Signer() {
          @Override
          public Address publicKey() {
            return key;
          }

          @Override
          public byte[] sign(byte[] message) {
            tries.add(seconds.get());
            if (tries.size() == 2 || tries.size() == 3) {
              throw new IllegalStateException("it is down");
            }
            if (tries.size() == 5) {
              new Semaphore(0).acquireUninterruptibly();
            }
            return new byte[64];
          }
        };
    passes.add(new Wallet(failsTwice));
    for (int now : List.of(40_000, 50_000, 60_000, 200_000, 200_030, 200_100, 210_000, 900_000, 901_000)) {
      seconds.set(now);
      passes.covering("wallets/" + key + "/USD/balance");
    }
    assertEquals(List.of(0, 50_000, 200_000, 200_100, 900_000), tries, "the last one hangs");
  }

  @Test
  void aValidatorCanUseWhatItIsShownNowhereElse(@TempDir Path folder) throws Exception {
    try (var localnet = new Localnet(folder, "--private")) {
      var genesis = new Genesis(Json.MAPPER.readTree(folder.resolve("localnet/genesis.json").toFile()));
      var clock = new LedgerClock(Instant::now, System::nanoTime);
      var roster = new Roster(new Epochs(genesis), Options.DEFAULT, Runnable::run, clock);
      roster.passes.add(localnet.wallet("alice"));
      String path = "wallets/" + localnet.wallet("alice").address() + "/USD/balance";
      Connection own = roster.line().get(0);
      Connection other = roster.line().get(1);
      own.getPatiently(path);
      other.passFor = own.passFor;
      var denial = assertThrows(TidewaterException.class, () -> other.getPatiently(path));
      assertTrue(denial.getMessage().contains("bound to another validator"), denial.getMessage());
    }
  }

  @Test
  void noWholePassIsShownBeforeAQuorumHasConfirmedAnOldEpoch() throws Exception {
    var vectors = Json.MAPPER.readTree(Localnet.ROOT.resolve("docs/vectors.json").toFile());
    var epochs = new Epochs(new Genesis(vectors.get("genesis")));
    var passes = new Passes(epochs, Instant::now);
    String whole = "00".repeat(105);
    passes.add(whole);
    for (boolean hasQuorum : new boolean[] {false, true}) {
      passes.hasHeardQuorum = hasQuorum;
      assertEquals(hasQuorum, whole.equals(passes.shownTo(epochs.newest().members().get(0), "log")));
    }
  }

  @Test
  void aKeyInAnHsmPaysAndReads(@TempDir Path folder) throws Exception {
    try (var localnet = new Localnet(folder, "--private", "--validators=1")) {
      Client client = localnet.client();
      Wallet bank = localnet.hsmKey("hsm");
      localnet.run("send", "--from=localnet/wallets/alice.key", "--to=hsm.key", "--amount=5");
      Order order = client.order(bank, localnet.wallet("bob").address(), new Amount("USD", 7));
      new Outbox(client, folder.resolve("outbox")).submit(order, it -> it.signedBy(bank.signer()));
      assertEquals(493, client.balance(bank.address(), "USD").minorUnits().intValue());
      for (String line : List.of("exit 3", "head -c 64", "echo")) {
        Signer broken = Signer.command(bank.address(), line);
        assertThrows(UncheckedIOException.class, () -> order.signedBy(broken));
        assertThrows(UncheckedIOException.class, () -> localnet.client().readAs(new Wallet(broken)));
      }
    }
  }

  @Test
  void twoBanksUseOneReferenceThroughAProviderThatNeitherMayRead(@TempDir Path folder) throws Exception {
    try (var localnet = new Localnet(folder, "--private")) {
      Wallet provider = localnet.wallet("provider");
      var pesos = new Leg(provider.address(), localnet.wallet("maria").address(), new Amount("MXN", 5000));
      for (String name : List.of("alice", "bob")) {
        Client client = localnet.client();
        Wallet bank = localnet.wallet(name);
        client.readAs(bank);
        var dollars = new Leg(bank.address(), provider.address(), new Amount("USD", 300));
        Order order = client.draft(List.of(dollars, pesos)).withReference(Reference.of("R"));
        var outbox = new Outbox(client, folder.resolve(name));
        assertTrue(outbox.submit(order, it -> it.signedBy(bank.signer()).signedBy(provider.signer())).isApplied());
      }
    }
  }

  @Test
  void aStrangerPaysAndReadsOnlyWhatItsKeyOrItsPassOpens(@TempDir Path folder) throws Exception {
    try (var localnet = new Localnet(folder, "--private")) {
      Client client = localnet.client();
      Wallet alice = localnet.wallet("alice");
      Address bob = localnet.wallet("bob").address();
      Transfer transfer = client.order(alice, bob, new Amount("USD", BigInteger.TEN)).signedBy(alice.signer());
      Receipt receipt = client.submit(transfer);
      assertEquals(receipt.position(), client.lookup(transfer.id()).get().receipt().position());
      Follower follower = client.follow(alice.address(), "USD", new Follower.Checkpoint(0, 0));
      assertThrows(ForbiddenException.class, follower::next);

      Wallet carol = localnet.wallet("carol");
      Order hers = client.order(carol, bob, new Amount("USD", 1));
      var outbox = new Outbox(client, folder.resolve("outbox"));
      assertTrue(outbox.submit(hers, it -> it.signedBy(carol.signer())).isApplied());

      client.readAs(alice);
      assertTrue(follower.next().stream().anyMatch(it -> it.transfer().id().equals(transfer.id())));
      Wallet issuer = localnet.wallet("issuer");
      assertTrue(client.submit(client.freeze(issuer, bob, "USD", true).signedBy(issuer.signer())).isApplied());
      assertTrue(client.isFrozen(bob, "USD"));
      assertThrows(ForbiddenException.class, () -> client.settings(bob, "USD"));
      assertTrue(client.submit(client.freeze(issuer, bob, "USD", true).signedBy(issuer.signer())).isApplied());
      assertThrows(ForbiddenException.class, () -> client.balance(bob, "USD"));

      String key = "localnet/validator-3/governance.key";
      assertThrows(IllegalArgumentException.class, () -> client.showPass("guess"));
      client.showPass(localnet.run("pass", "--member", key, "--valid-for", "0s"));
      var refusal = assertThrows(ForbiddenException.class, () -> client.balance(bob, "USD"));
      assertTrue(refusal.getMessage().contains("expired"));
      client.showPass(localnet.run("pass", "--member", key));
      assertTrue(client.balance(bob, "USD").count() > 0);
    }
  }
}
