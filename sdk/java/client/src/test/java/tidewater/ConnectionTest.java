package tidewater;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.apache.hc.core5.ssl.SSLContexts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One call, against a server that breaks the rules of HTTP or is not the one meant. */
class ConnectionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "garbage\r\n\r\n",
        "HTTP/1.1 200 OK\r\ncontent-length: -x\r\n\r\n",
        "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\nxyz\r\n",
        "HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\n{"
      })
  void anAnswerThatIsNotHttpLeavesNoSocketOpen(String answer) throws Exception {
    try (var liar = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI url = URI.create("http://127.0.0.1:" + liar.getLocalPort());
      var connection = new Connection(new Endpoint(null, url));
      var call =
          new FutureTask<>(() -> assertThrows(TidewaterException.class, () -> connection.get("x")));
      new Thread(call).start();
      try (var socket = liar.accept()) {
        socket.getOutputStream().write(answer.getBytes(US_ASCII));
        socket.setSoTimeout(30_000);
        // This ends when the client closes its end, and otherwise with a timeout.
        socket.getInputStream().readAllBytes();
      } catch (SocketException reset) {
        // That closes it too.
      }
      call.get();
    }
  }

  @Test
  void aClientOverItsLimitWaitsAsLongAsItIsAskedToUpToAMinute() throws Exception {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(429, 0);
          exchange.getResponseBody().write("{\"retry_after_ms\": 25000}".getBytes(US_ASCII));
          exchange.close();
        });
    server.start();
    var waitsMs = new ArrayList<Long>();
    var notOver =
        new CountDownLatch(1) {
          @Override
          public boolean await(long wait, TimeUnit unit) {
            waitsMs.add(unit.toMillis(wait));
            return false;
          }
        };
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var connection = new Connection(new Endpoint(null, url));
      assertTimeoutPreemptively(
          Duration.ofMinutes(1),
          () -> {
            UnavailableException last;
            // On a slow machine a call may time out, which ends the waits early.
            do {
              waitsMs.clear();
              last =
                  assertThrows(
                      UnavailableException.class,
                      () -> connection.askUntil(notOver, it -> it.getPatiently("x")));
            } while (last.retryAfter == null);
          });
      assertEquals(List.of(25_000L, 25_000L, 10_000L, 100L), waitsMs);
    } finally {
      server.stop(0);
    }
  }

  /** Two are enough to use up a call's time, and a liar's 4,000 would take two hours. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4000})
  void aNameWhoseAddressesAreSilentIsLeftForAFormerUrl(int addresses) throws Exception {
    InetAddress loopback = InetAddress.getByName("127.0.0.1");
    var names = new InMemoryDnsResolver();
    names.add("silent.invalid", nCopies(addresses, loopback).toArray(InetAddress[]::new));
    names.add("127.0.0.1", loopback);
    HttpServer former = answering("7");
    var queued = new ArrayList<Socket>();
    try (var silent = new ServerSocket(0, 1, loopback);
        var http = Connection.http(Optional.empty(), names)) {
      // Once its queue is full, it neither accepts nor refuses.
      assertThrows(
          SocketTimeoutException.class,
          () -> {
            while (queued.add(new Socket())) {
              queued.get(queued.size() - 1).connect(silent.getLocalSocketAddress(), 1000);
            }
          });
      var published = new Endpoint(null, URI.create("http://silent.invalid:" + silent.getLocalPort()));
      var formerUrls = List.of("http://127.0.0.1:" + former.getAddress().getPort());
      var moving = new Connection(published, formerUrls, http);
      assertTimeoutPreemptively(
          Duration.ofMinutes(1),
          () -> {
            while (true) {
              try {
                assertEquals(7, moving.get("x").intValue());
                return;
              } catch (UnavailableException onASlowMachine) {
                // The former URL gets only 3 s too.
              }
            }
          });
    } finally {
      former.stop(0);
      for (Socket socket : queued) {
        socket.close();
      }
    }
  }

  /** Each of the first three takes 30 to 50 times its size in memory. */
  @Test
  void anAnswerIsNotParsedIfThatWouldFillTheMemory() throws Exception {
    String nested = "[".repeat(50) + "]".repeat(50);
    for (String item : List.of("{}", "\"a\"", nested)) {
      String list = "[" + (item + ",").repeat((4 << 20) / item.length()) + "0]";
      assertThrows(TidewaterException.class, () -> answerOf(list, 1), item);
    }
    // The parser keeps thousands of names for good.
    String name = "{\"" + "x".repeat(10_000) + "\":0}";
    assertThrows(TidewaterException.class, () -> answerOf(name, 1));

    // As many values as the receipts of the largest group have, from the largest committee.
    String receipts = "[" + "0,".repeat(1024 * 800) + "0]";
    assertEquals(1024 * 800 + 1, answerOf(receipts, 1024).size());
  }

  private static HttpServer answering(String answer) throws Exception {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, answer.length());
            exchange.getResponseBody().write(answer.getBytes(US_ASCII));
          }
        });
    server.start();
    return server;
  }

  private static JsonNode answerOf(String answer, int transfers) throws Exception {
    HttpServer server = answering(answer);
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      JsonNode body = Json.MAPPER.valueToTree(Map.of("transfers", nCopies(transfers, "")));
      return new Connection(new Endpoint(null, url)).post("x", body, Duration.ofMinutes(1));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aTokenGoesOnlyToATrustedCertificateForTheRightName(@TempDir Path folder) throws Exception {
    SSLContext tls = trustingItself(folder.resolve("keys"));
    var server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String token = exchange.getRequestHeaders().getFirst("authorization");
            exchange.sendResponseHeaders(200, 0);
            Json.MAPPER.writeValue(exchange.getResponseBody(), token);
          }
        });
    server.start();
    try {
      BiFunction<String, SSLContext, Connection> to =
          (host, trust) -> {
            URI url = URI.create("https://" + host + ":" + server.getAddress().getPort());
            return new Connection(new Endpoint(null, url, "secret", trust));
          };
      assertThrows(UnavailableException.class, () -> to.apply("127.0.0.1", null).get("x"));
      assertThrows(UnavailableException.class, () -> to.apply("localhost", tls).get("x"));
      assertEquals("Bearer secret", to.apply("127.0.0.1", tls).get("x").textValue());
    } finally {
      server.stop(0);
    }
  }

  /** A certificate for 127.0.0.1, with its key. */
  private static SSLContext trustingItself(Path file) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String options = "-genkeypair -keyalg EC -dname CN=x -ext san=ip:127.0.0.1 -storepass unused";
    var command = new ArrayList<>(List.of(keytool, "-keystore", file.toString()));
    command.addAll(List.of(options.split(" ")));
    assertEquals(0, new ProcessBuilder(command).start().waitFor());
    char[] password = "unused".toCharArray();
    KeyStore store = KeyStore.getInstance(file.toFile(), password);
    var builder = SSLContexts.custom().loadKeyMaterial(store, password);
    return builder.loadTrustMaterial(store, null).build();
  }
}
