import java.nio.file.Path;
import tidewater.Address;
import tidewater.Client;
import tidewater.Genesis;
import tidewater.Outbox;
import tidewater.Reference;
import tidewater.Wallet;

/** Pays one wallet, once: {@code Pay GENESIS KEY_FILE PAYEE DOLLARS REFERENCE}. */
public class Pay {
  public static void main(String[] arguments) throws Exception {
    // Java reads arguments by the locale. In another, the same bytes would be paid again.
    boolean isUtf8 = "UTF-8".equals(System.getProperty("sun.jnu.encoding"));
    if (!isUtf8 && !arguments[4].matches("\\p{ASCII}*")) {
      throw new IllegalArgumentException("this reference needs a locale with UTF-8");
    }
    var genesis = Genesis.load(Path.of(arguments[0]));
    var wallet = Wallet.load(Path.of(arguments[1]));
    try (var client = new Client(genesis)) {
      var amount = client.currency("USD").amount(arguments[3]);
      var order = client.order(wallet, Address.parse(arguments[2]), amount);
      order = order.withReference(Reference.of(arguments[4]));
      var outbox = new Outbox(client, Path.of(arguments[0]).resolveSibling("outbox"));
      System.out.println(outbox.submit(order, transfer -> transfer.signedBy(wallet.signer())));
    }
  }
}
