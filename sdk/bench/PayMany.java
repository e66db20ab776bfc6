import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Client;
import tidewater.Genesis;
import tidewater.Outbox;
import tidewater.Receipt;
import tidewater.Wallet;

/** Pays one cent to each address in a file: {@code PayMany plain|outbox GENESIS KEY_FILE PAYEES}. */
public class PayMany {
  private static final int GROUP = 128;
  private static final int THREADS = 32;

  public static void main(String[] arguments) throws Exception {
    var wallet = Wallet.load(Path.of(arguments[2]));
    List<String> payees = Files.readAllLines(Path.of(arguments[3]));
    try (var client = new Client(Genesis.load(Path.of(arguments[1])))) {
      client.linger(Duration.ofMillis(payees.size() > GROUP ? 100 : 0));
      var outbox = new Outbox(client, Path.of("outbox"));
      var threads = Executors.newFixedThreadPool(THREADS);
      var tasks = new ArrayList<Callable<Void>>();
      for (int first = 0; first < payees.size(); first += GROUP) {
        var some = payees.subList(first, Math.min(first + GROUP, payees.size()));
        var group = arguments[0].equals("outbox") ? outbox.group() : null;
        tasks.add(() -> pay(client, group, wallet, some));
      }
      var ended = threads.invokeAll(tasks);
      threads.shutdown();
      for (var task : ended) {
        task.get();
      }
    }
  }

  private static Void pay(Client client, Outbox.Group group, Wallet wallet, List<String> payees)
      throws Exception {
    var open = new ArrayList<Callable<Receipt>>();
    for (String payee : payees) {
      var order = client.order(wallet, Address.parse(payee), new Amount("USD", 1));
      open.add(
          group != null
              ? group.add(order, it -> it.signedBy(wallet.signer()))::await
              : client.submitAsync(order.signedBy(wallet.signer()))::get);
    }
    if (group != null) {
      group.start();
    }
    for (var receipt : open) {
      if (!receipt.call().isApplied()) {
        throw new AssertionError("a payment was rejected");
      }
    }
    return null;
  }
}
