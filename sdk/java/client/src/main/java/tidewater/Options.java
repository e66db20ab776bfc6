package tidewater;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;

/**
 * How a {@link Client} reaches the validators.
 *
 * @param endpoints the preferred members, first to last. The others follow in a random order.
 * @param onlyListed leaves the others out, while a listed one is a member. A balance takes f+1.
 * @param seeds any present validators, for when none that the client knows of is still there
 * @param tls whom to trust, or null for the system's certificate authorities
 * @param resolveTimeout how long past a deadline to keep asking what became of the transfer
 */
public record Options(
    List<Endpoint> endpoints,
    boolean onlyListed,
    List<URI> seeds,
    SSLContext tls,
    Duration resolveTimeout) {
  public static final Options DEFAULT =
      new Options(List.of(), false, List.of(), null, Duration.ofSeconds(30));

  public Options withEndpoints(List<Endpoint> endpoints) {
    return new Options(List.copyOf(endpoints), onlyListed, seeds, tls, resolveTimeout);
  }

  public Options withSeeds(List<URI> seeds) {
    return new Options(endpoints, onlyListed, List.copyOf(seeds), tls, resolveTimeout);
  }

  public Options withResolveTimeout(Duration resolveTimeout) {
    return new Options(endpoints, onlyListed, seeds, tls, resolveTimeout);
  }
}
