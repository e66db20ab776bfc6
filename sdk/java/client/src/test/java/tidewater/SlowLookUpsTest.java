package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A liar answers each look-up truly, and just in time. */
class SlowLookUpsTest extends NetworkTest {
  @Test
  void itDoesNotGetToGiveEveryHold() throws Exception {
    var legs = List.of(new Leg(alice.address(), bob.address(), cents(500)));
    Order order = client.hold(new HoldTerms(legs, bob.address(), client.now().plusSeconds(1000)));
    var endings = new ArrayList<LogRecord>();
    while (endings.size() < 20) {
      Transfer hold = order.withReference(Reference.random()).withDeadline(client.now().plusSeconds(30)).signedBy(alice.signer());
      assertTrue(client.submit(hold).isApplied());
      Transfer ending = client.settle(bob, hold).signedBy(bob.signer());
      endings.add(new LogRecord(ending, client.submit(ending)));
    }
    var lookUps = new AtomicInteger();
    BiConsumer<String, ObjectNode> slow =
        (path, said) -> {
          if (path.startsWith("transfers/")) {
            lookUps.incrementAndGet();
            LockSupport.parkNanos(Duration.ofMillis(400).toNanos());
          }
        };
    try (var liar = new Liar(network.genesis.endpoints().get(0), slow)) {
      assertEquals(20, network.client(liar.url()).withHolds(endings).stream().filter(it -> it.hold().isPresent()).count());
    }
    assertTrue(lookUps.get() < 17, "it has been asked for nearly all");
  }
}
