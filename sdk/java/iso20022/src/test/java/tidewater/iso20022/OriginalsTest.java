package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tidewater.Bytes;
import tidewater.Leg;
import tidewater.Order;
import tidewater.Reference;

/** A return of Maria's bank finds the payment that it means, or pays nothing. */
class OriginalsTest extends GatewayFixture {
  private static final String MARIAS =
      """
      17.05
      bic = BANKMXMMXXX
      key = localnet/wallets/maria.key
      outbox = marias
      bank.BANKUS33 = localnet/wallets/alice.key
      bank.BOBSUS33 = localnet/wallets/bob.key""";
  private static final String BOBS = "17.05\nbic = BOBSUS33\nkey = localnet/wallets/bob.key\noutbox = bobs";
  private static final String OWN_UETR = "<UETR>" + UETR + "</UETR>";
  private static final String BY_UETR = "<OrgnlUETR>" + UETR + "</OrgnlUETR>";
  private static final String BY_INVOICE = "<OrgnlEndToEndId>INV-1</OrgnlEndToEndId>";
  private static final String TO_ALICE = "<InstdAgt><FinInstnId><BICFI>BANKUS33</BICFI></FinInstnId></InstdAgt>";
  private static final List<String> PAID = List.of("ACSC NARR");
  private static final List<String> PENDING = List.of("PDNG NARR");

  private static String refund(String ids, String rest) {
    String amount = "<RtrdIntrBkSttlmAmt Ccy='USD'>10.00</RtrdIntrBkSttlmAmt>";
    return "<TxInf><RtrId>R-1</RtrId>" + ids + amount + rest + "</TxInf>";
  }

  private static String returns(String... refunds) throws Exception {
    String xml = Files.readString(EXAMPLE.resolve("pacs.004.xml"));
    return xml.replaceFirst("(?s)<TxInf>.*</TxInf>", String.join("", refunds))
        .replace("<NbOfTxs>1", "<NbOfTxs>" + refunds.length);
  }

  private List<String> giveBack(String ids, String rest) throws Exception {
    return run(MARIAS, returns(refund(ids, rest)));
  }

  @Test
  void anIdThatTwoBanksHaveUsedIsReturnedToTheOneThatIsNamed() throws Exception {
    assertEquals(PAID, run(BOBS, List.of(withIds("INV-1", "").replace("BANKUS33", "BOBSUS33"))));
    assertEquals(PENDING, giveBack(BY_INVOICE, TO_ALICE));
    assertEquals(PENDING, giveBack(BY_INVOICE, ""));
    assertEquals(PAID, run("17.05", List.of(withIds("INV-1", "<TxId>7</TxId>" + OWN_UETR))));
    long before = balance(alice, "USD");
    String byTxId = "<OrgnlTxId>7</OrgnlTxId>";
    assertEquals(PENDING, giveBack(byTxId, TO_ALICE));
    String named = UETR.replace("-", "");
    assertTrue(Files.readString(folder.resolve("out.xml")).contains("OrgnlClrSysRef " + named));
    String confirmed = byTxId + "<OrgnlClrSysRef>" + named + "</OrgnlClrSysRef>";
    for (String ids : List.of(confirmed, BY_INVOICE, BY_INVOICE + BY_UETR, byTxId)) {
      assertEquals(PAID, giveBack(ids, TO_ALICE));
    }
    assertEquals(before + 10_00, balance(alice, "USD"));
    assertEquals(40_00, dollars());
  }

  @Test
  void anIdThatOneBankHasUsedTwiceIsNotGuessedAt() throws Exception {
    assertEquals(PAID, run("17.05", List.of(withIds("INV-1", OWN_UETR))));
    returnOneOfTwo();
  }

  @Test
  void anIdIsNotGuessedAtIfAMemoDoesNotShowItsIds() throws Exception {
    Order order = client.order(alice, network.wallet("maria").address(), cents(25_00));
    client.submit(order.withReference(Reference.of(UETR)).withMemo(Bytes.of(new byte[84])).signedBy(alice.signer()));
    returnOneOfTwo();
  }

  @Test
  void aReturnThatComesBeforeItsPaymentPaysOnceAndTakesNoOlderOne() throws Exception {
    assertEquals(PAID, run("17.05", List.of(inDollars().replace("INV-42", "INV-1"))));
    String later = "<OrgnlIntrBkSttlmDt>" + tomorrowAtNoon() + "</OrgnlIntrBkSttlmDt>";
    assertEquals(PENDING, giveBack(BY_INVOICE + later, TO_ALICE));
    assertEquals(PENDING, giveBack(BY_INVOICE, TO_ALICE));
    assertEquals(PAID, run("17.05", List.of(withIds("INV-1", OWN_UETR))));
    giveBack(BY_INVOICE + BY_UETR, TO_ALICE);
    giveBack(BY_UETR, "");
    assertEquals(40_00, dollars());
    assertEquals(PAID, run(MARIAS, returns(refund(BY_UETR, "").replace("R-1", "R-2"))));
  }

