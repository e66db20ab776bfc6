package tidewater;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is silent holds up one call, and not each that comes after it. */
class WaitsTest {
  private static Roster roster() throws Exception {
    var vectors = Json.MAPPER.readTree(Localnet.ROOT.resolve("docs/vectors.json").toFile());
    var epochs = new Epochs(new Genesis(vectors.get("genesis")));
    var clock = new LedgerClock(InstantSource.system(), System::nanoTime);
    return new Roster(epochs, Options.DEFAULT, task -> Client.daemon(task).start(), clock);
  }

  @Test
  void aValidatorThatWasSilentInOneReadIsLastInTheNext() throws Exception {
    Roster roster = roster();
    Connection silent = roster.line().get(0);
    var isOver = new CountDownLatch(1);
    Roster.Question<Connection> question =
        it -> {
          if (it == silent) {
            isOver.await();
          }
          return it;
        };
    try (var answers = roster.canvass(1, question)) {
      answers.next();
    }
    isOver.countDown();
    assertTrue(roster.line().indexOf(silent) > 0);
  }

  @Test
  void recordsThatArePaddedKeepNoOtherValidatorOut() throws Exception {
    Roster roster = roster();
    Connection liar = roster.line().get(0);
    Roster.Question<Void> paddedRecord =
        connection -> {
          Thread.sleep(100);
          return null;
        };
    Race.Question<Boolean> walk =
        (connection, race) -> {
          for (int records = 0; connection == liar && records < 300; records++) {
            race.verifying(connection, paddedRecord);
          }
          return connection == liar;
        };
    assertFalse(new Race(roster).run(walk));
  }

  @Test
  void aNameIsReachedAtItsLastAddressIfTheOthersAreSilent() throws Exception {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 1);
          exchange.getResponseBody().write("7".getBytes(US_ASCII));
          exchange.close();
        });
    server.start();
    int port = server.getAddress().getPort();
    var open = new ArrayList<AutoCloseable>(List.of(() -> server.stop(0)));
    var names = new InMemoryDnsResolver();
    try (var http = Connection.http(Optional.empty(), names)) {
      names.add("three.invalid", silent("127.0.0.2", port, open), silent("127.0.0.3", port, open), server.getAddress().getAddress());
      var connection = new Connection(new Endpoint(null, URI.create("http://three.invalid:" + port)), List.of(), http);
      for (int calls = 1; ; calls++) {
        try {
          assertEquals(7, connection.get("x").intValue());
          return;
        } catch (UnavailableException failure) {
          assertTrue(calls < 8, failure.getMessage());
        }
      }
    } finally {
      for (AutoCloseable it : open) {
        it.close();
      }
    }
  }

  /** Once its queue is full, it neither accepts nor refuses. */
  private static InetAddress silent(String address, int port, List<AutoCloseable> open) throws Exception {
    var server = new ServerSocket(port, 1, InetAddress.getByName(address));
    open.add(server);
    assertThrows(
        SocketTimeoutException.class,
        () -> {
          while (true) {
            var queued = new Socket();
            open.add(queued);
            queued.connect(server.getLocalSocketAddress(), 500);
          }
        });
    return server.getInetAddress();
  }

  @Test
  void callsBehindAHungSignerDoNotEachWaitItOut(@TempDir Path folder) throws Exception {
    Path starts = folder.resolve("starts");
    var signer = new ResidentSigner(Passes.NOBODY, "echo >>" + starts + "; exec sleep 60", Duration.ofSeconds(4));
    Callable<byte[]> call = () -> signer.sign(new byte[1]);
    var threads = Executors.newCachedThreadPool();
    for (var ended : threads.invokeAll(Collections.nCopies(8, call))) {
      assertInstanceOf(UncheckedIOException.class, assertThrows(ExecutionException.class, ended::get).getCause());
    }
    threads.shutdown();
    assertTrue(Files.size(starts) < 8, "each call has had its turn");
  }

  @Test
  void aTokenIsTrimmedOrRefusedAndNeverShown() {
    assertEquals("secret", new Endpoint(null, null, " secret\r\n", null).token());
    for (String token : List.of("secret\u200b", "\ufeffsecret", "secret\nmore")) {
      var error = assertThrows(IllegalArgumentException.class, () -> new Endpoint(null, null, token, null));
      assertFalse(error.getMessage().contains("secret"));
    }
  }
}
