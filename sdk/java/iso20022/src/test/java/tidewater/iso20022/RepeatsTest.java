package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidewater.ExpectedFailure.expectFailure;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewater.Bytes;
import tidewater.Order;
import tidewater.Reference;

/** A repeat that is not the same text is neither paid again nor rejected. */
class RepeatsTest extends GatewayFixture {
  private static final String CREDITOR = "<BICFI>BANKMXMMXXX</BICFI>";
  private static final String ACCOUNT = "<Othr><Id>002010077777777771</Id></Othr>";
  private static final String NAMES =
      """
      17.05
      bank.USABA.111 = localnet/wallets/maria.key
      bank.USABA.222 = localnet/wallets/maria.key
      bank.name.Uno = localnet/wallets/maria.key
      bank.name.Uno\\ SA = localnet/wallets/maria.key""";
  private static final String CAROLS = "\nkey = localnet/wallets/carol.key";

  private final List<String> firsts = new ArrayList<>();
  private final List<String> repeats = new ArrayList<>();

  private static String number(int id) {
    return "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>" + id + "</MmbId></ClrSysMmbId>";
  }

  private static String uetr() {
    return "<UETR>" + UUID.randomUUID() + "</UETR>";
  }

  private static String dated(String day) {
    return "<IntrBkSttlmDt>" + day + "</IntrBkSttlmDt><ChrgBr>";
  }

  private void respell(String transaction, String text, String first, String repeat) {
    firsts.add(transaction.replace(text, first));
    repeats.add(transaction.replace(text, repeat));
  }

  private void changeIds(String first, String repeat) throws Exception {
    respell(withIds("INV-" + firsts.size(), "IDS"), "IDS", first, repeat);
  }

  private void gainAndLoseEachId() throws Exception {
    changeIds("<TxId>1</TxId>", "<TxId>1</TxId>" + uetr());
    changeIds("<TxId>2</TxId>" + uetr(), "<TxId>2</TxId>");
    changeIds("", "<TxId>3</TxId>");
    changeIds("<TxId>4</TxId>", "");
    changeIds(uetr(), "");
    changeIds(uetr(), "<TxId>5</TxId>");
  }

  private void assertAll(String status, String settings, List<String> transactions) throws Exception {
    assertEquals(Collections.nCopies(transactions.size(), status), run(settings, transactions));
  }

  @Test
  void anotherSpellingOfAPaidTransactionIsCalledPaid() throws Exception {
    respell(inDollars(), CREDITOR, number(111), number(222));
    respell(inDollars(), CREDITOR, "<Nm>Uno</Nm>", "<Nm>Uno SA</Nm>");
    respell(inDollars(), CREDITOR, number(111), "<BICFI>BANKMXMM001</BICFI>" + number(111));
    respell(inDollars(), CREDITOR, "<BICFI>BANKMXMM001</BICFI>" + number(111), number(222));
    String unread = inDollars();
    firsts.add(unread.replace(CREDITOR, number(111)));
    repeats.add(unread.replace("</CdtrAcct>", "</CdtrAcct><SplmtryData/>"));
    respell(inDollars(), ACCOUNT, "<IBAN>GB00TEST6016</IBAN>", "<IBAN>gb00 test 6016</IBAN>");
    respell(withIds("RENT", ""), "<ChrgBr>", dated("2020-01-02"), dated("2020-01-02Z"));
    respell(inDollars(), "Maria Lopez", "Maria Lopez\u00a0", "MARIA  LOPEZ");
    respell(inDollars(), "Lopez", "L\u00f3pez", "L\u00c3\u00b3pez");
    respell(inDollars(), "<ChrgBr>", "<ChrgBr>", "<InstdAmt Ccy='USD'>25</InstdAmt><ChrgBr>");
    assertAll("ACSC NARR", NAMES, firsts);
    assertAll("ACSC NARR", NAMES, repeats);
    assertAll("ACSC NARR", NAMES + "\noutbox = new", repeats);
    assertAll("PDNG NARR", "17.05", repeats.subList(0, 2));
    assertEquals(25_00L * firsts.size(), dollars());
  }

