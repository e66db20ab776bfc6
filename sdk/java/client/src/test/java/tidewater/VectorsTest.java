package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The same vectors that pin the Rust and the Python code. */
class VectorsTest {
  private final JsonNode vectors =
      Json.MAPPER.readTree(Localnet.ROOT.resolve("docs/vectors.json").toFile());
  private final Genesis genesis = new Genesis(vectors.get("genesis"));

  VectorsTest() throws IOException {}

  private static String text(JsonNode vector, String field) {
    return vector.get(field).asText();
  }

  private static Bytes bytes(JsonNode vector, String field) {
    return Json.bytes(vector.get(field));
  }

  private static Leg leg(JsonNode vector, String from, String to) {
    var amount = new Amount(text(vector, "currency"), Json.amount(vector.get("amount")));
    return new Leg(Json.address(vector.get(from)), Json.address(vector.get(to)), amount);
  }

  private static Action action(JsonNode it) {
    if (it.has("legs")) {
      var legs = new ArrayList<Leg>();
      it.get("legs").forEach(leg -> legs.add(leg(leg, "from", "to")));
      return new Action.Pay(legs);
    }
    Address wallet = Json.address(it.get("wallet"));
    long sequence = it.get("sequence").asLong();
    return it.has("frozen")
        ? new Action.Freeze(wallet, text(it, "currency"), sequence, it.get("frozen").asBoolean())
        : new Action.Change(wallet, text(it, "currency"), sequence, setting(it.get("setting")));
  }

  private static Setting setting(JsonNode it) {
    if (it.has("consent")) {
      return new Setting.Consent(it.get("consent").asBoolean());
    }
    return it.has("signing_key")
        ? new Setting.SigningKey(Json.address(it.get("signing_key")))
        : new Setting.RecoveryKey(Json.address(it.get("recovery_key")));
  }

  private Order order(JsonNode vector, List<Order.Party> signers, Action action) {
    var reference = new Reference(bytes(vector, "reference"));
    var deadline = Json.time(vector.get("deadline"));
    return new Order(
        genesis.network(), reference, deadline, bytes(vector, "memo"), signers, action);
  }

  private Receipt verify(JsonNode receipt) {
    var id = new TransferId(Json.bytes(receipt.at("/inclusion/entry/id")));
    return Receipt.verify(receipt.toString(), id, genesis);
  }

  @Test
  void genesisHasItsHashAndEachKeyNeedsItsProof() {
    assertEquals(bytes(vectors, "genesis_hash"), genesis.hash());
    JsonNode members = vectors.at("/genesis/validators");
    ((ObjectNode) members.get(0)).set("proof_of_possession", members.at("/1/proof_of_possession"));
    assertThrows(InvalidProofException.class, () -> new Genesis(vectors.get("genesis")));
  }

  @Test
  void plainTransfers() {
    for (JsonNode vector : vectors.get("transfers")) {
      Wallet wallet = Wallet.fromSeed(bytes(vector, "seed"));
      var pay = new Action.Pay(List.of(leg(vector, "sender", "payee")));
      Order order = order(vector, List.of(wallet.party()), pay);
      Transfer transfer = order.signedBy(wallet.signer());
      assertEquals(bytes(vector, "bytes"), transfer.bytes());
      assertEquals(bytes(vector, "id"), transfer.id().bytes());
      assertEquals(order, Transfer.of(transfer.bytes()).order());
      assertThrows(IllegalArgumentException.class, () -> Transfer.parse(transfer + "00"));
    }
  }

  @Test
  void orders() {
    for (JsonNode vector : vectors.get("orders")) {
      var signers = new ArrayList<Order.Party>();
      for (JsonNode it : vector.get("signers")) {
        signers.add(new Order.Party(Json.address(it.get("wallet")), Json.address(it.get("key"))));
      }
      Order order = order(vector, signers, action(vector.get("action")));
      Transfer transfer = order.signedBy();
      assertEquals(bytes(vector, "unsigned"), transfer.bytes());
      assertEquals(signers, transfer.missing());
      for (JsonNode seed : vector.get("seeds")) {
        transfer = transfer.signedBy(Wallet.fromSeed(Json.bytes(seed)).signer());
      }
      assertEquals(bytes(vector, "bytes"), transfer.bytes());
      assertEquals(bytes(vector, "id"), transfer.id().bytes());
      assertEquals(List.of(), transfer.missing());
      assertEquals(order, Transfer.of(transfer.bytes()).order());
    }
  }

