package tidewater;

import java.net.URI;
import javax.net.ssl.SSLContext;

/**
 * How to reach one member's client API.
 *
 * @param member its governance key. Unlike its index, that outlasts an epoch.
 * @param url or null for the address that it publishes in each epoch
 * @param token the bearer token that its operator issued, or null. It goes nowhere else.
 * @param tls whom to trust for it, or null for what {@link Options#tls} says
 */
public record Endpoint(Address member, URI url, String token, SSLContext tls) {
  /** Refuses a token that cannot be sent as it is, and does not show it. */
  public Endpoint {
    token = token == null ? null : token.strip();
    if (token != null && !token.matches("[ -~]*")) {
      throw new IllegalArgumentException(
          "the token for the member " + member + " has a character that is not printable ASCII, perhaps an invisible one");
    }
  }

  public Endpoint(Address member, URI url) {
    this(member, url, null, null);
  }

  @Override
  public String toString() {
    return member + " at " + url;
  }
}
