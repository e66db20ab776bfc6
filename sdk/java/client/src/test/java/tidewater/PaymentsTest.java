package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Payments of several legs, the control of a wallet, and idempotency. */
class PaymentsTest extends NetworkTest {
  private Outcome submit(Order order, Wallet... signers) throws Exception {
    Signer[] keys = Stream.of(signers).map(Wallet::signer).toArray(Signer[]::new);
    return client.submit(order.signedBy(keys)).outcome();
  }

  private static Wallet newKey(Wallet wallet, String name) {
    return new Wallet(wallet.address(), Wallet.fromSeed(Bytes.fromText(name).sha256()).signer());
  }

  @Test
  void bothLegsOfAnExchangeApplyOrNeitherDoes() throws Exception {
    Wallet provider = network.wallet("provider");
    Wallet maria = network.wallet("maria");
    var dollars = new Leg(alice.address(), provider.address(), cents(25_00));
    long before = balance(alice, "USD");
    for (long centavos : List.of(Long.MAX_VALUE, 426_25L)) {
      var pesos = new Leg(provider.address(), maria.address(), new Amount("MXN", centavos));
      String text = client.draft(List.of(dollars, pesos)).signedBy(alice.signer()).toString();
      Transfer seen = Transfer.parse(text + "\n");
      assertEquals(List.of(dollars, pesos), seen.order().action().legs());
      assertEquals(List.of(provider.party()), seen.missing());
      assertThrows(IllegalArgumentException.class, () -> seen.signedBy(bob.signer()));
      assertThrows(NoReceiptException.Refused.class, () -> client.submit(seen));
      Receipt receipt = client.submit(seen.signedBy(provider.signer()));
      assertEquals(centavos == Long.MAX_VALUE ? 1 : 0, receipt.leg());
    }
    assertEquals(before - 25_00, balance(alice, "USD"));
    assertEquals(426_25, balance(maria, "MXN"));
  }

  @Test
  void theRecoveryKeyTakesAWalletBackFromAThief() throws Exception {
    Wallet recovery = newKey(alice, "recovery");
    Wallet thief = newKey(alice, "thief");
    Wallet fresh = newKey(alice, "fresh");
    var name = new Setting.RecoveryKey(recovery.signer().publicKey());
    assertEquals(Outcome.APPLIED, submit(client.change(alice, "USD", name), alice, recovery));
    var steal = new Setting.SigningKey(thief.signer().publicKey());
    assertEquals(Outcome.APPLIED, submit(client.change(alice, "USD", steal), alice, thief));
    var regain = new Setting.SigningKey(fresh.signer().publicKey());
    assertEquals(Outcome.APPLIED, submit(client.change(recovery, "USD", regain), recovery, fresh));

    assertEquals(Outcome.APPLIED, submit(client.order(fresh, bob.address(), cents(1)), fresh));
    for (Wallet retired : List.of(alice, thief)) {
      try {
        Order order = client.order(retired, bob.address(), cents(1));
        assertEquals(Outcome.WRONG_KEY, submit(order, retired));
      } catch (NoReceiptException.Refused refused) {
        assertEquals("wrong_key", refused.reason());
      }
    }
    assertEquals(BOBS_BALANCE + 1, balance(bob, "USD"));
  }

  @Test
  void consentAndAFreezeEachStopACredit() throws Exception {
    Wallet issuer = network.wallet("issuer");
    var legs = List.of(new Leg(alice.address(), bob.address(), cents(1)));
    submit(client.change(bob, "USD", new Setting.Consent(true)), bob);
    assertEquals(Outcome.CONSENT_REQUIRED, client.submit(aliceToBob(1)).outcome());
    submit(client.freeze(issuer, bob.address(), "USD", true), issuer);
    assertTrue(client.settings(bob.address(), "USD").isFrozen());
    assertEquals(Outcome.FROZEN, submit(client.draft(legs), alice, bob));
    submit(client.freeze(issuer, bob.address(), "USD", false), issuer);
    assertEquals(Outcome.APPLIED, submit(client.draft(legs), alice, bob));
    assertEquals(BOBS_BALANCE + 1, balance(bob, "USD"));
  }

  private Receipt payInvoice(long cents, Instant deadline, UnaryOperator<Transfer> sign)
      throws Exception {
    Order order = client.order(alice, bob.address(), cents(cents)).withDeadline(deadline);
    var outbox = new Outbox(client, folder.resolve("localnet/outbox"));
    return outbox.submit(order.withReference(Reference.of("INV-42")), sign);
  }

  private Receipt payInvoice(long cents) throws Exception {
    return payInvoice(cents, Instant.now().plusSeconds(30), it -> it.signedBy(alice.signer()));
  }

  @Test
  void aReferenceIsPaidOnceByRivalThreadsAndByTheCommandLine() throws Exception {
    var threads = Executors.newCachedThreadPool();
    Callable<Receipt> pay = () -> payInvoice(7);
    for (var receipt : threads.invokeAll(List.of(pay, pay, pay, pay))) {
      assertEquals(1, receipt.get().position());
    }
    threads.shutdown();
    assertThrows(NoReceiptException.ReferenceInUse.class, () -> payInvoice(8));
    String send = "send --from localnet/wallets/alice.key --amount 0.07 --reference INV-42 --to ";
    assertTrue(network.run((send + bob.address()).split(" ")).contains(payInvoice(7).id() + ""));
    assertEquals(BOBS_BALANCE + 7, balance(bob, "USD"));
  }

