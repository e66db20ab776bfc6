package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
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