  /** The gateway of b1e7e849 made this memo. */
  @Test
  void aMemoWithoutIdsIsRecognizedAndRejectsNoOtherSpelling() throws Exception {
    Bytes memo =
        Bytes.fromHex(
            "1f939ab7ea1dc74915c0a771f7aec9797c7890c3de317de7dae6c0f81029be88c083025dc9a503445645"
                + "1333188f1d5ed94e4140e5384ba0a513ee3475f6ae4345ef089fcde57858828f25cce20909c0011047ed");
    Order order = client.order(alice, network.wallet("maria").address(), cents(25_00));
    client.submit(order.withReference(Reference.of(UETR)).withMemo(memo).signedBy(alice.signer()));
    String same = transaction(UETR).replace("MXN", "USD");
    var copies = List.of(same, same.replace("Maria", "MARIA"), same.replace("INV-42", "INV-43"));
    assertEquals(List.of("ACSC NARR", "PDNG NARR", "RJCT AM05"), run("17.05\nsalt = s", copies));
    assertEquals(25_00, dollars());
  }

  @Test
  void aRepeatThatGainsOrLosesAnIdIsNotPaidAgain() throws Exception {
    gainAndLoseEachId();
    changeIds("<TxId>6</TxId>", uetr());
    changeIds("<TxId>7</TxId>", "<TxId>7\u00a0</TxId>");
    assertAll("ACSC NARR", "17.05", firsts);
    assertAll("PDNG NARR", "17.05", repeats);
    assertAll("PDNG NARR", "17.05\noutbox = new", repeats);
    String late = "<AddtlDtTm><XpryDtTm>2020-01-01T00:00:00Z</XpryDtTm></AddtlDtTm>";
    for (String fault : List.of(late, "<Unknown/>")) {
      assertAll("PDNG NARR", "17.05", repeats.stream().map(it -> it.replace("<ChrgBr>", fault + "<ChrgBr>")).toList());
    }
    assertAll("ACSC NARR", "17.05\noutbox = new", firsts);
    assertEquals(25_00L * firsts.size(), dollars());
  }

  @Test
  void norIsItRejectedIfOnlyTheElementOfItsUetrIsLeft() throws Exception {
    assertAll("ACSC NARR", "17.05", List.of(transaction(UETR)));
    for (String rest : List.of("", "NOTPROVIDED", UETR.substring(0, 35), UETR.replaceAll("[^-]", "0"))) {
      repeats.add(transaction(rest));
    }
    assertAll("PDNG NARR", "17.05", repeats);
  }

  @Test
  void norIfBothAreInOneMessage() throws Exception {
    gainAndLoseEachId();
    firsts.addAll(repeats);
    List<String> statuses = run("17.05", firsts);
    assertEquals(repeats.size(), Collections.frequency(statuses, "PDNG NARR"));
    assertEquals(25_00L * repeats.size(), dollars());
  }

  @Test
  void norIfTheFirstHasAMemoWithoutIds() throws Exception {
    gainAndLoseEachId();
    changeIds("<TxId>6</TxId>", uetr());
    changeIds("<TxId>T 7</TxId>", "<TxId>T\u00a07</TxId>");
    changeIds("<TxId>T\u00a08</TxId>", "<TxId>T 8</TxId>");
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    for (String date : List.of(dated(today.toString()), "<ChrgBr>")) {
      for (boolean keepsTxId : List.of(true, false)) {
        String invoice = "INV-" + firsts.size();
        String id = "<TxId>T" + firsts.size() + "</TxId>";
        firsts.add(withIds(invoice, id).replace("<ChrgBr>", dated(today.minusDays(1).toString())));
        repeats.add(withIds(invoice, (keepsTxId ? id : "") + uetr()).replace("<ChrgBr>", date));
      }
    }
    payWithoutIds();
    assertAll("PDNG NARR", "17.05\nsalt = s", repeats);
    assertAll("ACSC NARR", "17.05\nsalt = s", firsts);
    assertEquals(25_00L * firsts.size(), dollars());
  }

