package tidewater;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a network of its own, on which Alice has paid Bob 25.00 USD. */
public abstract class NetworkTest {
  protected static final long BOBS_BALANCE = 100_002_500;

  @TempDir protected Path folder;
  protected Localnet network;
  protected Client client;
  protected Wallet alice;
  protected Wallet bob;

  @BeforeEach
  protected void start() throws IOException {
    network = new Localnet(folder);
    client = network.client();
    alice = network.wallet("alice");
    bob = network.wallet("bob");
  }

  @AfterEach
  protected void stop() {
    network.close();
  }

  /** Alice's first payment has opened her book. From now on, her name stands for a wallet that has none. */
  protected void useAWalletWithoutABook() throws IOException {
    Path wallets = folder.resolve("localnet/wallets");
    Files.move(wallets.resolve("carol.key"), wallets.resolve("swapped"));
    Files.move(wallets.resolve("alice.key"), wallets.resolve("carol.key"));
    Files.move(wallets.resolve("swapped"), wallets.resolve("alice.key"));
    alice = network.wallet("alice");
  }

  protected static Amount cents(long count) {
    return new Amount("USD", count);
  }

  protected Transfer aliceToBob(long cents) {
    return client.order(alice, bob.address(), cents(cents)).signedBy(alice.signer());
  }

  protected long balance(Wallet wallet, String currency) throws InterruptedException {
    return client.balance(wallet.address(), currency).minorUnits().longValueExact();
  }
}
