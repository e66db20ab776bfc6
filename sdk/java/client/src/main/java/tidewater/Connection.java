package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ProxySelector;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/**
 * HTTP calls to one validator, which may be dead, slow or hostile. A call ends in bounded time and
 * memory, however its answer trickles in, and a call that fails leaves no socket open.
 *
 * <p>The JDK's own client is not used, since it never closes a socket whose answer is not HTTP.
 */
final class Connection {
  private static final Timeout CONNECT_TIMEOUT = Timeout.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_ANSWER_BYTES = 16 << 20;
  /** A JSON value can take two bytes here, and a hundred in memory. The fullest page has fewer. */
  private static final int MAX_VALUES = 1 << 18;
  /** Room for a receipt from the largest committee. */
  private static final int MORE_VALUES_PER_TRANSFER = 1 << 10;
  private static final int MAX_MESSAGE_CHARACTERS = 500;
  private static final Http1Config HEAD_LIMITS =
      Http1Config.custom().setMaxLineLength(8192).setMaxHeaderCount(100).build();
  /** A socket that has lain idle for this long is tested before it is used again. */
  private static final TimeValue TEST_AFTER = TimeValue.ofMilliseconds(200);
  /** Closes the socket of a call whose time has run out. */
  private static final ScheduledThreadPoolExecutor WATCHDOG = watchdog();
  /** One for each trust store, since each has a thread, and a network has a hundred validators. */
  private static final Map<Optional<SSLContext>, CloseableHttpClient> CLIENTS =
      new ConcurrentHashMap<>();

  final Endpoint endpoint;
  private final CloseableHttpClient http;

  private record Reply(int status, byte[] body) {}

  /** The URL is null if the member has published one that cannot be used. */
  Connection(Endpoint endpoint) {
    this.endpoint = endpoint;
    this.http = CLIENTS.computeIfAbsent(Optional.ofNullable(endpoint.tls()), Connection::http);
  }

  Address member() {
    return endpoint.member();
  }

  JsonNode get(String path) throws InterruptedException {
    return call(request("GET", path), Duration.ZERO, MAX_VALUES);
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
    var request = request("POST", path);
    request.setEntity(new StringEntity(body.toString(), ContentType.APPLICATION_JSON));
    int transfers = body.path("transfers").size();
    return call(request, wait, MAX_VALUES + MORE_VALUES_PER_TRANSFER * transfers);
  }

  private HttpUriRequestBase request(String method, String path) {
    try {
      String base = String.valueOf(endpoint.url()).replaceAll("/$", "");
      var request = new HttpUriRequestBase(method, URI.create(base + "/v1/" + path));
      if (endpoint.token() != null) {
        request.setHeader("authorization", "Bearer " + endpoint.token());
      }
      return request;
    } catch (IllegalArgumentException error) {
      throw new UnavailableException(endpoint + ": its address is unusable");
    }
  }

  private JsonNode call(HttpUriRequestBase request, Duration wait, int maxValues)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    long limitMs = wait.plus(READ_TIMEOUT).toMillis();
    var alarm = WATCHDOG.schedule(request::cancel, limitMs, TimeUnit.MILLISECONDS);
    Reply reply;
    try {
      reply = http.execute(request, response -> read(request, response));
    } catch (IOException | RuntimeException error) {
      String why = alarm.getDelay(TimeUnit.MILLISECONDS) > 0 ? error.toString() : "it is too slow";
      throw new UnavailableException(endpoint + ": " + shortened(why));
    } finally {
      alarm.cancel(false);
    }
    if (Json.mostValuesIn(reply.body) > maxValues) {
      throw new UnavailableException(endpoint + ": the answer has too many values");
    }
    JsonNode answer = Json.parse(reply.body);
    if (reply.status != 200) {
      JsonNode ms = answer.path("retry_after_ms");
      Duration retryAfter = ms.isNumber() ? Duration.ofMillis(Json.number(ms)) : null;
      String why = shortened(answer.path("message").asText());
      throw new UnavailableException(endpoint + ": " + why, retryAfter);
    }
    return answer;
  }

  private static Reply read(HttpUriRequestBase request, ClassicHttpResponse response)
      throws IOException {
    var entity = response.getEntity();
    byte[] body = entity == null ? new byte[0] : entity.getContent().readNBytes(MAX_ANSWER_BYTES + 1);
    if (body.length > MAX_ANSWER_BYTES) {
      // Or the rest would be read, to keep the socket.
      request.cancel();
      throw new IOException("the answer is too long");
    }
    return new Reply(response.getCode(), body);
  }

  private static String shortened(String message) {
    return message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARACTERS));
  }

  private static ScheduledThreadPoolExecutor watchdog() {
    var watchdog = new ScheduledThreadPoolExecutor(1, Client::daemon);
    watchdog.setRemoveOnCancelPolicy(true);
    return watchdog;
  }

  private static CloseableHttpClient http(Optional<SSLContext> tls) {
    var timing = ConnectionConfig.custom().setConnectTimeout(CONNECT_TIMEOUT);
    var sockets =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setConnectionFactory(new ManagedHttpClientConnectionFactory(HEAD_LIMITS, null, null))
            .setDefaultConnectionConfig(timing.setValidateAfterInactivity(TEST_AFTER).build())
            .setTlsSocketStrategy(
                tls.map(DefaultClientTlsStrategy::new)
                    .orElseGet(DefaultClientTlsStrategy::createSystemDefault))
            // The callers' threads are the bound. A pool that is full would let liars starve others.
            .setMaxConnTotal(Integer.MAX_VALUE)
            .setMaxConnPerRoute(Integer.MAX_VALUE);
    return HttpClients.custom()
        .setConnectionManager(sockets.build())
        .setRoutePlanner(new SystemDefaultRoutePlanner(ProxySelector.getDefault()))
        .evictIdleConnections(TimeValue.ofSeconds(30))
        .disableRedirectHandling()
        .disableAutomaticRetries()
        .disableContentCompression()
        .disableCookieManagement()
        .disableAuthCaching()
        .disableConnectionState()
        .build();
  }
}
