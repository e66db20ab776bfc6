package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import tidewater.Amount;
import tidewater.Order;
import tidewater.Setting;
import tidewater.Wallet;

/** What is rejected is never paid, and a passing fault rejects nothing. */
class FinalityTest extends GatewayFixture {
  private static final String KNOWS_MORE = "\noutbox = new\nbank.NEWBMXMM = localnet/wallets/maria.key";

  private void freeze(boolean isFrozen) throws Exception {
    Wallet issuer = network.wallet("issuer");
    Order order = client.freeze(issuer, alice.address(), "USD", isFrozen);
    assertTrue(client.submit(order.signedBy(issuer.signer())).isApplied());
  }

  private void leaveUnsent(String transaction) throws Exception {
    Runnable crash =
        () -> {
          throw new UncheckedIOException(new IOException("the gateway dies"));
        };
    assertEquals(List.of("PDNG"), settleAfter(crash, "17.05", List.of(transaction)));
  }

  @Test
  void aFrozenBanksRejectionsOutlastItsOutbox() throws Exception {
    var transactions = List.of(inDollars(), inDollars().replace("BANKMXMM", "NEWBMXMM"));
    freeze(true);
    assertEquals(List.of("RJCT AC06", "RJCT NARR"), run("17.05", transactions));
    freeze(false);
    assertEquals(List.of("RJCT AC06", "RJCT NARR"), run("17.05" + KNOWS_MORE, transactions));
    assertEquals(0, dollars());
  }

  @Test
  void theRejectionsOfABankWithOnlyItsReserveOutlastItsOutbox() throws Exception {
    String marias = "17.05\nkey = localnet/wallets/maria.key\nbank.BANKMXMMXXX = localnet/wallets/bob.key";
    var transactions = List.of(inDollars());
    pay(alice, network.wallet("maria"), new Amount("USD", client.currency("USD").reserve()));
    assertEquals(List.of("RJCT AM04"), run(marias, transactions));
    pay(alice, network.wallet("maria"), cents(100_00));
    assertEquals(List.of("RJCT AM04"), run(marias + "\noutbox = new", transactions));
    assertEquals(BOBS_BALANCE, balance(bob, "USD"));
  }

  @Test
  void aGatewayThatMayNotSpendAloneRejectsOnlyWhatItsNoteStops() throws Exception {
    var policy = new Setting.Policy(List.of(alice.address(), bob.address()), 2, List.of());
    assertTrue(client.submit(client.change(alice, "USD", policy).signedBy(alice.signer(), bob.signer())).isApplied());
    var transactions = List.of(inDollars(), inDollars().replace("BANKMXMM", "NEWBMXMM"));
    assertEquals(List.of("PDNG NARR", "RJCT NARR"), run("17.05", transactions));
    Order removal = client.change(alice, "USD", new Setting.NoPolicy()).withKeys(alice.address(), alice.address(), bob.address());
    assertTrue(client.submit(removal.signedBy(alice.signer(), bob.signer())).isApplied());
    assertEquals(List.of("ACSC NARR", "RJCT NARR"), run("17.05" + KNOWS_MORE, transactions));
  }

  @Test
  void aGatewayThatCanMakeNoNoteRejectsNothing() throws Exception {
    network.run("wallet", "new", "unfunded.key");
    var transactions = List.of(inDollars(), inDollars().replace("BANKMXMM", "NEWBMXMM"), inDollars().replace("SLEV", ""));
    assertEquals(List.of("PDNG NARR", "PDNG NARR", "PDNG NARR"), run("17.05\nkey = unfunded.key", transactions));
  }

  @Test
  void aSignerThatIsDownMeansPending() throws Exception {
    network.hsmKey("down");
    Files.move(folder.resolve("down"), folder.resolve("gone"));
    assertEquals(List.of("PDNG NARR"), run("17.05\nkey = down.key", List.of(inDollars())));
  }

