package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Statements, also from a validator that leaves transfers out. */
class StatementTest extends NetworkTest {
  private Receipt pay(Wallet from, Wallet to, long cents, String memo) throws Exception {
    Order order = client.order(from, to.address(), cents(cents)).withMemo(Bytes.fromText(memo));
    return client.submit(order.signedBy(from.signer()));
  }

  private static List<String> amounts(Statement statement) {
    return statement.lines().stream().map(line -> line.amount().toPlainString()).toList();
  }

  @Test
  void aPastPeriodOfALongStatementEndsAtAnOldBalance() throws Exception {
    pay(alice, bob, 1, "");
    Instant since = pay(alice, bob, 2, "").time();
    Receipt after = pay(alice, bob, 3, "");
    Instant moment = pay(alice, network.wallet("carol"), 1, "").time();
    var later = new ArrayList<CompletableFuture<Receipt>>();
    while (later.size() < 100) {
      later.add(client.submitAsync(aliceToBob(1)));
    }
    later.forEach(CompletableFuture::join);

    Statement statement = client.statement(bob.address(), "USD", since, after.time());
    assertEquals(List.of("0.02"), amounts(statement));
    assertEquals("1000025.01 1000025.03", statement.opening() + " " + statement.closing());
    Balance closing = client.history(client.balance(bob.address(), "USD")).endAt(after.time());
    assertEquals(after.height(), closing.height());

    BiConsumer<String, ObjectNode> closesEarly =
        (path, it) -> {
          if (path.contains("until=")) {
            it.put("height", 1);
          }
        };
    try (var liar = new Liar(network.genesis.endpoints().get(0), closesEarly)) {
      var read = network.client(liar.url()).statement(bob.address(), "USD", since, after.time());
      assertEquals(statement.toJson(), read.toJson());
      assertEquals(1, liar.lies.get());
    }

    // For five seconds, validators know an old balance without being told the next movement.
    Instant forgotten = client.balance(bob.address(), "USD").time().plusSeconds(6);
    while (client.balance(bob.address(), "USD").time().isBefore(forgotten)) {
      Thread.sleep(200);
    }
    Statement quiet = client.statement(bob.address(), "USD", moment, moment);
    assertEquals("1000025.06 1000025.06", quiet.opening() + " " + quiet.closing());
  }

  @Test
  void aPeriodHasItsOwnBalancesAndReadsTheSameAsOnTheCommandLine() throws Exception {
    Instant since = pay(alice, bob, 100, "=1+1").time();
    pay(bob, bob, 5, "to \"myself\", twice");
    pay(bob, alice, Long.MAX_VALUE, "rejected");
    pay(bob, alice, 30, "");
    Instant until = pay(alice, bob, 9, "too late").time();

    Statement statement = client.statement(bob.address(), "USD", since, until);
    assertEquals(List.of("1.00", "-0.05", "0.05", "-0.30"), amounts(statement));
    assertEquals("1000025.00 1000025.70", statement.opening() + " " + statement.closing());
    assertTrue(statement.toCsv().contains(",1.00,1000026.00,'=1+1\r\n"));
    String command = "statement " + bob.address() + " --since " + since + " --until " + until;
    assertEquals(network.run((command + " --csv").split(" ")), statement.toCsv());
    String json = network.run((command + " --json").split(" "));
    assertEquals(
        Json.MAPPER.readTree(json.replaceFirst("\"height\":\\d+", "\"height\":" + statement.height())),
        Json.MAPPER.readTree(statement.toJson()));
  }

  @Test
  void aStatementEndsWhereItWasAskedToOrIsRefused() throws Exception {
    Instant later = Instant.now().plusSeconds(6 * 3600);
    assertThrows(IllegalArgumentException.class, () -> client.statement(bob.address(), "USD", Instant.EPOCH, later));
    assertThrows(IllegalArgumentException.class, () -> client.proveStatement(bob.address(), "USD", Instant.EPOCH, later));
    Instant end = Instant.now();
    assertEquals(end, client.statement(bob.address(), "USD", Instant.EPOCH, end).until());
  }

