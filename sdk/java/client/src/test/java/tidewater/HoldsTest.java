package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.Outcome.APPLIED;
import static tidewater.Outcome.APPROVAL_REQUIRED;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Holds on the money of a bank whose policy asks for two of the keys a, b and c. */
class HoldsTest extends NetworkTest {
  private static final Bytes SECRET = Bytes.fromHex("07".repeat(32));

  private final Map<Address, Signer> keys = new HashMap<>();
  private Address bank;
  private Wallet provider;
  private Wallet a;
  private Wallet b;
  private Wallet c;
  private Leg dollars;
  private long lifeSeconds = 3600;

  @BeforeEach
  void setPolicy() throws Exception {
    Wallet first = network.wallet("carol");
    bank = first.address();
    provider = network.wallet("provider");
    dollars = new Leg(bank, provider.address(), cents(1000));
    a = network.hsmKey("hsm", "--for", bank.toString());
    b = new Wallet(bank, alice.signer());
    c = new Wallet(bank, bob.signer());
    List.of(first, provider, a, b, c).forEach(it -> keys.put(key(it), it.signer()));
    var policy = new Setting.Policy(List.of(key(a), key(b), key(c)), 2, List.of(cents(9)));
    assertEquals(APPLIED, outcome(client.change(first, "USD", policy)));
    assertEquals(Optional.of(policy), client.settings(bank, "USD").policy());
  }

  @Test
  void rivalsWithOtherApproversPlaceOneHoldWhichEndsOnce() throws Exception {
    var rival = new FutureTask<>(() -> place("other", c, a));
    new Thread(rival).start();
    TransferId id = place("one", a, b);
    assertEquals(List.of(id, id), List.of(rival.get(), place("one", b, c)));
    LogRecord placed = client.lookup(id).orElseThrow();
    Transfer hold = placed.transfer();
    Balance balance = client.balance(bank, "USD");
    assertEquals(1000, client.held(balance).intValue());
    assertTrue(client.holdStatus(hold).isOpen());

    List<BigInteger> part = HoldTerms.of(hold).part(cents(400));
    Order settlement = client.settle(provider, hold, part, Optional.of(SECRET));
    // Under the hold's reference, every desk would get the first one's receipt.
    var desks = new Outbox(client, folder.resolve("desks"));
    Order named = settlement.withReference(hold.order().reference());
    assertThrows(NoReceiptException.ReferenceInUse.class, () -> desks.submit(named, this::sign));
    assertEquals(APPLIED, outcome(settlement));
    assertEquals(Outcome.NO_HOLD, outcome(client.release(provider, hold)));
    assertFalse(client.holdStatus(hold).isOpen());
    LogRecord ending = client.follow(bank, "USD", new Follower.Checkpoint(balance)).next().get(0);
    assertEquals(ending.transfer().id(), client.holdEnding(placed, bank).get().transfer().id());
    assertEquals(6800, balance(a, "MXN"));
    assertEquals(id, place("late", b, c));
    lifeSeconds *= 2;
    assertThrows(NoReceiptException.ReferenceInUse.class, () -> place("late", b, c));

    Statement statement = client.statement(bank, "USD", Instant.EPOCH, Instant.MAX);
    assertEquals(3, statement.lines().stream().filter(it -> it.hold().get().equals(id)).count());
    assertEquals(
        Json.MAPPER.readTree(network.run("--json", "statement", bank.toString())).get("lines"),
        Json.MAPPER.readTree(statement.toJson()).get("lines"));
  }

  @Test
  void aboveTheDailyLimitAMakerNeedsAChecker() throws Exception {
    assertEquals(APPLIED, outcome(client.order(a, provider.address(), cents(5))));
    assertEquals(APPROVAL_REQUIRED, outcome(client.order(b, provider.address(), cents(5))));
    assertEquals(5, client.settings(bank, "USD").spentToday().intValue());
    assertEquals(APPLIED, outcome(client.draft(List.of(dollars))));

    var terms = new HoldTerms(List.of(dollars), bank, client.now().plusSeconds(3600));
    Transfer approved = client.hold(terms).withKeys(bank, key(a)).signedBy(a.signer());
    Transfer withdrawn = client.hold(terms).withKeys(bank, key(a)).signedBy(a.signer());
    assertTrue(client.submit(approved).isApplied() && client.submit(withdrawn).isApplied());
    assertEquals(APPROVAL_REQUIRED, outcome(client.settle(a, approved)));
    assertEquals(APPLIED, outcome(client.settle(c, approved)));
    assertEquals(APPLIED, outcome(client.release(a, withdrawn)));
    assertEquals(100_000_000 - 2005, balance(a, "USD"));

    for (Setting setting : List.of(new Setting.Consent(false), new Setting.NoPolicy())) {
      assertEquals(APPLIED, outcome(client.change(b, "USD", setting).withKeys(bank, key(b), key(c))));
    }
    assertEquals(Optional.empty(), client.settings(bank, "USD").policy());

    BigInteger before = client.supply("USD").minorUnits();
    Wallet issuer = network.wallet("issuer");
    client.submit(client.order(issuer, bank, cents(700)).signedBy(issuer.signer()));
    assertEquals(700, client.supply("USD").minorUnits().subtract(before).intValue());
  }

