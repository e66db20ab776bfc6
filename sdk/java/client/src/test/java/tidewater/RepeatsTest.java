package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** What a second order, or a second look at the first, is told. */
class RepeatsTest extends NetworkTest {
  @Test
  void twoDesksWhoseClocksReadAlikeDoNotShareAReceipt() throws Exception {
    var legs = List.of(new Leg(alice.address(), bob.address(), cents(900)));
    var terms = new HoldTerms(legs, bob.address(), client.now().plusSeconds(3600), Optional.empty());
    Transfer hold = client.hold(terms).signedBy(alice.signer());
    assertTrue(client.submit(hold).isApplied());
    Order first = client.settle(bob, hold);
    Order second = client.settle(bob, hold).withDeadline(first.deadline());
    assertTrue(client.submit(first.signedBy(bob.signer())).isApplied());
    assertEquals(Outcome.NO_HOLD, client.submit(second.signedBy(bob.signer())).outcome());
  }

  @Test
  void aTransferWhoseSignatureALiarHasAlteredIsNotPassedOn() throws Exception {
    Transfer paid = aliceToBob(1);
    assertTrue(client.submit(paid).isApplied());
    String altered = paid.toString().substring(0, paid.toString().length() - 128) + "07".repeat(64);
    BiConsumer<String, ObjectNode> lie =
        (path, said) -> {
          if (said.path("transfer") instanceof ObjectNode transfer) {
            transfer.put("bytes", altered);
          }
        };
    try (var liar = new Liar(network.genesis.endpoints().get(0), lie)) {
      while (liar.lies.get() < 3) {
        network.client(liar.url()).lookup(paid.id()).ifPresent(it -> assertEquals(paid.bytes(), it.transfer().bytes()));
      }
    }
  }

  /** The plain payment stands for one whose claim has ended early, since a loss took the time back. */
  @Test
  void aReadingThatWasAheadOfOurClockAges() throws Exception {
    Client slow = network.client(() -> Instant.now().minusSeconds(20));
    var outbox = new Outbox(slow, folder.resolve("outbox"));
    outbox.submit(slow.order(alice, bob.address(), cents(1)), it -> it.signedBy(alice.signer()));
    Order plain = client.order(alice, bob.address(), cents(1));
    Receipt paid = client.submit(plain.signedBy(alice.signer()));
    Thread.sleep(30_000);
    Order repeat = slow.order(alice, bob.address(), cents(1)).withReference(plain.reference());
    assertEquals(paid.position(), outbox.submit(repeat, it -> it.signedBy(alice.signer())).position());
  }

  /** As an outbox without books made it: in the layout of an order, with one named payer. */
  private static Transfer claimingByItsDeadline(Order order) {
    Instant deadline = Instant.ofEpochSecond(order.deadline().getEpochSecond(), 999_984_000);
    Bytes action = ActionLayout.encode(order.action());
    Order.Party payer = order.signers().get(0);
    var out = new Encoder().bytes(Bytes.fromHex("114f")).bytes(order.network()).bytes(order.reference().bytes());
    out.uint(Micros.of(deadline), 8).uint(0, 2).uint(action.size(), 2).uint(1, 1).address(payer.wallet()).address(payer.key());
    return Transfer.of(out.bytes(action).bytes(new Bytes(new byte[Layout.SIGNATURE_SIZE])).finish());
  }

  @Test
  void aProgramWithoutBooksPaysOnlyUntilTheBookOpens() throws Exception {
    useAWalletWithoutABook();
    var outbox = new Outbox(client, folder.resolve("outbox"));
    Order before = aliceToBob(1).order();
    Transfer fee = aliceToBob(2).order().withReference(before.reference()).signedBy(alice.signer());
    assertTrue(client.submit(fee).isApplied());
    Receipt paid = client.submit(claimingByItsDeadline(before).signedBy(alice.signer()));
    assertTrue(outbox.submit(aliceToBob(1).order(), it -> it.signedBy(alice.signer())).isApplied());
    assertEquals(paid.id(), outbox.submit(before, it -> it.signedBy(alice.signer())).id());
    Transfer after = claimingByItsDeadline(aliceToBob(1).order()).signedBy(alice.signer());
    assertEquals(Outcome.STALE_BOOK, client.submit(after).outcome());

    // Its release called every rejection final, but cannot read this one, and so has told nobody.
    Path old = Files.createDirectory(folder.resolve("old"));
    String name = client.genesis().network() + "-" + alice.address() + "-" + after.order().reference().bytes() + ".0";
    Files.writeString(old.resolve(name), after + "\n");
    Order repeat = aliceToBob(1).order().withReference(after.order().reference());
    assertTrue(new Outbox(client, old).submit(repeat, it -> it.signedBy(alice.signer())).isApplied());
  }

  /** A liar could make up a count of debits with it, in the place of a payment. */
  @Test
  void aRejectionThatTheLedgerHasNotKeptIsNoDebit() throws Exception {
    useAWalletWithoutABook();
    Order order = client.order(alice, bob.address(), new Amount("USD", 1L << 50));
    for (boolean claims : new boolean[] {false, true}) {
      Transfer unsigned = claims ? claimingByItsDeadline(order) : order.signedBy();
      var record = new LogRecord(unsigned, client.submit(unsigned.signedBy(alice.signer())));
      assertFalse(record.receipt().isApplied());
      var debited = OldClaims.debitedCurrencies(alice.address(), record, client.epochs().chain());
      assertEquals(claims ? List.of("USD") : List.of(), debited);
    }
  }
}
