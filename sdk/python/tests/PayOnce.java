import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import tidewater.*;

/** The same as pay_once.py. */
public class PayOnce {
  public static void main(String[] words) throws Exception {
    var given = new HashMap<String, String>();
    for (String word : words) {
      given.put(word.split("=")[0], word.split("=", 2)[1]);
    }
    var client = new Client(Genesis.load(Path.of("localnet/genesis.json")));
    Wallet own = Wallet.load(Path.of(given.get("key")));
    Address to = Address.parse(given.get("to"));
    long cents = Long.parseLong(given.get("cents"));
    UnaryOperator<Transfer> sign = it -> it.signedBy(own.signer());
    Order order;
    if (given.containsKey("hold")) {
      var id = new TransferId(Bytes.fromHex(given.get("hold")));
      order = client.settle(own, client.lookup(id).orElseThrow().transfer());
    } else if (given.containsKey("provider")) {
      Wallet via = Wallet.load(Path.of(given.get("provider")));
      client.payAs(Address.parse(given.get("payer")));
      var dollars = new Leg(own.address(), via.address(), new Amount("USD", cents));
      order = client.draft(List.of(dollars, new Leg(via.address(), to, new Amount("MXN", cents))));
      sign = it -> it.signedBy(own.signer()).signedBy(via.signer());
    } else {
      order = client.order(own, to, new Amount("USD", cents));
    }
    order = order.withReference(Reference.of(given.get("reference")));
    if (given.containsKey("life_s")) {
      order = order.withDeadline(client.now().plusSeconds(Long.parseLong(given.get("life_s"))));
    }
    Thread.sleep(1000 * Long.parseLong(given.getOrDefault("delay_s", "0")));
    Path folder = Path.of(given.get("outbox"));
    Outbox outbox =
        given.containsKey("horizon_s")
            ? new Outbox(client, folder, Duration.ofSeconds(Long.parseLong(given.get("horizon_s"))))
            : new Outbox(client, folder);
    try {
      if (given.containsKey("cancel")) {
        System.out.println(outbox.cancel(own, order.reference()).isPaid() ? "applied" : "cancelled");
      } else {
        System.out.println(outbox.submit(order, sign).isApplied() ? "applied" : "rejected");
      }
    } catch (NoReceiptException error) {
      System.out.println(error.getClass().getSimpleName().toLowerCase(Locale.ROOT));
    }
  }
}