  @Test
  void theCommandVerifiesEachKindOfProof() throws Exception {
    var terms = new HoldTerms(List.of(dollars), bank, client.now().plusSeconds(lifeSeconds));
    Instant at = client.submit(sign(client.hold(terms).signedBy())).date().plusNanos(1);
    String balance = client.currency("USD").decimal(client.balance(bank, "USD").minorUnits()).toString();
    BigDecimal supply = client.currency("USD").decimal(client.supply("USD").minorUnits());
    Wallet issuer = network.wallet("issuer");
    client.submit(client.order(issuer, bank, cents(100)).signedBy(issuer.signer()));
    assertEquals(APPLIED, outcome(client.hold(terms)));

    assertEquals(balance, client.balanceAt(bank, "USD", at).toString());
    assertEquals(balance, verify(client.proveStatement(bank, "USD", at, at)).get("balance").asText());
    JsonNode then = verify(client.proveBalance(bank, "USD", Optional.of(at)));
    assertEquals(List.of(balance, "10.00"), List.of(then.get("balance").asText(), then.get("held").asText()));
    assertEquals("20.00", verify(client.proveBalance(bank, "USD", Optional.empty())).get("held").asText());
    assertEquals(supply.toString(), verify(client.proveSupply("USD", Optional.of(at))).get("supply").asText());
    JsonNode now = verify(client.proveSupply("USD", Optional.empty()));
    assertEquals(supply.add(BigDecimal.ONE).toString(), now.get("supply").asText());
    for (Instant since : List.of(Instant.EPOCH, at)) {
      assertEquals(
          Json.MAPPER.readTree(client.statement(bank, "USD", since, Instant.MAX).toJson()).get("lines"),
          verify(client.proveStatement(bank, "USD", since, Instant.MAX)).get("lines"));
    }
  }

  private JsonNode verify(String proof) throws Exception {
    String file = Files.writeString(folder.resolve("proof.json"), proof).toString();
    return Json.MAPPER.readTree(network.run("--json", "verify", file));
  }

  @Test
  void aPaymentAndTheEndOfAHoldShareNoReferenceInAnyFolder() throws Exception {
    client.payAs(alice.address());
    var legs = List.of(new Leg(alice.address(), bob.address(), cents(1000)));
    Instant expiry = client.now().plusSeconds(lifeSeconds);
    var terms = new HoldTerms(legs, alice.address(), expiry, Optional.empty());
    Transfer hold = sign(client.hold(terms).signedBy());
    assertTrue(client.submit(hold).isApplied());
    var inUse = NoReceiptException.ReferenceInUse.class;
    assertEquals(APPLIED, outcome("a", "PAID", client.draft(legs)));
    assertThrows(inUse, () -> outcome("b", "PAID", client.settle(alice, hold)));
    assertEquals(APPLIED, outcome("c", "END", client.settle(alice, hold)));
    assertThrows(inUse, () -> outcome("d", "END", client.release(alice, hold)));
    assertEquals(Outcome.NO_HOLD, outcome("d", "LATE", client.release(alice, hold)));
    assertThrows(inUse, () -> outcome("e", "END", client.draft(legs)));
  }

  private Outcome outcome(String outbox, String reference, Order order) throws Exception {
    Order named = order.withReference(Reference.of(reference));
    return new Outbox(client, folder.resolve(outbox)).submit(named, this::sign).outcome();
  }

  private TransferId place(String outbox, Wallet one, Wallet other) throws Exception {
    var legs = List.of(dollars, new Leg(provider.address(), bank, new Amount("MXN", 17_000)));
    Instant expiry = client.now().plusSeconds(lifeSeconds);
    var terms = new HoldTerms(legs, provider.address(), expiry, Optional.of(SECRET.sha256()));
    Order order = client.hold(terms).withKeys(bank, key(one), key(other));
    order = order.withReference(Reference.of("R"));
    return new Outbox(client, folder.resolve(outbox)).submit(order, this::sign).id();
  }

  private Outcome outcome(Order order) throws Exception {
    return client.submit(sign(order.signedBy())).outcome();
  }

  private Transfer sign(Transfer transfer) {
    for (Order.Party party : transfer.missing()) {
      transfer = transfer.signedBy(keys.get(party.key()));
    }
    return transfer;
  }

  private static Address key(Wallet wallet) {
    return wallet.signer().publicKey();
  }
}
