package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewater.Bytes;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Reference;

/** Whatever may be a copy of a paid transaction is neither rejected nor paid. */
class DoubtsTest extends GatewayFixture {
  /** No clock is needed to see whether a later date ends a doubt, since this one would then get TM01. */
  private static final String LATER = "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><AddtlDtTm><XpryDtTm>2020-01-01T00:00:00Z</XpryDtTm></AddtlDtTm>";
  private static final String NEW = "new";

  /** What each field may become. An id that is "new" gets a value that no other transaction has. */
  private static final Map<String, List<String>> CHANGES =
      Map.ofEntries(
          Map.entry("UETR", List.of("", NEW, " ", "8a562c67")),
          Map.entry("TxId", List.of("", NEW, "x".repeat(36))),
          Map.entry("EndToEndId", List.of("NOTPROVIDED", NEW, "")),
          Map.entry("amount", List.of("26.00", "2000000.00", "25,00", "25.001", "0", "")),
          Map.entry("currency", List.of("MXN", "usd", "USS")),
          Map.entry("times", List.of("", date(0, ""), date(-1, "-12:00"), LATER, "<IntrBkSttlmDt>2020-02-30</IntrBkSttlmDt>")),
          Map.entry("price", List.of("<XchgRate>2</XchgRate>", "<InstdAmt Ccy='USD'>9</InstdAmt>")),
          Map.entry("ChrgBr", List.of("SHAR", "")),
          Map.entry("debtor", List.of("A. Miller", "")),
          Map.entry("debtor's account", List.of("2")),
          Map.entry("debtor's bank", List.of("OTHRGB22XXX")),
          Map.entry("creditor's bank", List.of("NOBANKXX", "BOBSMXMM", "?")),
          Map.entry("creditor", List.of("Michal", "")),
          Map.entry("creditor's account", List.of("4", "")),
          Map.entry("wanted", List.of("MXN", "EUR")),
          Map.entry("rest", List.of("<RmtInf><Ustrd>May</Ustrd></RmtInf>", "<SplmtryData/>")));

  private static String date(int days, String offset) {
    return element("IntrBkSttlmDt", LocalDate.now(ZoneOffset.UTC).plusDays(days) + offset);
  }

  private static String element(String name, String text) {
    return text.isEmpty() ? "" : "<" + name + ">" + text + "</" + name + ">";
  }

  private static String fresh(String field) {
    return UUID.randomUUID().toString().substring(field.equals("UETR") ? 0 : 4);
  }

  private record Form(Map<String, String> fields) {
    static Form withIds(String... ids) {
      var fields = new HashMap<>(Map.of("EndToEndId", "NOTPROVIDED", "amount", "25.00", "currency", "USD", "times", date(-1, ""), "ChrgBr", "SLEV"));
      fields.putAll(Map.of("debtor", "Alice", "debtor's account", "1", "debtor's bank", "BANKUS33XXX"));
      fields.putAll(Map.of("creditor", "Michał", "creditor's account", "3", "creditor's bank", BIC));
      Stream.of(ids).forEach(it -> fields.put(it, fresh(it)));
      return new Form(fields);
    }

    Form with(String field, String value) {
      var changed = new HashMap<>(fields);
      changed.put(field, value.equals(NEW) ? fresh(field) : value);
      return new Form(changed);
    }

    String get(String field) {
      return fields.getOrDefault(field, "");
    }

    boolean has(String id) {
      return !List.of("", "NOTPROVIDED").contains(get(id));
    }

    String key() {
      return Stream.of("UETR", "TxId", "EndToEndId").filter(this::has).map(this::get).findFirst().orElse("");
    }

    boolean isDamaged() {
      boolean hasItsSum = get("amount").matches("[1-9][0-9]*\\.00") && get("currency").matches("USD|MXN");
      boolean hasItsTxId = get("TxId").length() <= 35 || has("UETR");
      return !hasItsSum || key().isEmpty() || get("EndToEndId").isEmpty() || !hasItsTxId || has("UETR") && get("UETR").length() < 36;
    }

    /** By docs/spec/iso20022.md. Any other has ids of its own, or shares only one that is no key and has another amount. */
    boolean mayBeACopyOf(Form paid) {
      boolean sharesAnId =
          has("TxId") && paid.has("TxId") ? get("TxId").equals(paid.get("TxId")) : has("EndToEndId") && get("EndToEndId").equals(paid.get("EndToEndId"));
      boolean hasItsSum = get("amount").equals(paid.get("amount")) && get("currency").equals(paid.get("currency"));
      return isDamaged() || key().equals(paid.key()) || sharesAnId && hasItsSum && !(has("UETR") && paid.has("UETR"));
    }

