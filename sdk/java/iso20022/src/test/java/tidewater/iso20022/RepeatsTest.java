package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Order;
import tidewater.Reference;
import tidewater.Signer;
import tidewater.Wallet;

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

  private final List<String> firsts = new ArrayList<>();
  private final List<String> repeats = new ArrayList<>();

  private static String number(int id) {
    return "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>" + id + "</MmbId></ClrSysMmbId>";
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
    useAWalletWithoutABook();
    Bytes memo =
        Bytes.fromHex(
            "1f939ab7ea1dc74915c0a771f7aec9797c7890c3de317de7dae6c0f81029be88c083025dc9a503445645"
                + "1333188f1d5ed94e4140e5384ba0a513ee3475f6ae4345ef089fcde57858828f25cce20909c0011047ed");
    Order order = client.order(alice, network.wallet("maria").address(), cents(25_00));
    client.submit(order.withReference(Reference.of(UETR)).withMemo(memo).signedBy(alice.signer()));
    String same = transaction(UETR).replace("MXN", "USD");
    var copies = List.of(same, same.replace("Maria", "MARIA"), same.replace("INV-42", "INV-43"));
    assertEquals(List.of("ACSC NARR", "PDNG NARR", "PDNG NARR"), runApart("17.05\nsalt = s", copies));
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
  void aRepeatIsNotRejectedIfOnlyTheElementOfItsUetrIsLeft() throws Exception {
    assertAll("ACSC NARR", "17.05", List.of(transaction(UETR)));
    for (String rest : List.of("", "NOTPROVIDED", UETR.substring(0, 35), UETR.replaceAll("[^-]", "0"))) {
      repeats.add(transaction(rest));
    }
    assertAll("PDNG NARR", "17.05", repeats);
  }

  @Test
  void aRepeatIsNotPaidAgainIfBothAreInOneMessage() throws Exception {
    gainAndLoseEachId();
    firsts.addAll(repeats);
    List<String> statuses = run("17.05", firsts);
    assertEquals(repeats.size(), Collections.frequency(statuses, "PDNG NARR"));
    assertEquals(25_00L * repeats.size(), dollars());
  }

  @Test
  void aRepeatIsNotPaidAgainIfTheFirstHasAMemoWithoutIds() throws Exception {
    useAWalletWithoutABook();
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
  void aRepeatIsNotPaidAgainIfTheFirstWasPaidLongAfterItsDate() throws Exception {
    useAWalletWithoutABook();
    firsts.add(withIds("INV-1", "<TxId>1</TxId>").replace("<ChrgBr>", dated("2020-01-02")));
    payWithoutIds();
    String repeat = withIds("INV-1", uetr());
    assertAll("PDNG NARR", "17.05\nsalt = s", List.of(repeat));
    assertEquals(25_00, dollars());
    String remittance = "<RmtInf><Ustrd>March</Ustrd></RmtInf></CdtTrfTxInf>";
    assertAll("PDNG NARR", "17.05\nsalt = s", List.of(repeat.replace("</CdtTrfTxInf>", remittance)));
    assertAll("ACSC NARR", "17.05\nsalt = s", List.of(repeat.replace("7771", "7772")));
  }

  private void payWithoutIds() throws Exception {
    for (Part transaction : parts(firsts)) {
      Instruction it = Instruction.of(transaction);
      Bytes memo = new Memo("s").of(it);
      Order order = client.order(alice, network.wallet("maria").address(), cents(25_00));
      client.submit(order.withReference(Reference.of(it.uetr())).withMemo(memo).signedBy(alice.signer()));
    }
  }

  /** As the gateway of 5a038357 paid them: with their ids in the memo, and no alias. */
  private void payWithoutAliases() throws Exception {
    for (Part transaction : parts(firsts)) {
      Instruction it = Instruction.of(transaction);
      Order order = client.order(alice, network.wallet("maria").address(), cents(25_00));
      Bytes memo = new Memo("s").of(Copy.of(transaction, Optional.of(it)));
      client.submit(order.withReference(Reference.of(it.uetr())).withMemo(memo).signedBy(alice.signer()));
    }
  }

  @Test
  void aRepeatIsNotPaidAgainIfAPowerCutLeftAHoleInTheListOfThoseWithoutAliases() throws Exception {
    useAWalletWithoutABook();
    gainAndLoseEachId();
    payWithoutAliases();
    assertAll("PDNG NARR", "17.05\nsalt = s", repeats);
    try (var files = Files.newDirectoryStream(folder.resolve("localnet/outbox/books"), "*.gateway")) {
      Path list = files.iterator().next();
      byte[] bytes = Files.readAllBytes(list);
      int place = new String(bytes).indexOf(" true ");
      Arrays.fill(bytes, place - 32, place, (byte) '0');
      Files.write(list, bytes);
    }
    assertAll("PDNG NARR", "17.05\nsalt = s", repeats);
    assertAll("PDNG NARR", "17.05\nsalt = another\noutbox = new", repeats);
    assertEquals(25_00L * firsts.size(), dollars());
  }

  /** It pays after this run has first read the book, and before the book is open. */
  @Test
  void aRepeatIsNotPaidAgainIfAGatewayWithoutBooksPaysTheFirstDuringAStart() throws Exception {
    useAWalletWithoutABook();
    gainAndLoseEachId();
    var isFirst = new AtomicBoolean(true);
    Wallet racing = new Wallet(alice.address(), new Signer() {
      @Override
      public Address publicKey() {
        return alice.address();
      }

      @Override
      public byte[] sign(byte[] message) {
        boolean isPass = message[1] == 'G';
        if (!isPass && isFirst.getAndSet(false)) {
          assertDoesNotThrow(RepeatsTest.this::payWithoutAliases);
        }
        return alice.signer().sign(message);
      }
    });
    Bank usual = Setup.read(folder, folder.resolve(settings("17.05\nsalt = s", "racing"))).bank(System.err);
    try (var own = usual.client()) {
      var payer = new Payer(own, racing, Optional.empty(), Optional.empty(), System.err);
      var bank = new Bank(own, usual.outbox(), usual.folder(), usual.rejections(), payer, usual.bic(), usual.banks(), usual.memos(), usual.wallets());
      assertTrue(bank.settle(new Batch(100), parts(repeats)).stream().allMatch(Status::isPending));
    }
    assertEquals(25_00L * firsts.size(), dollars());
  }

  @Test
  void aRepeatIsNotPaidAgainIfItHasAnotherDateToo() throws Exception {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    for (String date : List.of(dated(today.toString()), "<ChrgBr>")) {
      String invoice = "INV-" + firsts.size();
      firsts.add(withIds(invoice, uetr()).replace("<ChrgBr>", dated(today.minusDays(1).toString())));
      repeats.add(withIds(invoice, "").replace("<ChrgBr>", date));
    }
    assertAll("ACSC NARR", "17.05", firsts);
    assertAll("PDNG NARR", "17.05", repeats);
  }

  /** The first holder of the alias has both ids, and so is the twin of neither. */
  @Test
  void aRepeatIsNotPaidAgainIfAThirdPaymentHadTheAliasFirst() throws Exception {
    assertAll("ACSC NARR", "17.05", List.of(withIds("WAGES", "<TxId>1</TxId>" + uetr()), withIds("WAGES", uetr())));
    assertAll("PDNG NARR", "17.05\noutbox = new", List.of(withIds("WAGES", "<TxId>2</TxId>")));
    assertEquals(50_00, dollars());
  }

  @Test
  void equalTermsAreTwoPaymentsIfEachHasAnIdOfItsOwn() throws Exception {
    changeIds("<TxId>1</TxId>" + uetr(), "<TxId>1</TxId>" + uetr());
    changeIds("<TxId>2</TxId>" + uetr(), "<TxId>3</TxId>");
    changeIds("<TxId>4</TxId>", "<TxId>5</TxId>");
    firsts.add(withIds("WAGES", uetr()));
    repeats.add(withIds("WAGES", "").replace("25.00", "50.00"));
    assertAll("ACSC NARR", "17.05", firsts);
    assertAll("ACSC NARR", "17.05", repeats);
    assertAll("PDNG NARR", "17.05", List.of(withIds("WAGES", "<TxId>6</TxId>").replace("Maria", "Marta")));
    assertEquals(2 * 25_00L * firsts.size() + 25_00, dollars());
  }

  /** Each has searched before the other has paid, and knows only its own key. */
  @Test
  void rivalOutboxesThatGetOtherIdsAtTheSameMomentPayOnce() throws Exception {
    changeIds(uetr(), "");
    Runnable rival = () -> assertDoesNotThrow(() -> assertAll("ACSC NARR", "17.05\noutbox = rival", repeats));
    assertEquals(List.of("PDNG"), settleAfter(rival, "17.05\nprovider.quote_seconds = 55", firsts));
    assertEquals(25_00, dollars());
  }

  /** The rival's forms reach the ledger first, so the forms in flight are neither paid nor rejected. */
  @ParameterizedTest
  @ValueSource(strings = {"", "\nsalt = another", CAROLS + KNOWS_ALICE})
  void rivalsDoNotBothPayAnyTwoFormsOfOnePayment(String settings) throws Exception {
    gainAndLoseEachId();
    String late = "<AddtlDtTm><XpryDtTm>2020-01-01T00:00:00Z</XpryDtTm></AddtlDtTm><ChrgBr>";
    repeats.set(1, repeats.get(1).replace("<ChrgBr>", late));
    var expected = List.of("ACSC NARR", "RJCT TM01", "ACSC NARR", "ACSC NARR", "ACSC NARR", "ACSC NARR");
    Runnable rival = () -> assertEquals(expected, assertDoesNotThrow(() -> run("17.05\noutbox = rival" + settings, repeats)));
    assertEquals(Collections.nCopies(6, "PDNG"), settleAfter(rival, "17.05\nprovider.quote_seconds = 55", firsts));
    rival.run();
    assertEquals(25_00L * Collections.frequency(expected, "ACSC NARR"), dollars());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<UETR></UETR>", "<UETR>8a562c67</UETR>"})
  void aSignedOrderIsNotPaidOnceARivalHasRejectedItsCopyWithoutAUetr(String rest) throws Exception {
    var copy = List.of(withIds("A", rest).replace("SLEV", ""));
    // One with a damaged UETR is not rejected, and so holds up nothing.
    Runnable rival = () -> assertDoesNotThrow(() -> assertAll(rest.isEmpty() ? "RJCT NARR" : "PDNG NARR", "17.05\noutbox = rival", copy));
    var statuses = settleAfter(rival, "17.05\nprovider.quote_seconds = 55", List.of(withIds("A", uetr())));
    assertEquals(List.of(rest.isEmpty() ? "PDNG" : "ACSC"), statuses);
    assertEquals(rest.isEmpty() ? 0 : 25_00, dollars());
  }

  /** The gateway cannot tell which UETR the answer would be taken for. */
  @Test
  void oneWithTwoFreeUetrsIsNotRejected() throws Exception {
    assertAll("PDNG NARR", "17.05", List.of(inDollars().replace("</UETR>", "</UETR>" + uetr())));
  }

  @Test
  void aRivalWithAnotherWalletWhoseSettingsLeaveThisOneOutPaysNothing() throws Exception {
    gainAndLoseEachId();
    Runnable rival = () -> assertDoesNotThrow(() -> assertAll("PDNG NARR", "17.05\noutbox = rival" + CAROLS, repeats));
    settleAfter(rival, "17.05\nprovider.quote_seconds = 55", firsts);
    rival.run();
    assertEquals(25_00L * firsts.size(), dollars());
  }

  @Test
  void anOrderInFlightIsNotPaidOnceARivalHasCalledAnInvalidCopyRejected() throws Exception {
    var copies = List.of(transaction(""), transaction(UETR).replace("SLEV", ""), transaction("").replace("INV-42", "X"));
    Runnable rival = () -> assertEquals(List.of("PDNG NARR", "RJCT NARR", "PDNG NARR"), assertDoesNotThrow(() -> run("17.05\noutbox = rival", copies)));
    assertEquals(List.of("RJCT"), settleAfter(rival, "17.05\nprovider.quote_seconds = 55", List.of(transaction(UETR))));
    assertEquals(List.of(), pesos().lines());
  }

  @Test
  void whatARivalHasPaidSinceTheRunBeganIsNotCalledRejected() throws Exception {
    Runnable rival = () -> assertDoesNotThrow(() -> assertAll("ACSC NARR", "17.05\noutbox = rival", List.of(another())));
    var transactions = List.of(withIds("A", uetr()), transaction(""));
    assertEquals(List.of("ACSC", "PDNG"), settleAfter(rival, "17.05\nprovider.quote_seconds = 55", transactions));
  }

  @Test
  void anOlderVetoHoldsBackARepeatThatHasOnlyItsTxIdLeft() throws Exception {
    useAWalletWithoutABook();
    changeIds("<TxId>1</TxId>" + uetr(), "<TxId>1</TxId>");
    Instruction it = Instruction.of(parts(firsts).get(0));
    Order veto = client.order(alice, alice.address(), cents(1)).withReference(Reference.of(it.uetr()));
    client.submit(veto.withMemo(new Rejection("AM04", new Memo("s").of(it)).memo()).signedBy(alice.signer()));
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
  void whatWasRejectedIsPaidOnlyWithAnIdThatReplacesOneOfItsOwn() throws Exception {
    gainAndLoseEachId();
    assertAll("RJCT NARR", "17.05", firsts.stream().map(it -> it.replace("BANKMXMM", "NOBANKXX")).toList());
    assertAll("PDNG NARR", "17.05\noutbox = new", repeats);
    assertEquals(0, dollars());
    var corrected = List.of(withIds("INV-0", "<TxId>new</TxId>" + uetr()), withIds("INV-1", "<TxId>2</TxId>" + uetr()), withIds("new", uetr()));
    assertAll("ACSC NARR", "17.05", corrected);
  }

  @Test
  void noLaterDateOrOlderGatewayMakesARejectedPaymentNew() throws Exception {
    useAWalletWithoutABook();
    changeIds("", uetr());
    Part transaction = parts(firsts).get(0);
    Instruction it = Instruction.of(transaction);
    Order veto = client.order(alice, alice.address(), cents(1)).withReference(Reference.of(it.uetr()));
    Bytes terms = new Memo("s").of(Copy.of(transaction, Optional.of(it)));
    client.submit(veto.withMemo(new Rejection("AM04", terms).memo()).signedBy(alice.signer()));
    assertAll("PDNG NARR", "17.05\nsalt = s", repeats);
    assertAll("PDNG NARR", "17.05\nsalt = s", List.of(repeats.get(0).replace("<ChrgBr>", dated(LocalDate.now(ZoneOffset.UTC).toString()))));
  }

  @Test
  void aNewWalletWithANewOutboxDoesNotPayWhatTheOldOneHas() throws Exception {
    changeIds(uetr(), "");
    firsts.add(inDollars().replace("BANKMXMM", "NEWBMXMM"));
    assertEquals(List.of("ACSC NARR", "RJCT NARR"), run("17.05", firsts));
    firsts.addAll(List.of(repeats.get(0), inDollars()));
    String settings = "17.05\noutbox = new\nbank.NEWBMXMM = localnet/wallets/maria.key" + CAROLS;
    assertEquals(List.of("ACSC NARR", "RJCT NARR", "PDNG NARR", "PDNG NARR"), run(settings, firsts));
    assertEquals(List.of("ACSC NARR", "RJCT NARR", "PDNG NARR", "ACSC NARR"), run(settings + KNOWS_ALICE, firsts));
    assertEquals(50_00, dollars());
  }

  @Test
  void aNewWalletOnANewMachineDoesNotPayWhatTheOldOneHas() throws Exception {
    var paid = List.of(inDollars());
    assertAll("ACSC NARR", "17.05", paid);
    Path genesis = Files.createDirectory(folder.resolve("machine")).resolve("genesis.json");
    String settings = "17.05\ngenesis = " + Files.copy(folder.resolve("localnet/genesis.json"), genesis) + CAROLS;
    assertAll("ACSC NARR", settings + "\noutbox = told\nother_wallets = localnet/wallets/alice.key", paid);
    assertAll("ACSC NARR", settings + "\noutbox = by-address\nother_wallets = " + alice.address(), paid);

    Path untold = folder.resolve(settings(settings + "\noutbox = untold", "untold"));
    Files.writeString(untold, Files.readString(untold).replaceAll("(?m)^other_wallets.*", ""));
    var log = new ByteArrayOutputStream();
    var out = new PrintStream(log);
    assertEquals(Gateway.EXIT_USAGE, new Gateway(folder, out, out).run(List.of(untold.toString(), "in.xml")));
    assertTrue(log.toString().startsWith("the setting other_wallets is missing"), log::toString);
    assertEquals(25_00, dollars());
  }
}
