package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Vetted accounts, seizure, and the pass for one currency. */
class IssuersTest {
  @Test
  void anIssuerSeizesAndItsRegulatorReadsThat(@TempDir Path folder) throws Exception {
    try (var localnet = new Localnet(folder, "--private", "--seizure")) {
      localnet.amend("--set", "issuer_opens_USD=1");
      Client client = localnet.client();
      Wallet issuer = localnet.wallet("issuer");
      Wallet bob = localnet.wallet("bob");
      var amount = new Amount("USD", BigInteger.valueOf(200));
      Order toStranger = client.order(bob, new Address(Bytes.fromHex("07".repeat(32))), amount);
      assertEquals(Outcome.NOT_OPENED, client.submit(toStranger.signedBy(bob.signer())).outcome());
      assertTrue(client.submit(client.freeze(issuer, bob.address(), "USD", true).signedBy(issuer.signer())).isApplied());
      Order seizure = client.seize(issuer, bob.address(), amount).withReference(Reference.of("COURT-1"));
      assertTrue(client.submit(seizure.signedBy(issuer.signer())).isApplied());
      assertTrue(client.submit(client.freeze(issuer, bob.address(), "USD", false).signedBy(issuer.signer())).isApplied());

      Client regulator = localnet.client();
      regulator.showPass(localnet.run("pass", "--member", "localnet/validator-3/governance.key", "--currency", "USD"));
      assertEquals(2, regulator.statement(bob.address(), "USD", Instant.EPOCH, Instant.MAX).lines().size());
      assertThrows(ForbiddenException.class, () -> regulator.balance(bob.address(), "MXN"));

      // The issuer's reference is not one of Bob's.
      Order payment = client.order(bob, localnet.wallet("alice").address(), amount);
      client.readAs(bob);
      var outbox = new Outbox(client, folder.resolve("outbox"));
      assertTrue(outbox.submit(payment.withReference(seizure.reference()), it -> it.signedBy(bob.signer())).isApplied());
    }
  }
}
