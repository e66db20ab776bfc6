package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Stands in front of a real validator, and changes its answers. */
public final class Liar implements AutoCloseable {
  /** How many answers it has really changed. */
  final AtomicInteger lies = new AtomicInteger();

  private final HttpServer server;
  private final Connection honest;
  private final BiConsumer<String, ObjectNode> change;

  public Liar(Endpoint validator, BiConsumer<String, ObjectNode> change) throws IOException {
    this.honest = new Connection(validator);
    this.change = change;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", this::answer);
    server.start();
  }

  public URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().toString().substring("/v1/".length());
      byte[] request = exchange.getRequestBody().readAllBytes();
      JsonNode truth =
          request.length == 0
              ? honest.getPatiently(path)
              : honest.post(path, Json.parse(request), Duration.ofSeconds(10));
      ObjectNode said = truth.deepCopy();
      change.accept(path, said);
      lies.addAndGet(said.equals(truth) ? 0 : 1);
      exchange.sendResponseHeaders(200, 0);
      Json.MAPPER.writeValue(exchange.getResponseBody(), said);
    } catch (InterruptedException error) {
      throw new IOException(error);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
