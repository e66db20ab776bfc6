package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tidewater.HoldTerms;
import tidewater.Leg;
import tidewater.Order;
import tidewater.Reference;
import tidewater.Signer;
import tidewater.Wallet;

/** Other programs pay a UETR in shapes that no gateway makes. */
class ShapesTest extends GatewayFixture {
  private static Leg leg(Wallet from, Wallet to, long dollars) {
    return new Leg(from.address(), to.address(), cents(100 * dollars));
  }

  /** Gives its new UETR. */
  private String submit(Order order, Signer... signers) throws Exception {
    String uetr = UUID.randomUUID().toString();
    assertTrue(client.submit(order.withReference(Reference.of(uetr)).signedBy(signers)).isApplied());
    return uetr;
  }

  @Test
  void aReturnIsPaidOnlyIfTheLegsShowOnePayerAndOneCredit() throws Exception {
    Wallet carol = network.wallet("carol");
    var uetrs =
        List.of(
            submit(client.draft(List.of(leg(carol, bob, 100), leg(bob, carol, 5), leg(bob, alice, 100))), carol.signer(), bob.signer()),
            submit(client.draft(List.of(leg(bob, alice, 100), leg(bob, alice, 5))), bob.signer()),
            submit(client.draft(List.of(leg(alice, bob, 1), leg(bob, alice, 100))), alice.signer(), bob.signer()),
            submit(client.draft(List.of(leg(carol, bob, 1), leg(bob, alice, 100))), carol.signer(), bob.signer()),
            submit(client.draft(List.of(leg(bob, carol, 1), leg(bob, alice, 100))), bob.signer()));
    String settings = "17.05\nbank.BANKGB22 = localnet/wallets/bob.key\nbank.BANKFRPP = localnet/wallets/carol.key"
        + "\nbank.BANKDEFF = localnet/wallets/alice.key";
    String message = Files.readString(EXAMPLE.resolve("pacs.004.xml")).replace("MXN", "USD");
    for (int index = 0; index < uetrs.size(); index++) {
      assertEquals(List.of(index < 4 ? "PDNG NARR" : "ACSC NARR"), run(settings, message.replace(UETR, uetrs.get(index))));
    }
  }

  @Test
  void whatAHoldOrSeveralLegsMayHavePaidIsNotRejected() throws Exception {
    var terms = new HoldTerms(List.of(leg(alice, bob, 30)), alice.address(), client.now().plusSeconds(3600));
    String held = submit(client.hold(terms), alice.signer());
    String split = submit(client.draft(List.of(leg(alice, bob, 20), leg(alice, bob, 5))), alice.signer());
    assertEquals(List.of("PDNG NARR", "PDNG NARR"), run("17.05", List.of(transaction(held), transaction(split))));
  }
}
