package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewater.ExpectedFailure;

/** Copies that have changed in several ways, or one after the other. */
class CopiesTest extends GatewayFixture {
  private static final String ACSC = "ACSC NARR";
  private static final String PDNG = "PDNG NARR";
  private static final String RJCT = "RJCT NARR";

  private static String txId(String id) {
    return "<TxId>" + id + "</TxId>";
  }

  private static String unpayable(String transaction) {
    return transaction.replace(BIC, "NOBANKXX");
  }

  private void acceptLoss() throws Exception {
    var expired = client.now().plusSeconds(30);
    network.acceptLoss();
    client = network.client();
    while (client.balance(alice.address(), "USD").time().isBefore(expired)) {
      Thread.sleep(500);
    }
  }

  @Test
  void whatCameUnderAPaidIdIsNotPaidWhenItLosesThat() throws Exception {
    List<String> ids = List.of(uetr(), txId("1"));
    assertEquals(List.of(ACSC, ACSC), run("17.05", List.of(withIds("A", ids.get(0)), withIds("B", ids.get(1)))));
    var copies = List.of(withIds("C", ids.get(0)), withIds("D", ids.get(1)), withIds("C", ""), withIds("D", ""));
    for (String settings : List.of("17.05", "17.05\noutbox = new")) {
      assertEquals(List.of(PDNG, PDNG, PDNG, PDNG), run(settings, copies));
    }
    assertEquals(List.of(ACSC, ACSC), run("17.05", List.of(withIds("C", uetr()), withIds("D", txId("2")))));
    assertEquals(4 * 25_00, dollars());
  }

  @Test
  void aPaidCopyWithAnotherTxIdIsNotPaidAgainWithoutItsUetr() throws Exception {
    String uetr = uetr();
    var copies = List.of(withIds("A", txId("1") + uetr), withIds("A", txId("2") + uetr), withIds("A", txId("2")));
    for (String settings : List.of("17.05", "17.05\noutbox = new")) {
      assertEquals(List.of(ACSC, ACSC, PDNG), runApart(settings, copies));
    }
    assertEquals(25_00, dollars());
  }

  @Test
  void aPaidCopyIsNotRejectedByTheTxIdThatItHasReplaced() throws Exception {
    var history = List.of(unpayable(withIds("A", txId("A"))), withIds("A", txId("B")), withIds("A", ""), withIds("A", txId("A")));
    assertEquals(List.of(RJCT, ACSC, PDNG, "RJCT AM05"), runApart("17.05", history));
  }

  @Test
  void anInvalidTransactionIsComparedInItsProxies() throws Exception {
    String paid = inDollars().replaceAll("(?s)<(..trAcct)>.*?</\\1>", "<$1><Prxy><Id>$1-1</Id></Prxy></$1>");
    String invalid = paid.replace("SLEV", "");
    var copies = List.of(paid, invalid, invalid.replace("CdtrAcct-1", "CdtrAcct-2"), invalid.replace("DbtrAcct-1", "DbtrAcct-2"));
    assertEquals(List.of(ACSC, ACSC, PDNG, PDNG), runApart("17.05", copies));
  }

  @ParameterizedTest
  @CsvSource({"a, NOTPROVIDED", "NOTPROVIDED, a"})
  void aReturnIsNotPaidAgainWithNotProvidedInThePlaceOfItsId(String first, String second) throws Exception {
    pay(alice, bob, cents(100_00));
    long before = balance(bob, "USD");
    String bobs = "17.05\nbic = " + BIC + "\nkey = localnet/wallets/bob.key\noutbox = bobs\nbank.BANKUS33 = localnet/wallets/alice.key";
    String message = ReturnsTest.returns(first + " 40", second + " 40").replace("MXN", "USD");
    assertEquals(List.of(ACSC, PDNG), run(bobs, message));
    assertEquals(List.of(ACSC, PDNG), run(bobs, message));
    assertEquals(before - 40_00, balance(bob, "USD"));
  }

  @Test
  void aDamagedCopyIsNotRejectedUnderAKeyThatALossHasUndone() throws Exception {
    assertEquals(List.of(RJCT), run("17.05", List.of(unpayable(withIds("RENT", "")))));
    acceptLoss();
    var copies = List.of(withIds("RENT", uetr()).replace("25.00", "26.00"), withIds("RENT", "").replace("25.00", "26,00"));
    assertEquals(List.of(ACSC, PDNG), runApart("17.05", copies));
  }

  @Test
  void anUndoneRejectionIsToldAgainWhicheverCopyComesFirst() throws Exception {
    var rejected = List.of(unpayable(withIds("A", txId("1"))), unpayable(withIds("B", "")));
    assertEquals(List.of(RJCT, RJCT), run("17.05", rejected));
    acceptLoss();
    assertEquals(List.of(RJCT, PDNG), run("17.05", List.of(rejected.get(0).replace("Maria", "Mariya"), unpayable(withIds("B", uetr())))));
    assertEquals(List.of(RJCT, RJCT), run("17.05", rejected));
  }

  @Test
  void anUndoneRejectionIsToldAgainAfterItsTwinHasComeUnderAPaidKey() throws Exception {
    var rejected = List.of(unpayable(withIds("A", "")));
    assertEquals(List.of(RJCT), run("17.05", rejected));
    acceptLoss();
    String uetr = uetr();
    assertEquals(List.of(ACSC, PDNG), runApart("17.05", List.of(withIds("B", uetr), withIds("A", uetr))));
    var again = run("17.05", rejected);
    assertEquals(25_00, dollars());
    ExpectedFailure.expectFailure("mirror-5", "is taken back", () -> assertEquals(List.of(RJCT), again, "RJCT is taken back"));
  }
}