    String xml() {
      return element(
          "CdtTrfTxInf",
          element("PmtId", element("EndToEndId", get("EndToEndId")) + element("TxId", get("TxId")) + element("UETR", get("UETR")))
              + (has("amount") ? "<IntrBkSttlmAmt Ccy='" + get("currency") + "'>" + get("amount") + "</IntrBkSttlmAmt>" : "")
              + get("times") + get("price") + element("ChrgBr", get("ChrgBr"))
              + party("Dbtr", "debtor", "") + agent("DbtrAgt", "debtor's bank")
              + agent("CdtrAgt", "creditor's bank") + party("Cdtr", "creditor", get("wanted")) + get("rest"));
    }

    private String party(String role, String field, String currency) {
      String account = element("Id", element("Othr", element("Id", get(field + "'s account"))));
      return element(role, element("Nm", get(field))) + element(role + "Acct", account + element("Ccy", currency));
    }

    private String agent(String role, String field) {
      return element(role, element("FinInstnId", element("BICFI", get(field))));
    }
  }

  private static Stream<Form> changesOf(Form form, String afterField) {
    var fields = CHANGES.keySet().stream().sorted().filter(it -> it.compareTo(afterField) > 0);
    return fields.flatMap(field -> CHANGES.get(field).stream().map(it -> form.with(field, it)).flatMap(
        it -> afterField.isEmpty() ? Stream.concat(Stream.of(it), changesOf(it, field)) : Stream.of(it)));
  }

  private List<String> give(String settings, Form... forms) throws Exception {
    return run("17.05\nsalt = s" + settings, Stream.of(forms).map(Form::xml).toList());
  }

  private void assertAllPending(Form... forms) throws Exception {
    assertEquals(Collections.nCopies(forms.length, "PDNG NARR"), give("", forms));
  }

