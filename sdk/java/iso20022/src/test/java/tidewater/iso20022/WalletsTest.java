package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewater.Bytes;
import tidewater.Order;
import tidewater.Outbox;

/** One bank's gateways pay from Alice's wallet and from Carol's, on two machines. */
class WalletsTest extends GatewayFixture {
  /** A name stands for a wallet's address, and one that ends in .key for its key file. */
  private String listing(String names) throws Exception {
    var listed = new ArrayList<String>();
    for (String name : names.split(" ")) {
      listed.add(name.equals("none") ? name : name.endsWith(".key") ? "localnet/wallets/" + name : network.wallet(name).address().toString());
    }
    return "17.05\nprovider.quote_seconds = 55\nother_wallets = " + String.join(", ", listed);
  }

  private String carols(String names) throws Exception {
    Path genesis = Files.createTempDirectory(folder, "machine").resolve("genesis.json");
    return listing(names) + CAROLS + "\noutbox = carols\ngenesis = " + Files.copy(folder.resolve("localnet/genesis.json"), genesis);
  }

  @ParameterizedTest
  @CsvSource({
    "carol, alice, PDNG",
    "none, alice, PDNG",
    "bob.key carol.key, provider.key alice.key, PDNG",
    "bob.key carol, bob.key alice, ACSC",
    "carol.key, alice, ACSC",
    "none, alice.key, ACSC"
  })
  void aRivalPaysOnlyIfBothClaimInOneBook(String alices, String carols, String rivalsStatus) throws Exception {
    var transactions = List.of(inDollars());
    String settings = carols(carols);
    Runnable rival = () -> assertEquals(List.of(rivalsStatus + " NARR"), assertDoesNotThrow(() -> run(settings, transactions)));
    // A payment from a wallet that its settings leave out may be an outsider's.
    boolean lacksThePayer = alices.equals("none") && rivalsStatus.equals("ACSC");
    assertEquals(List.of(lacksThePayer ? "PDNG" : "ACSC"), settleAfter(rival, listing(alices), transactions));
    assertEquals(List.of("ACSC NARR"), run(listing(lacksThePayer ? "carol" : alices), transactions));
    assertEquals(List.of("ACSC NARR"), run(settings, transactions));
    assertEquals(List.of("ACSC NARR"), run(listing(alices), List.of(inDollars())), "the refused one holds nobody up");
    assertEquals(50_00, dollars());
  }

  @Test
  void aRivalDoesNotRejectWhatTheOtherIsPaying() throws Exception {
    String sound = inDollars();
    String settings = carols("alice");
    Runnable rival = () -> assertEquals(List.of("PDNG NARR"), assertDoesNotThrow(() -> run(settings, List.of(sound.replace("SLEV", "")))));
    assertEquals(List.of("ACSC"), settleAfter(rival, listing("carol"), List.of(sound)));
  }

  @Test
  void aGatewayDoesNotDropTheGroupWalletOnWhichAnotherRelies() throws Exception {
    assertEquals(List.of("ACSC NARR"), run(listing("carol.key"), List.of(inDollars())));
    // A period may end during the test.
    long next = Notices.periodOf(client.balance(alice.address(), "USD").time()) + 1;
    var outbox = new Outbox(client, folder.resolve("ahead"));
    for (long period : List.of(next - 1, next)) {
      Order notice = client.note(alice, Notices.keyOf(period)).withMemo(Bytes.fromText(network.wallet("carol").address().toString()));
      if (outbox.find(alice.address(), notice.reference()).isEmpty()) {
        outbox.submit(notice, it -> it.signedBy(alice.signer()));
      }
    }
    assertEquals(List.of("PDNG NARR"), run(listing("carol"), List.of(inDollars())));
  }

  @Test
  void ofTwoThatStartTogetherAtMostOnePays() throws Exception {
    Files.writeString(folder.resolve("both"), message(List.of(inDollars())));
    String settings = carols("alice");
    together(List.of(() -> run(listing("carol"), "a.xml", "both"), () -> run(settings, "b.xml", "both")));
    assertTrue(dollars() <= 25_00);
  }

  @Test
  void anAddressIsEnoughForAWalletWhoseGatewaysHaveStopped() throws Exception {
    long period = Notices.periodOf(client.balance(alice.address(), "USD").time());
    new Outbox(client, folder.resolve("earlier")).cancel(alice, Notices.keyOf(period - 2));
    assertEquals(List.of("ACSC NARR"), run(carols("alice"), List.of(inDollars())));
  }
}