  @Test
  void ordersOfHoldsAndPolicies() {
    assertFalse(vectors.at("/holds/orders").isEmpty());
    for (JsonNode vector : vectors.at("/holds/orders")) {
      Order order = Transfer.of(bytes(vector, "unsigned")).order();
      var legs = new ArrayList<Leg>();
      vector.get("legs").forEach(leg -> legs.add(leg(leg, "from", "to")));
      assertEquals(legs, order.action().legs());
      Transfer transfer = order.signedBy();
      for (JsonNode seed : vector.get("seeds")) {
        transfer = transfer.signedBy(Wallet.fromSeed(Json.bytes(seed)).signer());
      }
      assertEquals(bytes(vector, "bytes"), transfer.bytes());
    }
    for (JsonNode vector : vectors.at("/holds/outcomes")) {
      Outcome outcome = Outcome.rejection(vector.at("/outcome/rejected").asText());
      assertEquals(vector.get("code").asInt(), outcome.ordinal());
    }
  }

  @Test
  void statementsOfPoliciesHoldsAndSupplies() {
    JsonNode holds = vectors.get("holds");
    Committee committee = new Genesis(holds.get("genesis")).committee();
    BiConsumer<JsonNode, Function<JsonNode, Bytes>> check =
        (vector, encode) ->
            assertEquals(
                bytes(vector, "message"),
                committee.message(encode.apply(vector.at("/certified/statement"))));
    for (JsonNode vector : holds.get("settings")) {
      check.accept(vector, it -> Settings.read(Json.address(it.get("wallet")), "USD", it).statement());
    }
    check.accept(
        holds.get("supply"),
        it -> Balance.read(Json.address(it.get("wallet")), "USD", it).supplyStatement());
    check.accept(
        holds.get("status"), it -> HoldStatus.read(new TransferId(bytes(it, "id")), it).statement());
  }

  @Test
  void governanceEntriesInTheLogHaveIds() {
    for (JsonNode vector : vectors.get("governance")) {
      assertEquals(bytes(vector, "id"), Transfer.of(bytes(vector, "bytes")).id().bytes());
    }
  }

  @Test
  void receiptsAndOutcomes() {
    for (JsonNode vector : vectors.get("receipts")) {
      assertEquals(bytes(vector, "leaf"), verify(vector.get("receipt")).leaf());
      Bytes statement = Receipt.statement(vector.at("/receipt/results/statement"));
      assertEquals(bytes(vector, "message"), genesis.committee().message(statement));
    }
    for (JsonNode vector : vectors.get("outcomes")) {
      JsonNode said = vector.get("outcome");
      var outcome = said.isTextual() ? Outcome.APPLIED : Outcome.rejection(text(said, "rejected"));
      assertEquals(vector.get("code").asInt(), outcome.ordinal() + 32 * said.path("leg").asInt());
    }
  }

  @Test
  void forgedReceipts() {
    for (JsonNode vector : vectors.get("forged_receipts")) {
      var id = new TransferId(bytes(vector, "id"));
      assertThrows(
          InvalidProofException.class,
          () -> Receipt.verify(vector.get("receipt").toString(), id, genesis),
          text(vector, "flaw"));
    }
  }

  @Test
  void aRememberedBlockLendsItsOwnSignatureToAReceiptThatCameWithAForgedOne() {
    JsonNode receipt = vectors.at("/receipts/0/receipt");
    String genuine = verify(receipt).toJson();
    ((ObjectNode) receipt.get("results")).put("signature", "00".repeat(96));
    assertEquals(genuine, verify(receipt).toJson());
  }

  @Test
  void signedStatements() {
    JsonNode balance = vectors.at("/balance/certified/statement");
    JsonNode settings = vectors.at("/settings/certified/statement");
    var id = new TransferId(Json.bytes(vectors.at("/expired/certified/statement/id")));
    Map.of(
            "expired", Reads.expiredStatement(id),
            "balance", Balance.read(Json.address(balance.get("wallet")), "USD", balance).statement(),
            "settings",
                Settings.read(Json.address(settings.get("wallet")), "USD", settings).statement())
        .forEach(
            (name, statement) -> {
              JsonNode vector = vectors.get(name);
              assertEquals(bytes(vector, "message"), genesis.committee().message(statement));
              genesis.committee().checkCertificate(statement, vector.get("certified"), 2);
            });
  }

