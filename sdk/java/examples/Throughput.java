import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Client;
import tidewater.Genesis;
import tidewater.Wallet;

/**
 * Measures the SDK: {@code Throughput GENESIS KEY_FILE PAYEE RATE SECONDS}.
 *
 * <p>It signs as it goes, at a steady rate, and counts only verified receipts. A wait runs from the
 * moment at which the transfer was due, so a client that falls behind cannot hide it.
 */
public class Throughput {
  public static void main(String[] arguments) throws Exception {
    var wallet = Wallet.load(Path.of(arguments[1]));
    var payee = Address.parse(arguments[2]);
    int rate = Integer.parseInt(arguments[3]);
    long[] waitsNs = new long[rate * Integer.parseInt(arguments[4])];
    var ended = new CountDownLatch(waitsNs.length);
    var applied = new AtomicInteger();
    try (var client = new Client(Genesis.load(Path.of(arguments[0])))) {
      Duration cpuBefore = cpu();
      long start = System.nanoTime();
      for (int each = 0; each < waitsNs.length; each++) {
        int index = each;
        long due = start + index * 1_000_000_000L / rate;
        while (System.nanoTime() < due) {
          Thread.sleep(1);
        }
        var transfer = client.order(wallet, payee, new Amount("USD", 1)).signedBy(wallet.signer());
        client
            .submitAsync(transfer)
            .whenComplete(
                (receipt, error) -> {
                  waitsNs[index] = System.nanoTime() - due;
                  applied.addAndGet(error == null && receipt.isApplied() ? 1 : 0);
                  ended.countDown();
                });
      }
      ended.await();
      double seconds = (System.nanoTime() - start) / 1e9;
      Arrays.sort(waitsNs);
      System.out.printf(
          "%d of %d applied, %.0f a second, p50 %d ms, p99 %d ms, %d us of CPU each%n",
          applied.get(),
          waitsNs.length,
          applied.get() / seconds,
          waitsNs[waitsNs.length / 2] / 1_000_000,
          waitsNs[(int) (waitsNs.length * 0.99)] / 1_000_000,
          cpu().minus(cpuBefore).toNanos() / 1000 / waitsNs.length);
    }
    System.exit(applied.get() == waitsNs.length ? 0 : 1);
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