  @Test
  void norIfThatWasPaidLongAfterItsDate() throws Exception {
    firsts.add(withIds("INV-1", "<TxId>1</TxId>").replace("<ChrgBr>", dated("2020-01-02")));
    payWithoutIds();
    String repeat = withIds("INV-1", uetr());
    assertAll("PDNG NARR", "17.05\nsalt = s", List.of(repeat));
    assertEquals(25_00, dollars());
    String remittance = "<RmtInf><Ustrd>March</Ustrd></RmtInf></CdtTrfTxInf>";
    assertAll("ACSC NARR", "17.05\nsalt = s", List.of(repeat.replace("</CdtTrfTxInf>", remittance)));
  }

  private void payWithoutIds() throws Exception {
    for (Part transaction : parts(firsts)) {
      Instruction it = Instruction.of(transaction);
      Bytes memo = new Memo("s").of(it);
      Order order = client.order(alice, network.wallet("maria").address(), cents(25_00));
      client.submit(order.withReference(Reference.of(it.uetr())).withMemo(memo).signedBy(alice.signer()));
    }
  }

  @Test
  void norIfAPowerCutHasLeftAHoleInTheIndex() throws Exception {
    changeIds(uetr(), "");
    assertAll("ACSC NARR", "17.05\noutbox = other", firsts);
    assertAll("PDNG NARR", "17.05", repeats);
    try (var files = Files.newDirectoryStream(folder.resolve("localnet/outbox"), "*.index")) {
      Path index = files.iterator().next();
      byte[] bytes = Files.readAllBytes(index);
      int place = new String(bytes).indexOf(" 25USD ");
      Arrays.fill(bytes, place, place + 50, (byte) 0);
      Files.write(index, bytes);
    }
    assertAll("PDNG NARR", "17.05", repeats);
    assertEquals(25_00, dollars());
  }

  @Test
  void equalTermsAreTwoPaymentsIfEachHasAnIdOfItsOwn() throws Exception {
    changeIds("<TxId>1</TxId>" + uetr(), "<TxId>1</TxId>" + uetr());
    changeIds("<TxId>2</TxId>" + uetr(), "<TxId>3</TxId>");
    changeIds("<TxId>4</TxId>", "<TxId>5</TxId>");
    firsts.add(withIds("WAGES", uetr()));
    repeats.add(withIds("WAGES", "").replace("Maria", "Marta"));
    assertAll("ACSC NARR", "17.05", firsts);
    assertAll("ACSC NARR", "17.05", repeats);
    assertEquals(2 * 25_00L * firsts.size(), dollars());
  }