  @Test
  void anIssuerRejectsWithoutAnAccount() throws Exception {
    String issuers = "17.05\nkey = localnet/wallets/issuer.key";
    var transactions = List.of(inDollars().replace("BANKMXMM", "NEWBMXMM"));
    assertEquals(List.of("RJCT NARR"), run(issuers, transactions));
    assertEquals(List.of("RJCT NARR"), run(issuers + KNOWS_MORE, transactions));
    assertEquals(0, dollars());
  }

  @Test
  void aCorrectedCopyOfAnUnsentOrderKeepsItsStatusWithoutTheOutbox() throws Exception {
    String first = inDollars();
    leaveUnsent(first);
    var corrected = List.of(first.replace("25.00", "26.00"));
    assertEquals(List.of("ACSC NARR"), run("17.05", corrected));
    assertEquals(List.of("ACSC NARR"), run("17.05\noutbox = new", corrected));
    assertEquals(List.of("PDNG NARR"), run("17.05", List.of(first)));
    assertEquals(26_00, dollars());
  }

  @Test
  void aKilledRunDoesNotHoldUpItsOwnTransaction() throws Exception {
    String transaction = withIds("INV-1", "");
    leaveUnsent(transaction);
    assertEquals(List.of("ACSC NARR"), run("17.05", List.of(transaction)));
  }

  @Test
  void anInvalidCopyOfAnUnsentOrderEndsAndSoDoesTheSoundOne() throws Exception {
    String sound = inDollars();
    leaveUnsent(sound);
    assertEquals(List.of("RJCT NARR"), run("17.05", List.of(sound.replace("SLEV", ""))));
    assertEquals(List.of("RJCT NARR"), run("17.05\noutbox = new", List.of(sound)));
    assertEquals(0, dollars());
  }

  @Test
  void whatCameWithAnothersIdIsNotPaidWhenItLosesThat() throws Exception {
    List<String> ids = List.of("<UETR>" + UETR + "</UETR>", "<TxId>1</TxId>");
    run("17.05", List.of(withIds("A", ids.get(0)).replace(BIC, "NOBANKXX"), withIds("B", ids.get(1)).replace(BIC, "NOBANKXX")));
    for (String settings : List.of("17.05", "17.05\noutbox = new")) {
      var mistaken = List.of(withIds("C", ids.get(0)), withIds("D", ids.get(1)));
      assertEquals(List.of("RJCT AM05", "RJCT AM05"), run("17.05", mistaken));
      assertEquals(List.of("PDNG NARR", "PDNG NARR"), run(settings, List.of(withIds("C", ""), withIds("D", ""))));
    }
    assertEquals(List.of("ACSC NARR"), run("17.05", List.of(inDollars().replace("INV-42", "C"))));
    assertEquals(25_00, dollars());
  }

  @Test
  void aPaidTransactionWithoutAUetrIsNotRejectedForALaterDate() throws Exception {
    var statuses = new ArrayList<String>();
    for (String day : List.of("01", "02", "03")) {
      String date = "<IntrBkSttlmDt>2020-01-" + day + "</IntrBkSttlmDt><ChrgBr>";
      statuses.addAll(run("17.05", List.of(withIds("RENT", "<TxId>1</TxId>").replace("<ChrgBr>", date))));
    }
    assertEquals(List.of("ACSC NARR", "PDNG NARR", "PDNG NARR"), statuses);
  }

  /** The gateway of 0ee91255 kept a rejection only in such a file. */
  @Test
  void aRejectionThatOnlyAFileKnowsGetsANote() throws Exception {
    var transactions = List.of(inDollars());
    var notes = new RejectionFiles(folder.resolve("localnet/outbox"), client.genesis().network());
    notes.add(new Memo("s").of(Instruction.of(parts(transactions).get(0))));
    assertEquals(List.of("RJCT NARR"), run("17.05\nsalt = s", transactions));
    assertEquals(List.of("RJCT NARR"), run("17.05\nsalt = s\noutbox = new", transactions));
  }

