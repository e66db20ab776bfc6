package tidewater;

import java.net.URI;
import javax.net.ssl.SSLContext;

/**
 * One validator's client API.
 *
 * @param validator its index in genesis
 * @param token the bearer token that its operator issued, or null. It goes nowhere else.
 * @param tls whom to trust for it, or null for the system's certificate authorities
 */
public record Endpoint(int validator, URI url, String token, SSLContext tls) {
  public Endpoint(int validator, URI url) {
    this(validator, url, null, null);
  }

  @Override
  public String toString() {
    return "validator " + validator + " at " + url;
  }
}
