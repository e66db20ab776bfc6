package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The time by which a client chooses its deadlines (K7). */
class LedgerClockTest extends NetworkTest {
  @Test
  void anOrderIsDatedByTheLedgerIfThatIsAhead() throws Exception {
    var slow = InstantSource.offset(InstantSource.system(), Duration.ofHours(-1));
    try (var late = new Client(new Epochs(network.genesis), Options.DEFAULT, slow)) {
      Order order = late.order(alice, bob.address(), cents(1));
      assertTrue(order.deadline().isAfter(Instant.now().minusSeconds(1800)), "it has passed");
      var outbox = new Outbox(late, folder.resolve("own"));
      Receipt first = outbox.submit(order, it -> it.signedBy(alice.signer()));
      assertTrue(first.isApplied());
      assertEquals(first.id(), outbox.submit(order, it -> it.signedBy(alice.signer())).id());
    }
  }

  @Test
  void anOutageDoesNotCarryADeadlineAwayFromTheLedger() throws Exception {
    Instant start = Instant.parse("2030-01-01T00:00:00Z");
    var passedNanos = new AtomicLong();
    var clock = new LedgerClock(() -> start.plusNanos(passedNanos.get()), passedNanos::get);
    Instant signed = start.plus(Duration.ofHours(3));
    clock.hint(signed);
    assertEquals(signed, clock.now(() -> signed));

    passedNanos.set(Duration.ofHours(2).toNanos());
    assertEquals(signed.plusSeconds(30), clock.now(() -> signed));

    // The network is back, at the true time.
    passedNanos.set(Duration.ofHours(4).toNanos());
    Instant right = start.plus(Duration.ofHours(4));
    clock.hint(right);
    assertEquals(right, clock.now(() -> right));
    assertEquals(right, clock.estimate());
  }

  @Test
  void anOutboxSignsNoDeadlineThatIsFurtherOffThanTheNetworkAllows() throws Exception {
    Order usual = client.order(alice, bob.address(), cents(1));
    Order order = usual.withDeadline(usual.deadline().plus(Duration.ofDays(365)));
    var outbox = new Outbox(client, folder.resolve("far"));
    UnaryOperator<Transfer> sign =
        it -> {
          assertFalse(it.order().deadline().isAfter(client.now().plus(client.maxDeadlineAhead())));
          throw new CancellationException();
        };
    assertThrows(CancellationException.class, () -> outbox.submit(order, sign));
  }

  @Test
  void oneValidatorCannotMoveADeadline() throws Exception {
    long laterUs = Instant.now().plus(Duration.ofDays(365)).toEpochMilli() * 1000;
    var wasAskedToSign = new AtomicBoolean();
    BiConsumer<String, ObjectNode> aYearAhead =
        (path, answer) -> {
          answer.put(path.equals("status") ? "executed_timestamp" : "timestamp", laterUs);
          wasAskedToSign.compareAndSet(false, path.contains("signed=true"));
        };
    try (var liar = new Liar(network.genesis.endpoints().get(0), aYearAhead)) {
      while (!wasAskedToSign.get()) {
        assertTrue(network.client(liar.url()).now().isBefore(Instant.now().plusSeconds(60)));
      }
    }
  }
}