  @Test
  void whatWasPaidByHandUnderItsUetrIsNotRejected() throws Exception {
    pay(alice, network.wallet("maria"), cents(25_00));
    String transaction = transaction(UETR).replace("MXN", "USD");
    var both = List.of(transaction, transaction.replace("25.00", "26.00"));
    assertEquals(List.of("PDNG NARR", "PDNG NARR"), run("17.05", both));
  }

  @Test
  void aFaultThatAnotherHeaderWouldMendGivesNoStatus() throws Exception {
    String date = "<IntrBkSttlmDt>2020-01-02</IntrBkSttlmDt>";
    for (String broken :
        List.of(
            sample().replace("<SttlmInf>", date.replace("02<", "02T00:00:00<") + "<SttlmInf>"),
            sample().replace("<NbOfTxs>", "<XpryDtTm>2099-01-01T18:00:00</XpryDtTm><NbOfTxs>"),
            sample().replace("<SttlmInf>", date.replace("02<", "03<") + "<SttlmInf>").replace("<ChrgBr>", date + "<ChrgBr>"),
            sample().replace("<ChrgBr>", "<SttlmTmReq><FrTm>09:00:00Z</FrTm></SttlmTmReq><ChrgBr>"))) {
      assertEquals(Gateway.EXIT_USAGE, start("17.05", broken).waitFor(), broken);
      assertEquals(0, Files.size(folder.resolve("out.xml")));
    }
  }

  @Test
  void anOutageDoesNotRejectACurrencyThatTheGatewayHasYetToHearOf() throws Exception {
    Path own = Files.createDirectory(folder.resolve("bank")).resolve("genesis.json");
    String settings = "17.05\ngenesis = " + Files.copy(folder.resolve("localnet/genesis.json"), own);
    network.run("wallet", "new", "eur.key");
    String recovery = "--recovery-key=" + bob.address();
    network.run("governance", "currency", "EUR", "--reserve=1.00", "--issuer=eur.key", recovery, "--out=eur");
    network.amend("--add-currency", "eur");
    pay(Wallet.load(folder.resolve("eur.key")), alice, client.currency("EUR").amount("100"));
    var euros = List.of(inDollars().replace("USD", "EUR"));
    signalAll("STOP");
    var first = new FutureTask<>(() -> run(settings, euros));
    new Thread(first).start();
    Thread.sleep(15_000);
    signalAll("CONT");
    assertTrue(first.get().get(0).matches("(ACSC|PDNG) NARR"));
    assertEquals(List.of("ACSC NARR"), run(settings, euros));
  }

  private void signalAll(String name) throws Exception {
    for (int validator = 0; validator < 4; validator++) {
      network.signal(name, validator);
    }
  }

  private void change(Wallet wallet, String currency, Setting setting) throws Exception {
    assertTrue(client.submit(client.change(wallet, currency, setting).signedBy(wallet.signer())).isApplied());
  }

  @Test
  void aPaymentToABankThatRequiresConsentEnds() throws Exception {
    change(bob, "USD", new Setting.Consent(true));
    String toBob = "17.05\nbank.BANKMXMMXXX = localnet/wallets/bob.key";
    assertEquals(List.of("RJCT ED05"), run(toBob, List.of(inDollars())));
  }

  @Test
  void aGatewayPaysWithAnyKeyOfAPolicy() throws Exception {
    Wallet provider = network.wallet("provider");
    change(alice, "USD", new Setting.Policy(List.of(bob.address(), alice.address()), 1, List.of()));
    change(provider, "MXN", new Setting.Policy(List.of(bob.address(), provider.address()), 1, List.of()));
    var transactions = List.of(inDollars(), another(), inDollars().replace("BANKMXMM", "NEWBMXMM"));
    assertEquals(List.of("ACSC NARR", "ACSC NARR", "RJCT NARR"), run("17.05", transactions));
  }
}