  /** As the gateway of protocol version 5 paid it, whose memo hides the ids, or that of version 6. */
  private void payWithoutClaims(Form form, int version) throws Exception {
    Part transaction = parts(List.of(form.xml())).get(0);
    Instruction it = Instruction.of(transaction);
    Bytes memo = version == 5 ? new Memo("s").of(it) : new Memo("s").of(Copy.of(transaction, Optional.of(it)));
    Order order = client.order(alice, network.wallet("maria").address(), cents(25_00));
    assertTrue(client.submit(order.withReference(Reference.of(it.uetr())).withMemo(memo).signedBy(alice.signer())).isApplied());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noChangeOfOneFieldOrOfTwoGetsAPaidTransactionRejectedOrPaidAgain(boolean hasABook) throws Exception {
    useAWalletWithoutABook();
    var kinds = Stream.of("UETR TxId EndToEndId", "UETR EndToEndId", "TxId EndToEndId", "EndToEndId", "UETR");
    Form[] paid = kinds.map(it -> Form.withIds(it.split(" "))).toArray(Form[]::new);
    for (Form it : hasABook ? new Form[0] : paid) {
      payWithoutClaims(it, 6);
    }
    var allPaid = Collections.nCopies(paid.length, "ACSC NARR");
    assertEquals(allPaid, give("", paid));
    long before = balance(alice, "USD");
    var copies = new LinkedHashSet<Form>();
    Stream.of(paid).forEach(first -> changesOf(first, "").filter(it -> it.mayBeACopyOf(first)).forEach(copies::add));
    assertTrue(copies.size() > 4000, copies.size() + " copies");
    String bobs = "\nbank.BOBSMXMM = localnet/wallets/bob.key";
    for (String settings : List.of(bobs, bobs + "\noutbox = new\nbank.BANKMXMMXXX = localnet/wallets/provider.key")) {
      var statuses = give(settings, copies.toArray(Form[]::new)).iterator();
      copies.forEach(it -> assertFalse(statuses.next().startsWith("RJCT"), it::xml));
      assertEquals(before, balance(alice, "USD"));
      assertEquals(allPaid, give(settings, paid));
    }
  }

  @Test
  void onePaymentSettlesOneTransactionOfAMessage() throws Exception {
    Form rent = Form.withIds("EndToEndId");
    Form wages = Form.withIds("UETR");
    for (int run = 0; run < 2; run++) {
      assertEquals(List.of("ACSC NARR", "PDNG NARR", "PDNG NARR", "ACSC NARR"), give("", rent, rent, wages.with("ChrgBr", ""), wages));
    }
    assertEquals(50_00, dollars());
  }

  /** Without its UETR, the copy has the key of a rejection that shows no amount. */
  @Test
  void aCopyIsNotTakenForAnInvalidTransactionThatHadItsEndToEndId() throws Exception {
    Form invalid = Form.withIds("EndToEndId").with("amount", "26.00").with("ChrgBr", "");
    Form copy = invalid.with("amount", "25.00").with("ChrgBr", "SLEV");
    assertEquals(List.of("RJCT NARR", "ACSC NARR"), give("", invalid, copy.with("UETR", NEW)));
    assertAllPending(copy, copy.with("amount", "25,00"));
    assertEquals(List.of("RJCT NARR"), give("\noutbox = new", invalid));
  }

  @Test
  void eachWayOutOfADoubtWorks() throws Exception {
    Form paid = Form.withIds("EndToEndId");
    Form other = paid.with("creditor's account", "4");
    Form damaged = Form.withIds("UETR", "EndToEndId").with("amount", "25,00");
    Form unwanted = Form.withIds("UETR", "EndToEndId").with("currency", "EUR");
    assertEquals(List.of("ACSC NARR"), give("", paid));
    assertAllPending(other, other.with("UETR", NEW), damaged, unwanted);
    new Outbox(client, folder.resolve("desk")).cancel(alice, Reference.of(unwanted.get("UETR")));
    var mended = give("", other.with("UETR", NEW).with("EndToEndId", NEW), damaged.with("amount", "25.00"), unwanted);
    assertEquals(List.of("ACSC NARR", "ACSC NARR", "RJCT AM05"), mended);
  }

  @Test
  void aLaterDateFreesNoCopyOfAPaymentWhoseMemoHidesItsIds() throws Exception {
    useAWalletWithoutABook();
    var copies = new ArrayList<Form>();
    for (String first : List.of("UETR", "TxId", "EndToEndId")) {
      Form paid = Form.withIds(first, "EndToEndId").with("creditor's account", first);
      payWithoutClaims(paid, 5);
      copies.add(paid.with("TxId", "").with("UETR", first.equals("UETR") ? "" : NEW).with("times", LATER));
    }
    assertAllPending(copies.toArray(Form[]::new));
    assertEquals(List.of("RJCT TM01"), give("", copies.get(1).with("EndToEndId", NEW).with("TxId", NEW)), "only a new TxId and a later date");
  }

  /** Its memo has one hash of the EndToEndId and the date, so the two cannot be compared. */
  @Test
  void aLaterDateFreesNoCopyOfSuchAPaymentThatWasDatedLongBefore() throws Exception {
    useAWalletWithoutABook();
    Form paid = Form.withIds("TxId", "EndToEndId").with("times", date(-60, ""));
    payWithoutClaims(paid, 5);
    assertAllPending(paid.with("TxId", "").with("times", LATER));
  }

  @Test
  void aDayIsLaterOnlyIfItHadBegunInNoTimeZone() throws Exception {
    Instant halfPastMidnightInFrankfurt = Instant.parse("2027-01-10T23:30:00Z");
    for (String day : List.of("2027-01-11+01:00", "2027-01-11", "2027-01-11-12:00", "2027-01-12+14:00")) {
      Part copy = parts(List.of(Form.withIds("UETR").with("times", element("IntrBkSttlmDt", day)).xml())).get(0);
      assertEquals(day.startsWith("2027-01-12"), Conditions.isDatedAfter(copy, halfPastMidnightInFrankfurt), day);
    }
  }

  @Test
  void aRateBindsInOneDirection() throws Exception {
    Form pesos = Form.withIds("UETR").with("wanted", "MXN").with("price", "<XchgRate>20</XchgRate>");
    assertEquals(List.of("PDNG NARR"), give("\nprovider.rate = 0.05", pesos));
    Form exact = pesos.with("UETR", NEW).with("price", "<InstdAmt Ccy='MXN'>500</InstdAmt><XchgRate>0.05</XchgRate>");
    assertEquals(List.of("ACSC NARR", "ACSC NARR"), give("\nprovider.rate = 20", pesos, exact));
    assertEquals("1000.00", pesos().closing().toPlainString());
  }

  /** The other gateway's second rejection has the alias anew, and stands for its payment. `localnet` would restore the example's outbox. */
  @Test
  void aFoldersUndoneRejectionDoesNotHideTheNewHolderOfAnAlias() throws Exception {
    Form rent = Form.withIds("UETR", "EndToEndId");
    Form astray = rent.with("creditor's bank", "NOBANKXX");
    assertEquals(List.of("RJCT NARR"), give("\noutbox = first", astray));
    network.acceptLoss();
    client = network.client();
    assertEquals(List.of("RJCT NARR"), give("\noutbox = other", astray.with("UETR", NEW)));
    assertEquals(List.of("ACSC NARR"), give("\noutbox = other", rent.with("UETR", NEW)));
    assertEquals(List.of("PDNG NARR"), give("\noutbox = first", rent.with("UETR", "").with("times", LATER)));
  }
}
