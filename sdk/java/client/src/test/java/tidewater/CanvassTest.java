package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CanvassTest {
  private static final Executor THREADS = task -> Client.daemon(task).start();

  private static List<Connection> line(int size, String url) {
    var endpoint = new Endpoint(null, URI.create(url), null, null);
    return Stream.generate(() -> new Connection(endpoint)).limit(size).toList();
  }

  /** A height can be confirmed for only 5 s, so a read that waits for each liar in turn fails. */
  @Test
  void liarsThatAnswerOneAfterAnotherDoNotSetThePace() throws Exception {
    List<Connection> line = line(100, "");
    Roster.Question<Boolean> question =
        connection -> {
          if (line.indexOf(connection) >= 33) {
            return false;
          }
          synchronized (line) {
            Thread.sleep(300);
            return true;
          }
        };
    int waitedFor = 0;
    try (var answers = new Canvass<>(line, THREADS, 67, question, silent -> {})) {
      for (int count = 0; count < 67; count++) {
        waitedFor += answers.next() ? 1 : 0;
      }
    }
    assertTrue(waitedFor < 33, "it waited for every liar");
  }

  @Test
  void oneLiarDoesNotChooseHowLongAFailingReadTakes() throws Exception {
    var calls = new AtomicInteger();
    var liar = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    liar.createContext(
        "/",
        exchange -> {
          try (exchange) {
            calls.incrementAndGet();
            exchange.sendResponseHeaders(429, 0);
            exchange.getResponseBody().write("{\"retry_after_ms\": 30000}".getBytes());
          }
        });
    liar.start();
    List<Connection> line = line(4, "http://127.0.0.1:" + liar.getAddress().getPort());
    Roster.Question<String> question =
        connection -> {
          if (connection != line.get(0)) {
            throw new UnavailableException("broken");
          }
          return connection.getPatiently("status").toString();
        };
    try (var answers = new Canvass<>(line, THREADS, 1, question, silent -> {})) {
      assertThrows(UnavailableException.class, answers::next);
    } finally {
      liar.stop(0);
    }
    assertEquals(1, calls.get(), "it waited as long as the liar asked");
  }

  /** Each such thread has a socket, and a client may make many reads in a second. */
  @Test
  void aLiarKeepsNoThreadBusyWithRetriesOnceTheReadIsOver() throws Exception {
    var calls = new AtomicInteger();
    var liar = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    liar.createContext(
        "/",
        exchange -> {
          try (exchange) {
            calls.incrementAndGet();
            exchange.sendResponseHeaders(503, 0);
            exchange.getResponseBody().write("{\"retry_after_ms\": 0}".getBytes());
          }
        });
    liar.start();
    List<Connection> line = line(2, "http://127.0.0.1:" + liar.getAddress().getPort());
    var isOver = new CompletableFuture<Void>();
    var hasEnded = new CompletableFuture<Void>();
    Roster.Question<String> question =
        connection -> {
          if (connection == line.get(1)) {
            return "another";
          }
          try {
            isOver.join();
            return connection.getPatiently("status").toString();
          } finally {
            hasEnded.complete(null);
          }
        };
    try (var answers = new Canvass<>(line, THREADS, 1, question, silent -> {})) {
      assertEquals("another", answers.next());
    }
    isOver.complete(null);
    hasEnded.join();
    liar.stop(0);
    assertTrue(calls.get() <= 1, calls + " calls");
  }
}
