package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;

/**
 * HTTP calls to one validator, which may be dead, slow or hostile. A call ends in bounded time and
 * memory, however its answer trickles in.
 */
final class Connection {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_ANSWER_BYTES = 16 << 20;
  /** Each HttpClient has a thread, and a network has a hundred validators. */
  private static final HttpClient SHARED = http(null);

  final Endpoint endpoint;
  private final HttpClient http;

  /** The URL is null if the member has published one that cannot be used. */
  Connection(Endpoint endpoint) {
    this.endpoint = endpoint;
    this.http = endpoint.tls() == null ? SHARED : http(endpoint.tls());
  }

  Address member() {
    return endpoint.member();
  }

  JsonNode get(String path) throws InterruptedException {
    return call(request(path).GET(), Duration.ZERO);
  }

  /** As {@link #get}, but it waits, a few times, when the validator asks for that. */
  JsonNode getPatiently(String path) throws InterruptedException {
    for (int waits = 0; ; waits++) {
      try {
        return get(path);
      } catch (UnavailableException error) {
        if (error.retryAfter == null || waits == 4) {
          throw error;
        }
        Thread.sleep(Math.max(100, Math.min(error.retryAfter.toMillis(), 1000)));
      }
    }
  }

  /** The validator may take {@code wait} longer than usual. */
  JsonNode post(String path, JsonNode body, Duration wait) throws InterruptedException {
    return call(request(path).POST(HttpRequest.BodyPublishers.ofString(body.toString())), wait);
  }

  private HttpRequest.Builder request(String path) {
    try {
      String base = String.valueOf(endpoint.url()).replaceAll("/$", "");
      var request = HttpRequest.newBuilder(URI.create(base + "/v1/" + path));
      String token = endpoint.token();
      return token == null ? request : request.header("authorization", "Bearer " + token);
    } catch (IllegalArgumentException error) {
      throw new UnavailableException(endpoint + ": its address or its token is unusable");
    }
  }

  private JsonNode call(HttpRequest.Builder request, Duration wait) throws InterruptedException {
    var body = new ByteArrayOutputStream();
    var handler = BodyHandlers.ofByteArrayConsumer(it -> it.ifPresent(chunk -> keep(chunk, body)));
    var response = http.sendAsync(request.build(), handler);
    int status;
    try {
      status = response.get(wait.plus(READ_TIMEOUT).toMillis(), TimeUnit.MILLISECONDS).statusCode();
    } catch (ExecutionException error) {
      throw new UnavailableException(endpoint + ": " + error.getCause());
    } catch (TimeoutException error) {
      throw new UnavailableException(endpoint + " did not answer in time");
    } finally {
      response.cancel(true);
    }
    JsonNode answer = Json.parse(body.toByteArray());
    if (status != 200) {
      JsonNode ms = answer.path("retry_after_ms");
      Duration retryAfter = ms.isNumber() ? Duration.ofMillis(Json.number(ms)) : null;
      throw new UnavailableException(endpoint + ": " + answer.path("message").asText(), retryAfter);
    }
    return answer;
  }

  private static void keep(byte[] chunk, ByteArrayOutputStream body) {
    if (body.size() + chunk.length > MAX_ANSWER_BYTES) {
      throw new UnavailableException("the answer is too long");
    }
    body.writeBytes(chunk);
  }

  private static HttpClient http(SSLContext tls) {
    var builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
    return (tls == null ? builder : builder.sslContext(tls)).build();
  }
}
