package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Reference;
import tidewater.Setting;

/** The members accept the loss of all that a gateway has done. */
class LossesTest extends GatewayFixture {
  private static final String BOTH_IDS = "<TxId>1</TxId><UETR>" + UETR + "</UETR>";

  /** It also waits until the orders from before have expired. */
  private void acceptLoss(int lifeSeconds) throws Exception {
    Instant expired = client.now().plusSeconds(lifeSeconds);
    network.acceptLoss();
    client = network.client();
    while (client.balance(alice.address(), "USD").time().isBefore(expired)) {
      Thread.sleep(500);
    }
  }

  @Test
  void aRejectionOutlastsItInAnySpellingAndWithoutItsUetr() throws Exception {
    String named = withIds("A", "<TxId>2</TxId>");
    var unlisted = List.of(named.replace(BIC, "NOBANKXX"), withIds("B", BOTH_IDS).replace(BIC, "NOBANKXX"));
    assertEquals(List.of("RJCT NARR", "RJCT NARR"), run("17.05", unlisted));
    acceptLoss(30);
    var repeats = List.of(unlisted.get(0).replace("<Nm>", "<Nm> ").replace("Alice", "ALICE"), unlisted.get(1).replace(BOTH_IDS, "<TxId>1</TxId>"));
    assertEquals(List.of("RJCT NARR", "PDNG NARR"), run("17.05\nbank.NOBANKXX = localnet/wallets/maria.key", repeats));
  }

  @Test
  void aRunThatOnlyRepeatsARejectionHasTheLedgerKeepItAgain() throws Exception {
    var unlisted = List.of(inDollars().replace(BIC, "NOBANKXX"));
    assertEquals(List.of("RJCT NARR"), run("17.05", unlisted));
    acceptLoss(30);
    assertEquals(List.of("RJCT NARR"), run("17.05", unlisted));
    assertEquals(List.of("RJCT NARR"), run("17.05\noutbox = new\nbank.NOBANKXX = localnet/wallets/maria.key", unlisted));
  }

  /** Each rejection comes after a payment with its alias, which the loss takes away. */
  @Test
  void aRejectionHoldsBackItsTwinWhoeverHadItsAliasFirst() throws Exception {
    var paid = List.of(withIds("A", uetr()), withIds("B", "<TxId>1</TxId>" + uetr()), withIds("C", uetr()));
    assertEquals(Collections.nCopies(3, "ACSC NARR"), run("17.05", paid));
    String toBob = "17.05\nbank.BOBSMXMM = localnet/wallets/bob.key";
    Order consent = client.change(bob, "USD", new Setting.Consent(true));
    client.submit(consent.signedBy(bob.signer()));
    var rejected =
        List.of(
            withIds("A", uetr()).replace(BIC, "NOBANKXX"),
            withIds("B", "<TxId>2</TxId>").replace(BIC, "NOBANKXX"),
            withIds("C", uetr()).replace(BIC, "BOBSMXMM"),
            withIds("D", "").replace(BIC, "NOBANKXX"),
            withIds("E", uetr()).replace(BIC, "NOBANKXX"));
    assertEquals(List.of("RJCT NARR", "RJCT NARR", "RJCT ED05", "RJCT NARR", "RJCT NARR"), run(toBob, rejected));
    acceptLoss(30);
    var twins = List.of(withIds("A", ""), withIds("B", uetr()), withIds("C", ""), withIds("D", uetr()));
    for (String settings : List.of("17.05", "17.05\noutbox = new")) {
      assertEquals(Collections.nCopies(4, "PDNG NARR"), run(settings, twins));
    }
    assertEquals(Collections.nCopies(3, "ACSC NARR"), run("17.05", paid));
    assertEquals(List.of("ACSC NARR"), run("17.05", List.of(withIds("E", uetr()))));
  }

  /** The second payment was planned with no alias, since the first one's stood for it. */
  @Test
  void aRunThatLivesThroughItPaysNothingThatATwinCouldRepeat() throws Exception {
    run("17.05", List.of(withIds("WAGES", uetr())));
    var second = List.of(withIds("WAGES", uetr()));
    settleAfter(() -> assertDoesNotThrow(network::acceptLoss), "17.05\nprovider.quote_seconds = 55", second);
    client = network.client();
    assertEquals(List.of("ACSC NARR"), run("17.05", second));
    assertEquals(List.of("PDNG NARR"), run("17.05", List.of(withIds("WAGES", ""))));
    assertEquals(25_00, dollars());
  }

  /** The folder has the rejection, and the run has ended before its marks. */
  @Test
  void aRejectionWithoutMarksIsNotToldOnceItsTwinIsPaid() throws Exception {
    var bare = List.of(withIds("A", ""));
    var key = Reference.of(Instruction.of(parts(bare).get(0)).uetr());
    new Outbox(client, folder.resolve("kept")).cancel(alice, key);
    acceptLoss(30);
    assertEquals(List.of("ACSC NARR"), run("17.05\noutbox = kept", List.of(withIds("A", uetr()))));
    assertEquals(List.of("PDNG NARR"), run("17.05\noutbox = kept", bare));
  }

  @Test
  void whatGotAm05IsNotPaidOnceItsUetrIsFreeAgain() throws Exception {
    var mistaken = List.of(transaction(UETR).replace("25.00", "26.00"));
    run("17.05", List.of(transaction(UETR).replace(BIC, "NOBANKXX")));
    assertEquals(List.of("RJCT AM05"), run("17.05", mistaken));
    acceptLoss(30);
    assertEquals(List.of("RJCT NARR"), run("17.05", mistaken));
    assertEquals(List.of("RJCT NARR"), run("17.05", List.of(mistaken.get(0).replace("Maria", "Mariya"))));
    assertEquals(List.of(), pesos().lines());
  }

  @Test
  void anUndonePaymentAndItsRepeatWithOtherIdsAreNotBothPaid() throws Exception {
    var lost = new ArrayList<String>();
    while (lost.size() < 30) {
      lost.add(inDollars());
    }
    var full = List.of(withIds("A", BOTH_IDS));
    for (List<String> transactions : List.of(lost, full, List.of(inDollars()))) {
      run("17.05", transactions);
    }
    acceptLoss(15);
    var bare = List.of(withIds("A", "<TxId>1</TxId>"));
    Runnable repeat = () -> assertEquals(List.of("ACSC NARR"), assertDoesNotThrow(() -> run("17.05", bare)));
    assertEquals(List.of("PDNG"), settleAfter(repeat, "17.05\noutbox = rival\nprovider.quote_seconds = 55", full));
    assertEquals(25_00, dollars());
  }
}
