package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.prowidesoftware.swift.model.mx.MxCamt05300108;
import java.nio.file.Files;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewater.Amount;
import tidewater.Bytes;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Reference;

/** Bob's bank gives back what Alice's has paid. */
class ReturnsTest extends GatewayFixture {
  private static final String BOBS =
      """
      0.05
      bic = BANKMXMMXXX
      key = localnet/wallets/bob.key
      outbox = bobs
      provider.buys = MXN
      provider.sells = USD
      bank.BANKUS33 = localnet/wallets/alice.key""";
  private static final String TO_BOB = "17.05\nbank.BANKMXMMXXX = localnet/wallets/bob.key";

  /** Each part is an id and an amount. */
  static String returns(String... parts) throws Exception {
    String xml = Files.readString(EXAMPLE.resolve("pacs.004.xml"));
    String one = xml.substring(xml.indexOf("<TxInf>"), xml.indexOf("</PmtRtr>"));
    String all =
        Stream.of(parts)
            .map(it -> one.replace("RETURN-1", it.split(" ")[0]).replace("100.00", it.split(" ")[1]))
            .collect(Collectors.joining());
    return xml.replace(one, all).replace("<NbOfTxs>1", "<NbOfTxs>" + parts.length);
  }

  @Test
  void returnsAreCappedAtTheOriginalAndShowInTheStatement() throws Exception {
    assertEquals(List.of("PDNG NARR"), run(BOBS, returns("a 400")));
    var payments = List.of(transaction(UETR), another().replace("BANKMXMM", "NOBANKXX"));
    assertEquals(List.of("ACSC NARR", "RJCT NARR"), run(TO_BOB, payments));
    // A stranger's payment under the same UETR raises no cap.
    pay(network.wallet("provider"), bob, new Amount("MXN", 1000_00));
    String message = returns("a 400", "a 400.00", "a 20", "b 26.26", "c 20");
    assertEquals(List.of("ACSC NARR", "PDNG NARR", "PDNG NARR", "RJCT AM09", "ACSC NARR"), run(BOBS, message));
    assertEquals(List.of("ACSC NARR"), run(BOBS, returns("a 400.00")));
    assertEquals(
        List.of("RJCT AM09", "ACSC NARR", "ACSC NARR", "RJCT AM09"),
        run(BOBS + "\noutbox = new\nsalt = new", returns("d 6.26", "c 20", "e 6.25", "f 0.20")));
    assertEquals(1000_00, balance(bob, "MXN"));

    // It is about noon there, so the day holds all of this test.
    var zone = ZoneOffset.ofHours(12 - OffsetDateTime.now(ZoneOffset.UTC).getHour());
    String day = LocalDate.now(zone).toString();
    assertEquals(0, launch("1", "day.xml", "--statement", "USD", day, zone.toString()).waitFor());
    var report = MxCamt05300108.parse(Files.readString(folder.resolve("day.xml")));
    assertSameElements(report, "day.xml");
    var statement = report.getBkToCstmrStmt().getStmt().get(0);
    var rows = new ArrayList<String>();
    statement.getBal().forEach(it -> rows.add(it.getTp().getCdOrPrtry().getCd() + " " + it.getAmt().getValue()));
    for (var entry : statement.getNtry()) {
      var details = entry.getNtryDtls().get(0).getTxDtls().get(0);
      String reason = details.getRtrInf() == null ? "" : " " + details.getRtrInf().getRsn().getCd();
      rows.add(entry.getCdtDbtInd() + " " + entry.getAmt().getValue() + " " + details.getRefs().getUETR() + reason);
    }
    var expected = new ArrayList<>(List.of("OPBD 1000000.00", "ITBD 999971.31", "DBIT 25.00 null"));
    expected.add("DBIT 25.00 " + UETR);
    Stream.of("20.00", "1.00", "0.31").forEach(it -> expected.add("CRDT " + it + " " + UETR + " AC04"));
    assertEquals(expected, rows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReturnThatHasGainedOrLostItsIdIsNeitherPaidAgainNorRejected(boolean hadOne) throws Exception {
    pay(alice, bob, cents(100_00));
    String named = returns("a 40").replace("MXN", "USD");
    String bare = named.replace("<RtrId>a</RtrId>", "");
    assertEquals(List.of("ACSC NARR"), run(BOBS, hadOne ? named : bare));
    assertEquals(List.of("PDNG NARR"), run(BOBS, hadOne ? bare : named));
    assertEquals(List.of("ACSC NARR", "ACSC NARR"), run(BOBS, returns("b 20", "c 20").replace("MXN", "USD")));
    assertEquals(List.of("PDNG NARR"), run(BOBS + "\noutbox = new", hadOne ? bare : named));
    assertEquals(BOBS_BALANCE + 20_00, balance(bob, "USD"));
  }

  /** The connector of a2ceeff6 made its numbers from the reference as the payer had spelt it. */
  @Test
  void aConnectorsRefundCountsWhateverNumberItHas() throws Exception {
    Order payment = client.order(alice, bob.address(), cents(100_00)).withReference(Reference.of(UETR));
    Bytes word = Bytes.fromText("refund:" + client.submit(payment.signedBy(alice.signer())).id().bytes() + ":AC04");
    var outbox = new Outbox(client, folder.resolve("connector"));
    for (String spelling : List.of(UETR.toUpperCase(Locale.ROOT), UETR)) {
      var number = new Reference(Reference.of("return 0 of " + alice.address() + " " + spelling + " USD").bytes());
      Outbox.Group group = outbox.group();
      Order refund = client.order(bob, alice.address(), cents(30_00)).withMemo(word);
      var started = group.add(refund, List.of(new Outbox.Key(bob.address(), number)), it -> it.signedBy(bob.signer()));
      group.start();
      assertTrue(started.await().isApplied());
    }
    assertEquals(List.of("RJCT AM09", "ACSC NARR"), run(BOBS, returns("a 40.01", "b 40").replace("MXN", "USD")));
    assertEquals(BOBS_BALANCE, balance(bob, "USD"));
  }

  @Test
  void aRejectedReturnIsNotPaidOnceALossHasMadeRoom() throws Exception {
    pay(alice, bob, cents(100_00));
    assertEquals(List.of("ACSC NARR", "RJCT AM09"), run(BOBS, returns("a 60", "b 70").replace("MXN", "USD")));
    network.acceptLoss();
    client = network.client();
    pay(alice, bob, cents(100_00));
    assertEquals(List.of("PDNG NARR", "ACSC NARR"), run(BOBS, returns("b 70", "a 60").replace("MXN", "USD")));
  }

  @Test
  void copiesWithOutboxesOfTheirOwnKeepToOneCap() throws Exception {
    pay(alice, bob, cents(10_00));
    var copies = new ArrayList<Callable<List<String>>>();
    for (String name : List.of("x", "y")) {
      var parts = IntStream.range(0, 8).mapToObj(it -> (it == 0 ? "shared" : name + it) + " 1");
      Files.writeString(folder.resolve(name), returns(parts.toArray(String[]::new)).replace("MXN", "USD"));
      String output = name + ".xml";
      copies.add(() -> run(BOBS + "\noutbox = of-" + name, output, name));
    }
    var statuses = together(copies).stream().flatMap(List::stream).toList();
    assertEquals(11, Collections.frequency(statuses, "ACSC NARR"), "both report the shared one");
    assertEquals(5, Collections.frequency(statuses, "RJCT AM09"));
    assertEquals(BOBS_BALANCE, balance(bob, "USD"));
  }

  @Test
  void aReturnThatCannotBePaidYetStaysOwed() throws Exception {
    pay(alice, bob, cents(100_00));
    pay(bob, network.wallet("carol"), cents(BOBS_BALANCE + 50_00));
    String message = returns("a 90", "b 10").replace("MXN", "USD");
    String later = "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><SttlmInf>";
    assertEquals(List.of("PDNG NARR", "PDNG NARR"), run(BOBS, message.replace("<SttlmInf>", later)));
    String unread = message.replace("<RtrRsnInf>", "<CompstnAmt Ccy='USD'>1</CompstnAmt><RtrRsnInf>");
    assertEquals(Gateway.EXIT_USAGE, start(BOBS, unread).waitFor());
    assertEquals(50_00, balance(bob, "USD"));
    assertEquals(List.of("PDNG NARR", "ACSC NARR"), run(BOBS, message));
    pay(network.wallet("carol"), bob, cents(100_00));
    assertEquals(List.of("ACSC NARR", "ACSC NARR"), run(BOBS, message));
    assertEquals(50_00, balance(bob, "USD"));
  }
}