  @Test
  void aPeriodIsSeveralStretchesOfTheLogOnceDatesHaveGoneBack() {
    JsonNode vector = vectors.get("dates");
    JsonNode signed = vector.at("/balance/certified/statement");
    Balance balance = Balance.read(Json.address(signed.get("wallet")), "USD", signed);
    assertEquals(
        bytes(vector.get("balance"), "message"), genesis.committee().message(balance.statement()));
    var records = new ArrayList<LogRecord>();
    for (JsonNode line : vector.get("records")) {
      Transfer transfer = Transfer.of(bytes(line.get("transfer"), "bytes"));
      String saved = verify(line.get("receipt")).toJson();
      records.add(new LogRecord(transfer, Receipt.verify(saved, transfer.id(), genesis)));
    }
    assertEquals(Json.time(signed.get("date")), records.get(2).receipt().date());
    var usd = new Currency("USD", 2, null, BigInteger.ONE);
    for (JsonNode period : vector.get("periods")) {
      var since = Json.time(period.get("since"));
      var statement = Statement.of(usd, balance, records, since, Json.time(period.get("until")));
      var positions = statement.lines().stream().map(it -> it.record().receipt().position());
      assertEquals(period.get("positions").toString(), ("" + positions.toList()).replace(" ", ""));
      assertEquals(text(period, "opening"), statement.opening().toPlainString());
      assertEquals(text(period, "closing"), statement.closing().toPlainString());
    }
    var since = balance.date().plusSeconds(1);
    Statement setBack = Statement.of(usd, balance, records, Instant.EPOCH, since);
    assertEquals(List.of(false, true), setBack.lines().stream().map(setBack::isBookedLate).toList());
    assertEquals(2, setBack.toJson().split("\"booked_late\":true").length);
    var lastCells = setBack.toCsv().lines().map(it -> it.substring(it.lastIndexOf(',') + 1));
    assertEquals(List.of("booked_late", "false", "false", "true", "false"), lastCells.toList());
    assertFalse(Statement.of(usd, balance, records, Instant.EPOCH, balance.date()).toCsv().contains("booked_late"));
    var next = new History.Period<>(balance.time().plusSeconds(1), balance, records.subList(1, 3));
    Statement statement = Statement.of(usd, next, since, next.end());
    assertEquals(List.of(records.get(2)), statement.backDated().stream().map(it -> it.record()).toList());
    assertTrue(statement.toJson().contains("back_dated") && statement.toCsv().contains("back-dated"));
    Statement moment = Statement.of(usd, new History.Period<>(since, balance, next.kept()), since, since);
    assertEquals(List.of(true), moment.backDated().stream().map(moment::isBookedLate).toList());
  }

  @Test
  void addresses() {
    for (JsonNode vector : vectors.get("addresses")) {
      var address = new Address(bytes(vector, "key"));
      assertEquals(text(vector, "address"), address.toString());
      assertEquals(address, Address.parse(text(vector, "address").toUpperCase(Locale.ROOT)));
    }
    for (JsonNode vector : vectors.get("bad_addresses")) {
      assertThrows(IllegalArgumentException.class, () -> Address.parse(text(vector, "address")));
    }
  }

  @Test
  void amounts() {
    for (JsonNode vector : vectors.get("amounts")) {
      var currency = new Currency("USD", vector.get("exponent").asInt(), null, BigInteger.ONE);
      if (vector.has("minor_units")) {
        BigInteger units = currency.amount(text(vector, "text")).minorUnits();
        assertEquals(text(vector, "minor_units"), units.toString());
        assertEquals(text(vector, "shown"), currency.decimal(units).toPlainString());
      } else {
        assertThrows(IllegalArgumentException.class, () -> currency.amount(text(vector, "text")));
      }
    }
  }

  @Test
  void references() {
    for (JsonNode vector : vectors.get("references")) {
      assertEquals(bytes(vector, "reference"), Reference.of(text(vector, "text")).bytes());
      assertEquals(text(vector, "shown"), new Reference(bytes(vector, "reference")).toString());
    }
  }

  /** Java would encode it as "?", so two texts would have the same bytes. */
  @Test
  void halfASurrogatePairIsNoText() {
    String whole = "INV-\ud83d\ude00";
    String half = whole.substring(0, 5);
    assertEquals(whole, Json.text(new TextNode(whole)));
    assertThrows(InvalidProofException.class, () -> Json.text(new TextNode(half)));
    assertEquals(Bytes.fromText(whole), Reference.of(whole).bytes().first(8));
    assertThrows(IllegalArgumentException.class, () -> Reference.of(half));
  }
}