  @Test
  void aCutOffCountsAtHalfSpeedWhileTheLedgerIsAhead() throws Exception {
    Instant now = Instant.EPOCH;
    Instant cutOff = now.plusSeconds(40);
    assertEquals(cutOff, afterAnOutage(now.plusSeconds(10), now).deadlineAt(cutOff));
    assertEquals(now.plusSeconds(3620), afterAnOutage(now.plusSeconds(3600), now).deadlineAt(cutOff));
    assertEquals(now, afterAnOutage(now.plusSeconds(3600), now).deadlineAt(now));
  }

  /** The ledger's time was signed 50 s ago, and may have stood still since. */
  private static LedgerClock afterAnOutage(Instant signed, Instant now) throws InterruptedException {
    var passedNanos = new AtomicLong();
    var clock = new LedgerClock(() -> now, passedNanos::get);
    clock.hint(signed);
    clock.now(() -> signed);
    passedNanos.set(50_000_000_000L);
    return clock;
  }

  @Test
  void chainedStatementsRepeatNoPaymentThatWasDatedAhead() throws Exception {
    InstantSource slow = () -> Instant.now().minusSeconds(3600);
    try (var late = new Client(new Epochs(network.genesis), Options.DEFAULT, slow)) {
      Statement first = late.statement(bob.address(), "USD", Instant.EPOCH, Instant.MAX);
      Statement second = client.statement(bob.address(), "USD", first.until(), Instant.MAX);
      assertEquals(List.of(List.of(), List.of("25.00")), List.of(amounts(first), amounts(second)));
      assertEquals(first.closing(), second.opening());
      assertTrue(first.toCsv().contains(",,,post-dated movement of 25.00 outside the closing balance\r\n"));
      assertEquals(
          Json.MAPPER.readTree(first.toJson()).get("post_dated"),
          Json.MAPPER.readTree(second.toJson()).get("lines"));
    }
  }

  @Test
  void aMomentThatHasOnlyJustPassedIsWaitedFor() throws Exception {
    assertEquals("1000025.00", client.balanceAt(bob.address(), "USD", Instant.now()).toString());
  }

  @Test
  void twoOmissionsThatCancelAreNoticed() throws Exception {
    Instant since = pay(alice, bob, 1, "").time();
    pay(alice, bob, 50, "");
    pay(bob, alice, 50, "");
    pay(alice, bob, 2, "");
    List<Consumer<ArrayNode>> lies =
        List.of(
            records -> List.of(1, 1).forEach(records::remove),
            records -> records.remove(0),
            records -> records.remove(3),
            records -> records.set(1, records.get(2)),
            ArrayNode::removeAll);
    for (Consumer<ArrayNode> lie : lies) {
      Consumer<ObjectNode> change = page -> lie.accept(page.withArray("records"));
      var first = network.genesis.endpoints().get(0);
      try (var liar = new Liar(first, (path, it) -> changeStatements(path, it, change))) {
        var read = network.client(liar.url()).statement(bob.address(), "USD", since, Instant.MAX);
        assertEquals(List.of("0.01", "0.50", "-0.50", "0.02"), amounts(read));
        var start = Follower.Checkpoint.START;
        assertEquals(5, network.client(liar.url()).follow(bob.address(), "USD", start).next().size());
        assertEquals(2, liar.lies.get());
      }
    }
  }

  private static void changeStatements(String path, ObjectNode page, Consumer<ObjectNode> change) {
    if (path.contains("/statement")) {
      change.accept(page);
    }
  }

  @Test
  void aFollowerSeesOnlyItsWalletAndResumesFromItsCheckpoint() throws Exception {
    Follower follower = client.follow(bob.address(), "USD", Follower.Checkpoint.START);
    assertEquals(0, follower.next().get(0).receipt().position());
    pay(alice, network.wallet("carol"), 1, "");
    network.signal("KILL", 0);
    var paid = List.of(pay(alice, bob, 2, "").id(), pay(bob, alice, 3, "").id());
    var records = network.client().follow(bob.address(), "USD", follower.checkpoint()).next();
    assertEquals(paid, records.stream().map(it -> it.transfer().id()).toList());
  }
}