  @Test
  void theReturnsOfOnePaymentRejectNoneOfAnotherWithItsUetr() throws Exception {
    BinaryOperator<String> whole =
        (id, sum) ->
            refund(BY_UETR + "<OrgnlIntrBkSttlmAmt Ccy='USD'>10.00</OrgnlIntrBkSttlmAmt>", "")
                .replace("10.00", sum)
                .replace("R-1", id);
    pay(alice, network.wallet("maria"), cents(100_00));
    pay(bob, network.wallet("maria"), cents(5_00));
    assertEquals(PAID, run(MARIAS, returns(whole.apply("A", "100"))));
    pay(alice, network.wallet("maria"), cents(20_00));
    pay(alice, network.wallet("maria"), cents(30_00));
    String all = returns(whole.apply("A", "100"), whole.apply("B", "20"), whole.apply("C", "30"));
    for (String outbox : List.of("marias", "new")) {
      assertEquals(List.of("ACSC NARR", "ACSC NARR", "PDNG NARR"), run(MARIAS + "\noutbox = " + outbox, all));
    }
    assertEquals(35_00, dollars());
  }

  @Test
  void aStatementWithAnAmountThatItsSchemaCannotHoldIsRefused() throws Exception {
    pay(network.wallet("issuer"), network.wallet("maria"), cents(1_000_000_000_000_000_001L));
    client.submit(aliceToBob(1));
    var noon = ZoneOffset.ofHours(12 - OffsetDateTime.now(ZoneOffset.UTC).getHour());
    String day = LocalDate.now(noon).toString();
    assertEquals(Gateway.EXIT_USAGE, launch(MARIAS, "day.xml", "--statement", "USD", day, noon.toString()).waitFor());
  }

  /** The next day, in the zone where it is noon. */
  private static String tomorrowAtNoon() {
    var noon = ZoneOffset.ofHours(12 - OffsetDateTime.now(ZoneOffset.UTC).getHour());
    return LocalDate.now(noon).plusDays(1) + noon.toString();
  }

  private void returnOneOfTwo() throws Exception {
    var second = List.of(withIds("INV-1", "").replace("25.00", "70.00"));
    assertEquals(PAID, run("17.05", second));
    assertEquals(PENDING, giveBack(BY_INVOICE, TO_ALICE));
    assertEquals(PAID, giveBack(BY_INVOICE + BY_UETR, TO_ALICE));
    assertEquals(PENDING, giveBack(BY_INVOICE, TO_ALICE));
    assertEquals(85_00, dollars());
    Bytes reference = Reference.of(Instruction.of(parts(second).get(0)).uetr()).bytes();
    assertEquals(PAID, giveBack(BY_INVOICE + "<OrgnlClrSysRef>" + reference + "</OrgnlClrSysRef>", TO_ALICE));
    assertEquals(PAID, giveBack(BY_INVOICE + "<OrgnlIntrBkSttlmAmt Ccy='USD'>70</OrgnlIntrBkSttlmAmt>", TO_ALICE));
    assertEquals(75_00, dollars());
  }

  @Test
  void aPaymentWithinOneWalletIsReturnedAndAVetoIsNot() throws Exception {
    String own = "17.05\nbank.BANKMXMMXXX = localnet/wallets/alice.key";
    var payments = List.of(withIds("INV-2", OWN_UETR), withIds("INV-1", "").replace("BANKMXMM", "NOBANKXX"));
    assertEquals(List.of("ACSC NARR", "RJCT NARR"), run(own, payments));
    String message = returns(refund(BY_UETR, ""), refund(BY_INVOICE, "").replace("10.00", "0.01"));
    assertEquals(List.of("ACSC NARR", "PDNG NARR"), run(own, message));
  }

  @Test
  void anInvalidReturnStopsItsMessageAndSoDoesAnotherSalt() throws Exception {
    pay(alice, network.wallet("maria"), cents(50_00));
    String sound = refund(BY_UETR, "").replace("R-1", "R-0");
    for (String invalid :
        List.of(
            refund(BY_UETR, "<IntrBkSttlmDt>09.01.2027</IntrBkSttlmDt>"),
            refund(BY_UETR, "<RtrdInstdAmt Ccy='USD'>99</RtrdInstdAmt>"),
            refund(BY_UETR, "<RtrdInstdAmt Ccy='EUR'>99</RtrdInstdAmt>"),
            refund(BY_UETR, "").replace("10.00", "1.001"),
            refund(BY_UETR, "").replace("10.00", "0"))) {
      assertEquals(Gateway.EXIT_USAGE, start(MARIAS, returns(sound, invalid)).waitFor(), invalid);
    }
    assertEquals(PENDING, run(MARIAS + "\nsalt = another", returns(sound)));
    assertEquals(50_00, dollars());
  }

  @Test
  void twoEntriesOfOneTransferHaveReferencesOfTheirOwn() throws Exception {
    var maria = network.wallet("maria").address();
    var legs = List.of(new Leg(alice.address(), maria, cents(5_00)), new Leg(bob.address(), maria, cents(6_00)));
    assertTrue(client.submit(client.draft(legs).signedBy(alice.signer(), bob.signer())).isApplied());
    // A statement is proven only up to the newest block.
    client.submit(aliceToBob(1));
    var noon = ZoneOffset.ofHours(12 - OffsetDateTime.now(ZoneOffset.UTC).getHour());
    String day = LocalDate.now(noon).toString();
    assertEquals(0, launch(MARIAS, "day.xml", "--statement", "USD", day, noon.toString()).waitFor());
    var found = Pattern.compile("<AcctSvcrRef>.*").matcher(Files.readString(folder.resolve("day.xml")));
    assertEquals(2, Set.copyOf(found.results().map(it -> it.group()).toList()).size());
  }
}