  /** The ledger lets a transfer claim one reference, and each of these knows only its own. */
  @Test
  void rivalOutboxesThatGetOtherIdsAtTheSameMomentPayOnce() throws Exception {
    changeIds(uetr(), "");
    Runnable rival = () -> assertDoesNotThrow(() -> run("17.05\noutbox = rival", repeats));
    assertEquals(List.of("ACSC"), settleAfter(rival, "17.05\nprovider.quote_seconds = 55", firsts));
    assertEquals(25_00, dollars());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\nsalt = another", CAROLS})
  void norDoesARivalPayOrRejectAnyOtherFormOfWhatIsAnnounced(String settings) throws Exception {
    gainAndLoseEachId();
    String late = "<AddtlDtTm><XpryDtTm>2020-01-01T00:00:00Z</XpryDtTm></AddtlDtTm><ChrgBr>";
    repeats.set(1, repeats.get(1).replace("<ChrgBr>", late));
    Runnable rival = () -> assertDoesNotThrow(() -> assertAll("PDNG NARR", "17.05\noutbox = rival" + settings, repeats));
    settleAfter(rival, "17.05\nprovider.quote_seconds = 55", firsts);
    rival.run();
    assertEquals(25_00L * firsts.size(), dollars());
  }

  @Test
  void norDoesItCallAnInvalidCopyOfThatRejected() throws Exception {
    var copies = List.of(transaction(""), transaction(UETR).replace("SLEV", ""), transaction("").replace("INV-42", "X"));
    var expected = List.of("PDNG NARR", "PDNG NARR", "RJCT NARR");
    Runnable rival = () -> assertEquals(expected, assertDoesNotThrow(() -> run("17.05\noutbox = rival", copies)));
    assertEquals(List.of("ACSC"), settleAfter(rival, "17.05\nprovider.quote_seconds = 55", List.of(transaction(UETR))));
  }

  @Test
  void norOneOfWhatARivalHasPaidSinceItsRunBegan() throws Exception {
    Runnable rival = () -> assertDoesNotThrow(() -> assertAll("ACSC NARR", "17.05\noutbox = rival", List.of(another())));
    var transactions = List.of(withIds("A", uetr()), transaction(""));
    assertEquals(List.of("ACSC", "PDNG"), settleAfter(rival, "17.05\nprovider.quote_seconds = 55", transactions));
  }

  @Test
  void anOlderVetoHoldsBackARepeatThatHasOnlyItsTxIdLeft() throws Exception {
    changeIds("<TxId>1</TxId>" + uetr(), "<TxId>1</TxId>");
    Instruction it = Instruction.of(parts(firsts).get(0));
    Order veto = client.order(alice, alice.address(), cents(1)).withReference(Reference.of(it.uetr()));
    client.submit(veto.withMemo(new Veto("AM04", new Memo("s").of(it)).memo()).signedBy(alice.signer()));
    assertAll("PDNG NARR", "17.05\nsalt = s", repeats);
  }

  @Test
  void whatARivalHasPaidIsNotRejectedForAUetrThatWasTakenMeanwhile() throws Exception {
    String uetr = uetr();
    Runnable rival =
        () -> {
          assertDoesNotThrow(() -> assertAll("ACSC NARR", "17.05\noutbox = rival", List.of(withIds("A", uetr))));
          assertDoesNotThrow(() -> assertAll("ACSC NARR", "17.05\noutbox = rival", List.of(withIds("B", ""))));
        };
    var transactions = List.of(inDollars(), withIds("B", uetr));
    assertEquals(List.of("ACSC", "PDNG"), settleAfter(rival, "17.05\nprovider.quote_seconds = 55", transactions));
  }

  @Test
  void ofRivalsThatStartTogetherOnePays() throws Exception {
    for (int count = 0; count < 200; count++) {
      changeIds(uetr(), "");
    }
    Files.writeString(folder.resolve("a"), message(firsts));
    Collections.reverse(repeats);
    Files.writeString(folder.resolve("b"), message(repeats));
    together(List.of(() -> run("17.05\noutbox = of-a", "a.xml", "a"), () -> run("17.05\noutbox = of-b", "b.xml", "b")));
    assertEquals(25_00L * firsts.size(), dollars());
  }

  @Test
  void anAnnouncementDoesNotHoldUpTheNewUetrOfWhatWasRejected() throws Exception {
    changeIds("", uetr());
    assertAll("RJCT NARR", "17.05", List.of(firsts.get(0).replace("BANKMXMM", "NOBANKXX")));
    assertAll("ACSC NARR", "17.05", repeats);
  }

  @Test
  void aNewWalletWithANewOutboxDoesNotPayWhatTheOldOneHas() throws Exception {
    changeIds(uetr(), "");
    firsts.add(inDollars().replace("BANKMXMM", "NEWBMXMM"));
    assertEquals(List.of("ACSC NARR", "RJCT NARR"), run("17.05", firsts));
    firsts.addAll(List.of(repeats.get(0), inDollars()));
    String settings = "17.05\noutbox = new\nbank.NEWBMXMM = localnet/wallets/maria.key" + CAROLS;
    assertEquals(List.of("ACSC NARR", "RJCT NARR", "PDNG NARR", "ACSC NARR"), run(settings, firsts));
    assertEquals(50_00, dollars());
  }

  @Test
  void norOnANewMachine() throws Exception {
    var paid = List.of(inDollars());
    assertAll("ACSC NARR", "17.05", paid);
    Path genesis = Files.createDirectory(folder.resolve("machine")).resolve("genesis.json");
    String settings = "17.05\ngenesis = " + Files.copy(folder.resolve("localnet/genesis.json"), genesis) + CAROLS;
    assertAll("ACSC NARR", settings + "\noutbox = told\nother_wallets = localnet/wallets/alice.key", paid);
    run(settings + "\noutbox = untold", paid);
    expectFailure("known-12", "<5000>", () -> assertEquals(25_00, dollars()));
  }
}
