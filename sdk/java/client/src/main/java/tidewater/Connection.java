package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.SchemePortResolver;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.client5.http.io.HttpClientConnectionOperator;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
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
  /** So much longer a read of the present may take. A validator holds it for up to 9 s, if it needs a slow voter. */
  static final Duration POLL_WAIT = Duration.ofSeconds(7);

  /** For all waits of one call. A slow read of old history puts a client over its limit for long. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);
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

  /** While a member answers at a former URL, the published one is tried again this often. */
  private static final Duration DETOUR_TIME = Duration.ofSeconds(30);

  /** Opens when the read for which this thread works is over. */
  private static final ThreadLocal<CountDownLatch> READ_IS_OVER =
      ThreadLocal.withInitial(() -> new CountDownLatch(1));

  final Endpoint endpoint;
  /** These are tried, without token or pass, until the endpoint's own URL answers (K4). */
  final List<String> formerUrls;

  /** Gives the pass for a path, or null. */
  volatile UnaryOperator<String> passFor = path -> null;

  /** Whether its refusal of a pass counts. */
  volatile BooleanSupplier canDeny = () -> true;

  private final CloseableHttpClient http;
  private volatile boolean hasMoved;
  private volatile Detour detour = new Detour(null, System.nanoTime());

  /** The former URL that answered last, and until when it is tried first. */
  private record Detour(String url, long untilNanos) {}

  /** No connection could be made, as far as can be told. */
  private static final class Unreachable extends Exception {
    private static final long serialVersionUID = 1;

    Unreachable(String why) {
      super(why);
    }
  }

  /** @param isMembersOwn false if it is from a former URL */
  private record Reply(int status, byte[] body, boolean isMembersOwn) {}

  /** The URL is null if the member has published one that cannot be used. */
  Connection(Endpoint endpoint) {
    this(endpoint, List.of());
  }

  Connection(Endpoint endpoint, List<String> formerUrls) {
    this(
        endpoint,
        formerUrls,
        CLIENTS.computeIfAbsent(
            Optional.ofNullable(endpoint.tls()), tls -> http(tls, SystemDefaultDnsResolver.INSTANCE)));
  }

  Connection(Endpoint endpoint, List<String> formerUrls, CloseableHttpClient http) {
    this.endpoint = endpoint;
    this.formerUrls = formerUrls;
    this.http = http;
  }

  Address member() {
    return endpoint.member();
  }

  JsonNode get(String path) throws InterruptedException {
    return call(path, null, Duration.ZERO);
  }

  /** As {@link #get}, for what a validator says only after a poll (C9). */
  JsonNode getOfThePresent(String path) throws InterruptedException {
    return call(path, null, POLL_WAIT);
  }

  /** As {@link #get}, but it waits, a few times, for as long as the validator asks. */
  JsonNode getPatiently(String path) throws InterruptedException {
    return getPatiently(path, Duration.ZERO);
  }

  /** Each try may take {@code held} longer than usual. */
  JsonNode getPatiently(String path, Duration held) throws InterruptedException {
    long patienceMs = PATIENCE.toMillis();
    for (int waits = 0; ; waits++) {
      try {
        return call(path, null, held);
      } catch (UnavailableException error) {
        if (error.retryAfter == null || waits == 4) {
          throw error;
        }
        long pauseMs = Math.max(100, Math.min(error.retryAfter.toMillis(), patienceMs));
        patienceMs -= pauseMs;
        if (READ_IS_OVER.get().await(pauseMs, TimeUnit.MILLISECONDS)) {
          throw error;
        }
      }
    }
  }

  /** Whether the next call may go to a former URL. Once false, it stays so. */
  boolean mayBeDetour() {
    return !formerUrls.isEmpty() && !hasMoved;
  }

  /** Whether calls go to a former URL, where anybody may answer. Once false, it stays so. */
  boolean isDetour() throws InterruptedException {
    if (mayBeDetour()) {
      getPatiently("status");
    }
    return mayBeDetour();
  }

  /** Once {@code over} opens no call is repeated, or a liar could keep a thread for every read. */
  <T> T askUntil(CountDownLatch over, Roster.Question<T> question) throws InterruptedException {
    READ_IS_OVER.set(over);
    try {
      return question.ask(this);
    } finally {
      READ_IS_OVER.remove();
    }
  }

  /** The validator may take {@code wait} longer than usual. */
  JsonNode post(String path, JsonNode body, Duration wait) throws InterruptedException {
    return call(path, body, wait);
  }

  private Reply exchange(String path, JsonNode body, Duration wait) throws Unreachable {
    Detour last = detour;
    try {
      if (!hasMoved && System.nanoTime() - last.untilNanos < 0) {
        return send(request(last.url, null, path, body), wait);
      }
    } catch (Unreachable gone) {
      // It may have moved by now.
    }
    try {
      var request = request(String.valueOf(endpoint.url()), endpoint.token(), path, body);
      Optional.ofNullable(passFor.apply(path)).ifPresent(it -> request.setHeader("tidewater-pass", it));
      Reply reply = send(request, wait);
      hasMoved = true;
      return new Reply(reply.status, reply.body, true);
    } catch (Unreachable published) {
      for (String url : hasMoved ? List.<String>of() : formerUrls) {
        try {
          Reply reply = send(request(url, null, path, body), wait);
          detour = new Detour(url, System.nanoTime() + DETOUR_TIME.toNanos());
          return reply;
        } catch (Unreachable former) {
          // The published URL's fault is the one to report.
        }
      }
      throw published;
    }
  }

  /** A GET, or with a {@code body} a POST. */
  private static HttpUriRequestBase request(String url, String token, String path, JsonNode body)
      throws Unreachable {
    try {
      URI target = URI.create(url.replaceAll("/$", "") + "/v1/" + path);
      var request = new HttpUriRequestBase(body == null ? "GET" : "POST", target);
      if (token != null) {
        request.setHeader("authorization", "Bearer " + token);
      }
      if (body != null) {
        request.setEntity(new StringEntity(body.toString(), ContentType.APPLICATION_JSON));
      }
      return request;
    } catch (IllegalArgumentException error) {
      throw new Unreachable("its address is unusable");
    }
  }

  private Reply send(HttpUriRequestBase request, Duration wait) throws Unreachable {
    long limitMs = wait.plus(READ_TIMEOUT).toMillis();
    var progress = new Dialer.Progress(request);
    var context = HttpClientContext.create();
    context.setAttribute(Dialer.Progress.NAME, progress);
    var alarm = WATCHDOG.schedule(request::cancel, limitMs, TimeUnit.MILLISECONDS);
    try {
      return http.execute(request, context, response -> read(request, response));
    } catch (ConnectTimeoutException | UnknownHostException | SSLException error) {
      throw new Unreachable(error.toString());
    } catch (IOException | RuntimeException error) {
      String why = alarm.getDelay(TimeUnit.MILLISECONDS) > 0 ? error.toString() : "it is too slow";
      if (progress.isDialing) {
        throw new Unreachable(why);
      }
      throw new UnavailableException(endpoint + ": " + shortened(why));
    } finally {
      alarm.cancel(false);
    }
  }

  private JsonNode call(String path, JsonNode body, Duration wait) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    Reply reply;
    try {
      reply = exchange(path, body, wait);
    } catch (Unreachable error) {
      throw new UnavailableException(endpoint + ": " + shortened(error.getMessage()));
    }
    int transfers = body == null ? 0 : body.path("transfers").size();
    if (Json.mostValuesIn(reply.body) > MAX_VALUES + MORE_VALUES_PER_TRANSFER * transfers) {
      throw new UnavailableException(endpoint + ": the answer has too many values");
    }
    JsonNode answer = Json.parse(reply.body);
    if (reply.status != 200) {
      JsonNode ms = answer.path("retry_after_ms");
      Duration retryAfter = ms.isNumber() ? Duration.ofMillis(Json.number(ms)) : null;
      String why = shortened(answer.path("message").asText());
      var failure = new UnavailableException(endpoint + ": " + why, retryAfter);
      // A former URL is shown no pass, so an honest validator there denies a good one (K4).
      failure.isDenial =
          answer.path("reason").asText().equals("forbidden") && reply.isMembersOwn && canDeny.getAsBoolean();
      throw failure;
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
    return new Reply(response.getCode(), body, false);
  }

  private static String shortened(String message) {
    return message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARACTERS));
  }

  private static ScheduledThreadPoolExecutor watchdog() {
    var watchdog = new ScheduledThreadPoolExecutor(1, Client::daemon);
    watchdog.setRemoveOnCancelPolicy(true);
    return watchdog;
  }

  static CloseableHttpClient http(Optional<SSLContext> tls, DnsResolver names) {
    var dialer =
        new Dialer(
            new HostAddresses(names),
            tls.map(DefaultClientTlsStrategy::new)
                .orElseGet(DefaultClientTlsStrategy::createSystemDefault));
    var builder =
        new PoolingHttpClientConnectionManagerBuilder() {
          @Override
          protected HttpClientConnectionOperator createConnectionOperator(
              SchemePortResolver ports, DnsResolver resolver, TlsSocketStrategy strategy) {
            return dialer;
          }
        };
    var timing = ConnectionConfig.custom().setConnectTimeout(CONNECT_TIMEOUT);
    var sockets =
        builder
            .setConnectionFactory(new ManagedHttpClientConnectionFactory(HEAD_LIMITS, null, null))
            .setDefaultConnectionConfig(timing.setValidateAfterInactivity(TEST_AFTER).build())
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
