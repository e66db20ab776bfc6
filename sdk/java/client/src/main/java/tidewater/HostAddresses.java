package tidewater;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.hc.client5.http.DnsResolver;

/**
 * Gives a name's addresses with those that have failed last. One silent address takes most of a call's
 * time, so in the name's own order no call might ever reach the one that works.
 */
final class HostAddresses implements DnsResolver {
  /** A liar's name can have other addresses at every look-up. */
  private static final int MOST_REMEMBERED = 4096;

  private final DnsResolver names;
  /** By address, the number of its latest failure. The oldest comes first. */
  private final Map<InetAddress, Long> failures = new LinkedHashMap<>();
  private long failureCount;

  HostAddresses(DnsResolver names) {
    this.names = names;
  }

  @Override
  public InetAddress[] resolve(String host) throws UnknownHostException {
    InetAddress[] addresses = names.resolve(host).clone();
    synchronized (this) {
      Arrays.sort(addresses, Comparator.comparing(it -> failures.getOrDefault(it, 0L)));
    }
    return addresses;
  }

  @Override
  public String resolveCanonicalHostname(String host) throws UnknownHostException {
    return names.resolveCanonicalHostname(host);
  }

  /** One that reports here if it cannot connect. */
  Socket socket(Proxy socks) {
    if (socks != null) {
      return new Socket(socks);
    }
    return new Socket() {
      @Override
      public void connect(SocketAddress address, int timeoutMs) throws IOException {
        try {
          super.connect(address, timeoutMs);
        } catch (IOException failure) {
          noteFailure(((InetSocketAddress) address).getAddress());
          throw failure;
        }
      }
    };
  }

  private synchronized void noteFailure(InetAddress address) {
    failures.remove(address);
    failures.put(address, ++failureCount);
    if (failures.size() > MOST_REMEMBERED) {
      failures.remove(failures.keySet().iterator().next());
    }
  }
}