  @Test
  void aCoSignerThatDeclinesAndThenSubmitsCausesNoSecondPayment() throws Exception {
    var kept = new Transfer[1];
    UnaryOperator<Transfer> decline =
        it -> {
          kept[0] = it.signedBy(alice.signer());
          throw new IllegalStateException("declined");
        };
    assertThrows(
        IllegalStateException.class, () -> payInvoice(7, Instant.now().plusSeconds(30), decline));
    assertTrue(payInvoice(7).isApplied());
    assertEquals(Outcome.DUPLICATE_REFERENCE, client.submit(kept[0]).outcome());
    assertEquals(BOBS_BALANCE + 7, balance(bob, "USD"));
  }

  @Test
  void anOrderThatIsProvenExpiredMakesWayForANewOne() throws Exception {
    Instant past = Instant.now().minusSeconds(1);
    var expired =
        assertThrows(
            NoReceiptException.Expired.class,
            () -> payInvoice(7, past, it -> it.signedBy(alice.signer())));
    assertFalse(payInvoice(7).id().equals(expired.id()));
    assertEquals(1, payInvoice(7).position());
  }

  @Test
  void aReferenceIsPaidOnceWhateverTheOrderOfItsLegs() throws Exception {
    Wallet carol = network.wallet("carol");
    var one = new Leg(alice.address(), bob.address(), cents(100));
    var other = new Leg(carol.address(), bob.address(), cents(100));
    var outbox = new Outbox(client, folder.resolve("outbox"));
    UnaryOperator<Transfer> sign = it -> it.signedBy(alice.signer()).signedBy(carol.signer());
    Reference reference = Reference.of("REMIT-1");
    Order order = client.draft(List.of(one, other)).withReference(reference);
    TransferId id = outbox.submit(order, sign).id();
    for (var legs : List.of(List.of(other, one), List.of(one), List.of(other))) {
      Order again = client.draft(legs).withReference(reference);
      assertThrows(NoReceiptException.ReferenceInUse.class, () -> outbox.submit(again, sign));
    }
    var signers = List.of(carol.party(), alice.party());
    var swapped =
        new Order(order.network(), reference, order.deadline(), Bytes.EMPTY, signers, order.action());
    assertEquals(id, outbox.submit(swapped, sign).id());
    assertEquals(id, outbox.find(carol.address(), reference).orElseThrow().id());
    assertEquals(BOBS_BALANCE + 200, balance(bob, "USD"));
    for (String spelling : List.of(" REMIT-1", "REMIT-1\n", "\ufeffREMIT-1", "REMIT-1\u00a0")) {
      assertThrows(IllegalArgumentException.class, () -> Reference.of(spelling));
    }
  }

  /** It may have been paid there, and the caller has taken the wrong genesis file. */
  @Test
  void aTransferOfAnotherNetworkIsNotCalledExpired() throws Exception {
    Order it = aliceToBob(1).order();
    Bytes other = Bytes.of(new byte[Order.NETWORK_SIZE]);
    Instant past = Instant.now().minusSeconds(60);
    var order = new Order(other, it.reference(), past, it.memo(), it.signers(), it.action());
    Transfer transfer = order.signedBy(alice.signer());
    var refused = assertThrows(NoReceiptException.Refused.class, () -> client.submit(transfer));
    assertEquals("wrong_network", refused.reason());

    var full = TransferId.parse(transfer.id().full());
    var bare = new TransferId(full.bytes());
    assertThrows(NoReceiptException.Refused.class, () -> client.resolve(full));
    assertThrows(NoReceiptException.Unknown.class, () -> client.resolve(bare));
    assertTrue(client.lookup(full).isEmpty() && client.lookup(bare).isEmpty());
    var own = TransferId.parse(it.withDeadline(past).signedBy().id().full());
    assertThrows(NoReceiptException.Expired.class, () -> client.resolve(own));

    var outbox = new Outbox(client, folder.resolve("outbox"));
    refused =
        assertThrows(
            NoReceiptException.Refused.class,
            () -> outbox.submit(order, second -> fail("a second order is signed")));
    assertTrue(refused.getMessage().contains("only that one"), refused.getMessage());
  }

  @Test
  void aReferenceThatWasReadAsLatin1OrWindows1252IsRefused() throws Exception {
    for (String text : List.of("a\u00f1o", "A\u00d1O", "5\u20ac", "\u8acb\u6c42", "\ud83d\udcb6")) {
      Reference.of(text);
      for (String encoding : List.of("ISO-8859-1", "windows-1252")) {
        String misread = new String(text.getBytes("UTF-8"), encoding);
        assertThrows(IllegalArgumentException.class, () -> Reference.of(misread), misread);
      }
    }
    List.of("S\u00c3O", "N\u00ba 5", "\u00c9\u2013\u00e9", "\u00c9\u2013\u010c", "\u00e0\u00a1")
        .forEach(Reference::of);
  }

  @Test
  void czechAndSlovakWordsAreNotTakenForMisread() throws Exception {
    List.of("VÝŠKU", "TÉŽ", "NÍŽE", "MÔŽE", "RÓŽA", "Úžas", "Úšklebek").forEach(Reference::of);
    for (String text : List.of("Ď", "Úžas")) {
      String misread = new String(text.getBytes("UTF-8"), "windows-1252");
      assertThrows(IllegalArgumentException.class, () -> Reference.of(misread), misread);
    }
  }

  @Test
  void aReferenceHasOneSpelling() {
    assertEquals(4, Reference.of("a\u00f1o").bytes().toString().indexOf("b1"));
    for (String text :
        List.of(
            "an\u0303o", "\u212b-1", "INV\u00a042", "INV\u200b-42", "INV\t42", "INV-42\u00ad",
            "INV-42\ufe0f", "INV-42\udb40\udc20", "a\ufffd\ufffdo", "INV\ufff9", "INV\ud82f\udca0",
            "INV\ud834\udd73")) {
      assertThrows(IllegalArgumentException.class, () -> Reference.of(text), text);
    }
  }
}
