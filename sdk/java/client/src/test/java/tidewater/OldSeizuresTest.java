package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Protocol version 7 enters a seizure without claims in no book (O11 in sdk/once.md). */
class OldSeizuresTest {
  private static final int PORT = 6880;

  @Test
  void aSeizureOfVersion7IsNotMadeAgain(@TempDir Path folder) throws Exception {
    try (var network = Localnet.ofSample(folder, "a2ceeff6-outboxes", PORT, false)) {
      for (int member = 0; member < 4; member++) {
        awaitReady(member);
      }
      network.amend("--set", "issuer_seizes_USD=1");
      Client client = network.client();
      Wallet issuer = network.wallet("issuer");
      Address bob = network.wallet("bob").address();
      assertTrue(client.submit(client.freeze(issuer, bob, "USD", true).signedBy(issuer.signer())).isApplied());
      var amount = new Amount("USD", 200);
      Receipt first = client.submit(client.seize(issuer, bob, amount).withReference(Reference.of("COURT")).signedBy(issuer.signer()));
      assertTrue(first.isApplied());
      for (String name : new String[] {"one", "two"}) {
        Order repeat = client.seize(issuer, bob, amount).withReference(Reference.of("COURT"));
        assertEquals(first.id(), new Outbox(client, folder.resolve(name)).submit(repeat, it -> it.signedBy(issuer.signer())).id());
      }
      var outbox = new Outbox(client, folder.resolve("one"));
      assertTrue(outbox.submit(client.seize(issuer, bob, amount), it -> it.signedBy(issuer.signer())).isApplied());
      Reference key = Reference.of("LATER");
      Receipt later = client.submit(client.seize(issuer, bob, amount).withReference(key).signedBy(issuer.signer()));
      assertEquals(later.id(), outbox.find(issuer.address(), key).orElseThrow().id());
      assertEquals(later.id(), outbox.cancel(issuer, key).id());
    }
  }

  private static void awaitReady(int member) throws InterruptedException {
    while (true) {
      try {
        URI.create("http://127.0.0.1:" + (PORT + 2 + 3 * member) + "/ready").toURL().openStream().close();
        return;
      } catch (IOException notYet) {
        Thread.sleep(200);
      }
    }
  }
}
