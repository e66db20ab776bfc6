package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidewater.Address;
import tidewater.Follower;
import tidewater.HoldTerms;
import tidewater.Leg;
import tidewater.NetworkTest;
import tidewater.Order;
import tidewater.Receipt;
import tidewater.Reference;
import tidewater.Statement;
import tidewater.Transfer;
import tidewater.Wallet;

/** Whoever ends a hold does not choose which invoice looks paid. */
class HoldReferencesTest extends NetworkTest {
  @Test
  void thePayeeSeesTheReferenceThatThePayerSigned() throws Exception {
    Wallet carol = network.wallet("carol");
    Address payee = bob.address();
    var follower = client.follow(payee, "USD", new Follower.Checkpoint(client.balance(payee, "USD")));
    var legs = List.of(new Leg(alice.address(), payee, cents(900)));
    var terms = new HoldTerms(legs, carol.address(), client.now().plusSeconds(3600), Optional.empty());
    Transfer hold = client.hold(terms).withReference(Reference.of("INV-1")).signedBy(alice.signer());
    assertTrue(client.submit(hold).isApplied());
    Order ending = client.settle(carol, hold).withReference(Reference.of("INV-2"));
    Receipt receipt = client.submit(ending.signedBy(carol.signer()));

    Statement statement = client.statement(payee, "USD", Instant.EPOCH, Instant.MAX);
    Files.writeString(folder.resolve("proof"), client.proveStatement(payee, "USD", Instant.EPOCH, Instant.MAX));
    var camt = new ByteArrayOutputStream();
    var day = LocalDate.ofInstant(receipt.date(), ZoneOffset.UTC);
    DayStatement.read(client, payee, "USD", day, ZoneOffset.UTC).print(new PrintStream(camt));
    for (String text : List.of(statement.toCsv(), network.run("verify", "proof"), camt.toString())) {
      assertTrue(text.contains("INV-1") && !text.contains("INV-2"), text);
    }
    assertTrue(statement.toJson().contains("\"resolver_reference\":\"INV-2\""));
    assertEquals(Optional.of(Reference.of("INV-1")), follower.next().get(0).reference());
  }
}
