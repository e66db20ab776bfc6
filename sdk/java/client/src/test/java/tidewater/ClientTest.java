package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against real validators, some of them dead, frozen or lying. */
class ClientTest extends NetworkTest {
  @Test
  void eachWayToEndHasItsOwnType() throws Exception {
    assertEquals(Outcome.INSUFFICIENT_FUNDS, client.submit(aliceToBob(Long.MAX_VALUE)).outcome());

    Wallet stranger = Wallet.fromSeed(Bytes.of(new byte[32]));
    Transfer unknown = client.order(stranger, bob.address(), cents(1)).signedBy(stranger.signer());
    var refused = assertThrows(NoReceiptException.Refused.class, () -> client.submit(unknown));
    assertEquals("unknown_sender", refused.reason());

    Order late = aliceToBob(1).order().withDeadline(Instant.now().minusSeconds(1));
    var expired =
        assertThrows(
            NoReceiptException.Expired.class, () -> client.submit(late.signedBy(alice.signer())));
    assertEquals(2, expired.signatures().size());
    assertEquals(BOBS_BALANCE, balance(bob, "USD"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void manyTransfersOutlastThePreferredValidatorAndEachIsPaidOnce(String signal) throws Exception {
    var receipts = new ArrayList<CompletableFuture<Receipt>>();
    for (int count = 0; count < 3000; count++) {
      receipts.add(client.submitAsync(aliceToBob(1)));
      if (count == 1000) {
        receipts.get(0).get();
        network.signal(signal, 0);
      }
    }
    assertTrue(receipts.stream().map(CompletableFuture::join).allMatch(Receipt::isApplied));
    assertEquals(BOBS_BALANCE + 3000, balance(bob, "USD"));
  }

  @Test
  void withoutAQuorumTheOutcomeIsUnknownAndNotExpired() throws Exception {
    for (int validator = 1; validator < 4; validator++) {
      network.signal("KILL", validator);
    }
    Order order = aliceToBob(1).order().withDeadline(Instant.now().plusMillis(200));
    Options options = Options.DEFAULT.withResolveTimeout(Duration.ofMillis(500));
    try (var hasty = new Client(new Epochs(network.genesis), options)) {
      assertThrows(
          NoReceiptException.Unknown.class, () -> hasty.submit(order.signedBy(alice.signer())));
      assertThrows(UnavailableException.class, () -> hasty.balance(bob.address(), "USD"));
    }
  }

  @Test
  void aNetworkThatHasStalledConfirmsNoBalanceForLong() throws Exception {
    assertEquals(BOBS_BALANCE, balance(bob, "USD"));
    // The two that are left are f+1, so they could sign their last balance for ever.
    network.signal("KILL", 2);
    network.signal("KILL", 3);
    Thread.sleep(21_000);
    assertThrows(UnavailableException.class, () -> balance(bob, "USD"));
  }

  @Test
  void noLieGetsThrough() throws Exception {
    JsonNode old = Json.MAPPER.readTree(client.submit(aliceToBob(1)).toJson());
    JsonNode signature = old.at("/results/signature");
    List<Consumer<ObjectNode>> lies =
        List.of(
            it -> it.set("receipt", old),
            it -> it.withObject("/receipt/inclusion/entry").put("position", 0),
            it -> it.withObject("/receipt/results").set("signature", signature),
            it -> it.removeAll().putObject("refusal").put("reason", "bad_signature"),
            it ->
                it.put("status", "expired")
                    .putObject("share")
                    .put("epoch", 0)
                    .set("signature", signature),
            it -> it.removeAll().put("status", "pending"),
            it -> it.put("amount", "1").put("executed_height", 1).put("height", 1),
            it -> it.put("executed_height", Long.MAX_VALUE).put("height", Long.MAX_VALUE),
            it -> it.put("receipt", 7).putArray("status"));
    long paid = 1;
    for (Consumer<ObjectNode> lie : lies) {
      try (var liar =
          new Liar(
              network.genesis.endpoints().get(0),
              (path, it) -> lie.accept(it.has("answers") ? (ObjectNode) it.at("/answers/0") : it))) {
        Transfer transfer = aliceToBob(1);
        Receipt receipt = network.client(liar.url()).submit(transfer);
        assertEquals(++paid, receipt.position());
        Receipt again = network.client(liar.url()).resolve(transfer.id());
        Genesis auditor = Genesis.load(folder.resolve("localnet/genesis.json"));
        assertEquals(paid, Receipt.verify(again.toJson(), transfer.id(), auditor).position());
        Balance balance = network.client(liar.url()).balance(bob.address(), "USD");
        assertEquals(BOBS_BALANCE + paid, balance.minorUnits().longValueExact());
        assertTrue(liar.lies.get() > 0);
      }
    }
  }

  /** Reaches its key only through the JCA, as with the provider that comes with an HSM. */
  private record JcaSigner(KeyPair pair) implements Signer {
    @Override
    public Address publicKey() {
      byte[] x509 = pair.getPublic().getEncoded();
      return new Address(Bytes.of(Arrays.copyOfRange(x509, x509.length - 32, x509.length)));
    }

    @Override
    public byte[] sign(byte[] message) {
      try {
        var signature = Signature.getInstance("Ed25519");
        signature.initSign(pair.getPrivate());
        signature.update(message);
        return signature.sign();
      } catch (GeneralSecurityException error) {
        throw new IllegalStateException(error);
      }
    }
  }

  @Test
  void aKeyThatTheSdkNeverSeesCanPay() throws Exception {
    var hsm = new Wallet(new JcaSigner(KeyPairGenerator.getInstance("Ed25519").generateKeyPair()));
    client.submit(client.order(alice, hsm.address(), cents(500)).signedBy(alice.signer()));
    Transfer transfer = client.order(hsm, bob.address(), cents(7)).signedBy(hsm.signer());
    assertTrue(client.submit(transfer).isApplied());
    assertEquals(493, balance(hsm, "USD"));
  }
}
