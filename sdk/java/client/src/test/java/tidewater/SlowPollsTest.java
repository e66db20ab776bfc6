package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A validator holds a read of the present for as long as its quorum's poll takes (C9). */
class SlowPollsTest extends NetworkTest {
  @Test
  void aReadOfThePresentOutwaitsASlowPoll() throws Exception {
    BiConsumer<String, ObjectNode> hold =
        (path, said) -> {
          if (path.endsWith("/balance") || path.startsWith("transfers/")) {
            LockSupport.parkNanos(Duration.ofSeconds(4).toNanos());
          }
        };
    Receipt receipt = client.submit(client.order(alice, bob.address(), cents(1)).signedBy(alice.signer()));
    var proxies = new ArrayList<Liar>();
    var endpoints = new ArrayList<Endpoint>();
    try {
      for (Endpoint it : network.genesis.endpoints()) {
        proxies.add(new Liar(it, hold));
        endpoints.add(new Endpoint(it.member(), proxies.get(proxies.size() - 1).url()));
      }
      try (var slow = new Client(new Epochs(network.genesis), Options.DEFAULT.withEndpoints(endpoints))) {
        assertEquals(client.balance(bob.address(), "USD").count(), slow.balance(bob.address(), "USD").count());
        assertEquals(receipt.id(), slow.reads.logged(receipt.id().bytes()).orElseThrow().transfer().id());
      }
    } finally {
      proxies.forEach(Liar::close);
    }
  }
}
