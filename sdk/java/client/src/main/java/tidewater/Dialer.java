package tidewater;

import java.util.concurrent.CancellationException;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.impl.io.DefaultHttpClientConnectionOperator;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.protocol.HttpContext;

/**
 * Opens no socket for a call that has been cancelled.
 *
 * <p>Cancelling closes only the socket of that moment. The library would go on to the name's next
 * address, of which a liar can have thousands, and nothing would close the socket that it got there.
 */
final class Dialer extends DefaultHttpClientConnectionOperator {
  /** How far a call has come. Its context must hold one under {@link #NAME}. */
  static final class Progress {
    static final String NAME = Progress.class.getName();

    private final HttpUriRequestBase request;
    /** It needs a socket, and no address has accepted one yet. */
    boolean isDialing;

    Progress(HttpUriRequestBase request) {
      this.request = request;
    }
  }

  Dialer(HostAddresses addresses, TlsSocketStrategy tls) {
    super(addresses::socket, null, addresses, scheme -> "https".equalsIgnoreCase(scheme) ? tls : null);
  }

  @Override
  protected void onBeforeSocketConnect(HttpContext context, HttpHost host) {
    unlessCancelled(context).isDialing = true;
  }

  @Override
  protected void onAfterSocketConnect(HttpContext context, HttpHost host) {
    unlessCancelled(context).isDialing = false;
  }

  private static Progress unlessCancelled(HttpContext context) {
    var progress = (Progress) context.getAttribute(Progress.NAME);
    if (progress.request.isCancelled()) {
      throw new CancellationException();
    }
    return progress;
  }
}
