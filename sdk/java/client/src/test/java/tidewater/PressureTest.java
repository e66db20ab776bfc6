package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Validators that are busy, and the caller who must learn of it. */
class PressureTest extends NetworkTest {
  @Test
  void aBusyValidatorIsLeftAloneAndTheCallerWaits() throws Exception {
    Endpoint real = network.genesis.endpoints().get(0);
    var honest = new Connection(real);
    var callsMs = new CopyOnWriteArrayList<Long>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean isSubmission = exchange.getRequestBody().readAllBytes().length > 0;
            String path = exchange.getRequestURI().toString().substring("/v1/".length());
            var busy = Json.MAPPER.createObjectNode().put("message", "busy").put("retry_after_ms", 1000);
            var answer = isSubmission ? busy : honest.getPatiently(path);
            if (isSubmission) {
              callsMs.add(Pressure.clockMs());
            }
            exchange.sendResponseHeaders(isSubmission ? 503 : 200, 0);
            Json.MAPPER.writeValue(exchange.getResponseBody(), answer);
          } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
          }
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    var only = new Options(List.of(new Endpoint(real.member(), url)), true, List.of(), null, Duration.ZERO);
    Order order = aliceToBob(1).order().withDeadline(client.now().plusSeconds(600));
    var taken = new AtomicInteger();
    try (var paying = new Client(Epochs.open(network.genesis, null, null), only)) {
      var caller =
          new Thread(
              () -> {
                try {
                  for (; ; taken.incrementAndGet()) {
                    paying.submitAsync(order.withReference(Reference.random()).signedBy());
                  }
                } catch (InterruptedException stopped) {
                  // The test has seen enough.
                }
              });
      caller.start();
      while (taken.get() < Pipeline.MAX_IN_FLIGHT || callsMs.size() <= 2 * Pipeline.GROUPS_AT_ONCE) {
        Thread.sleep(50);
      }
      Thread.sleep(200);
      caller.interrupt();
      caller.join();
      assertEquals(Pipeline.MAX_IN_FLIGHT, taken.get());
      assertTrue(callsMs.get(2 * Pipeline.GROUPS_AT_ONCE) - callsMs.get(0) >= 2000);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aTransferIsSentNoMoreOnceEnoughCallItTooLate() throws Exception {
    Endpoint real = network.genesis.endpoints().get(0);
    BiConsumer<String, ObjectNode> tooLate =
        (path, said) -> {
          if (path.equals("transfers")) {
            said.putArray("answers").addObject().putObject("refusal").put("reason", "deadline_passed");
          }
        };
    try (var liar = new Liar(real, tooLate)) {
      var endpoints = List.of(new Endpoint(real.member(), liar.url()));
      var only = new Options(endpoints, true, List.of(), null, Duration.ofSeconds(30));
      try (var paying = new Client(Epochs.open(network.genesis, null, null), only)) {
        assertTrue(paying.submit(aliceToBob(1)).isApplied());
      }
      assertEquals(1, liar.lies.get());
    }
  }

  @Test
  void aTransferThatIsPassedOverEndsAsBusyInTimeToSendItAgain() throws Exception {
    Endpoint real = network.genesis.endpoints().get(0);
    Transfer excess = aliceToBob(1);
    BiConsumer<String, ObjectNode> noRoom =
        (path, said) -> {
          for (var answer : said.path("answers")) {
            if (answer.path("id").asText().equals(excess.id().bytes().toString())) {
              var refusal = ((ObjectNode) answer).removeAll().putObject("refusal");
              refusal.put("reason", "busy").put("retry_after_ms", 10);
            }
          }
        };
    try (var liar = new Liar(real, noRoom)) {
      var endpoints = List.of(new Endpoint(real.member(), liar.url()));
      var only = new Options(endpoints, true, List.of(), null, Duration.ofSeconds(30));
      try (var paying = new Client(Epochs.open(network.genesis, null, null), only)) {
        var ending = paying.submitAsync(excess);
        while (!ending.isDone()) {
          Thread.sleep(200);
          paying.submit(aliceToBob(1));
        }
        var refused = assertThrows(NoReceiptException.Refused.class, () -> Client.await(ending));
        assertEquals("busy", refused.reason());
      }
    }
    assertTrue(client.submit(excess).isApplied());
  }

  /** The deadlines are too near for the usual patience. */
  @Test
  void inALastingOverloadTheExcessDoesNotWait() throws Exception {
    Endpoint real = network.genesis.endpoints().get(0);
    Set<String> excess = ConcurrentHashMap.newKeySet();
    BiConsumer<String, ObjectNode> noRoom =
        (path, said) -> {
          for (var answer : said.path("answers")) {
            if (excess.contains(answer.path("id").asText())) {
              ((ObjectNode) answer).removeAll().putObject("refusal").put("reason", "busy");
            }
          }
        };
    var threads = Executors.newCachedThreadPool();
    var reason = new CompletableFuture<String>();
    try (var liar = new Liar(real, noRoom)) {
      var endpoints = List.of(new Endpoint(real.member(), liar.url()));
      var only = new Options(endpoints, true, List.of(), null, Duration.ofSeconds(30));
      try (var paying = new Client(Epochs.open(network.genesis, null, null), only)) {
        for (int count = 0; !reason.isDone(); count++, Thread.sleep(100)) {
          assertTrue(count < 1000);
          Order order = aliceToBob(1).order().withDeadline(client.now().plusSeconds(14));
          Transfer transfer = order.signedBy(alice.signer());
          if (count % 2 == 1) {
            excess.add(transfer.id().bytes().toString());
          }
          threads.submit(
              () -> {
                try {
                  return paying.submit(transfer);
                } catch (NoReceiptException.Refused refused) {
                  return reason.complete(refused.reason());
                }
              });
        }
      }
    } finally {
      threads.shutdownNow();
    }
    assertEquals("busy", reason.get());
  }

  @Test
  void aClientComesBackToItsPreferredValidator() throws Exception {
    Endpoint real = network.genesis.endpoints().get(0);
    var calls = new AtomicInteger();
    BiConsumer<String, ObjectNode> behindOnce =
        (path, said) -> {
          if (path.equals("transfers") && calls.getAndIncrement() == 0) {
            said.putArray("answers").addObject().putObject("refusal").put("reason", "behind");
          }
        };
    try (var home = new Liar(real, behindOnce)) {
      var endpoints = List.of(new Endpoint(real.member(), home.url()));
      var all = new Options(endpoints, false, List.of(), null, Duration.ofSeconds(30));
      try (var paying = new Client(Epochs.open(network.genesis, null, null), all)) {
        for (long giveUpAtMs = Pressure.clockMs() + 60_000; calls.get() < 2; Thread.sleep(100)) {
          assertTrue(Pressure.clockMs() < giveUpAtMs);
          assertTrue(paying.submit(aliceToBob(1)).isApplied());
        }
      }
    }
  }

  @Test
  void repeatsWaitOnceTheirBudgetIsSpent() {
    var pressure = new Pressure();
    assertEquals(0, pressure.spendRepeat());
    assertTrue(LongStream.generate(pressure::spendRepeat).limit(100_000).max().orElseThrow() > 0);
  }
}
