package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What counts of the answers from a URL that a member has given up. */
class FormerUrlsTest {
  private static boolean isDenied(Connection connection) {
    // On a slow machine a call may time out.
    var failures = Stream.generate(() -> assertThrows(UnavailableException.class, () -> connection.get("log")));
    return failures.limit(20).filter(it -> it.getMessage().contains("takes a pass")).findFirst().orElseThrow().isDenial;
  }

  @Test
  void k4AFormerUrlDeniesNoPass() throws Exception {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(403, 0);
          Json.MAPPER.writeValue(exchange.getResponseBody(), Map.of("reason", "forbidden", "message", "this takes a pass"));
        });
    server.start();
    // Bound, and not listening.
    try (var closed = new Socket()) {
      closed.bind(new InetSocketAddress("127.0.0.1", 0));
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      var moved = new Connection(new Endpoint(null, URI.create(url)), List.of(url));
      var moving = new Connection(new Endpoint(null, URI.create("http://127.0.0.1:" + closed.getLocalPort())), List.of(url));
      assertEquals(List.of(true, false, false), Stream.of(moved, moving, moving).map(FormerUrlsTest::isDenied).toList());
    } finally {
      server.stop(0);
    }
  }
}
