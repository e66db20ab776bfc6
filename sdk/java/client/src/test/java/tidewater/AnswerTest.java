package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import tidewater.Order.Party;

/** Runs the table of answers in sdk/once.json, which sdk/once.md explains. */
class AnswerTest {
  private static final Reference KEY = Reference.of("K");
  private static final Instant NOW = Instant.ofEpochSecond(2_000_000_000);

  /** By whether they say "applied", which is all that an answer reads of a receipt. */
  private final Map<Boolean, Receipt> receipts = new HashMap<>();

  @TestFactory
  Stream<DynamicTest> table() throws IOException {
    JsonNode vectors = Json.MAPPER.readTree(Localnet.ROOT.resolve("docs/vectors.json").toFile());
    var genesis = new Genesis(vectors.get("genesis"));
    for (JsonNode it : vectors.get("receipts")) {
      var id = new TransferId(Json.bytes(it.at("/receipt/inclusion/entry/id")));
      Receipt receipt = Receipt.verify(it.get("receipt").toString(), id, genesis);
      receipts.put(receipt.isApplied(), receipt);
    }
    JsonNode cases = Json.MAPPER.readTree(Localnet.ROOT.resolve("sdk/once.json").toFile()).get("answers");
    var table = Scenario.items(cases).map(it -> DynamicTest.dynamicTest(it.get("name").asText(), () -> check(it)));
    return Stream.concat(table, Stream.of(DynamicTest.dynamicTest("a hold's repeat after a jump", this::repeatAfterAJump)));
  }

  private void repeatAfterAJump() {
    var hold = Json.MAPPER.createObjectNode().put("do", "hold");
    var first = List.of(candidate(hold, 0));
    Order repeat = order(hold.put("life_s", 3 * 3600)).withDeadline(NOW.plusSeconds(240 * 3600));
    Instant later = receipts.get(true).date().plusSeconds(2 * 3600);
    var question = new Answer.Question(KEY, List.of(wallet("alice")), Optional.empty(), Optional.of(repeat), later);
    assertEquals("APPLIED", Answer.to(question, first).orElseThrow().kind().name());
  }

  private void check(JsonNode given) {
    var candidates = new ArrayList<Answer.Candidate>();
    given.get("entries").forEach(it -> candidates.add(candidate(it, candidates.size())));
    List<String> names = given.has("wallets") ? Scenario.texts(given.get("wallets")) : List.of("alice");
    List<Address> wallets = names.stream().map(AnswerTest::wallet).toList();
    Optional<Address> group = Optional.ofNullable(given.path("group").textValue()).map(AnswerTest::wallet);
    for (JsonNode ask : Scenario.items(given.get("asks")).filter(it -> !it.has("derived")).toList()) {
      Optional<Order> order = Optional.of(ask.get("ask")).filter(JsonNode::isObject).map(AnswerTest::order);
      Optional<Answer> answer = Answer.to(new Answer.Question(KEY, wallets, group, order, NOW), candidates);
      List<Book.Use> uses = candidates.stream().map(Answer.Candidate::use).toList();
      assertEquals(
          List.of(ask.get("expect").asText(), ask.path("by").asInt(-1), ask.get("kept").asBoolean()),
          answer.map(it -> List.of(it.kind().name().toLowerCase(Locale.ROOT), uses.indexOf(it.use()), it.isKept)).orElse(List.of("free", -1, false)),
          ask.toString());
      var plain = Scenario.items(ask.path("plain")).map(it -> uses.get(it.asInt()).id()).toList();
      assertEquals(plain, answer.map(Answer::plainTransfers).orElse(List.of()), ask.toString());
    }
  }

  private Answer.Candidate candidate(JsonNode given, int number) {
    Address book = wallet(given.path("book").asText("alice"));
    Order order = order(given).withDeadline(NOW.plusMillis(number));
    if (given.path("claim").asBoolean(true)) {
      order = order.withKeys(book, book).withClaims(List.of(new Claim(book, new Bytes(new byte[Claim.HEAD_SIZE]), KEY)));
    }
    boolean isApplied = given.path("outcome").asText("applied").equals("applied") && !given.path("do").asText().equals("veto");
    var record = new LogRecord(order.signedBy(), receipts.get(isApplied));
    var use = new Book.Use(record.transfer().id(), Optional.of(record).filter(it -> !given.path("undone").asBoolean()));
    return new Answer.Candidate(book, use, given.path("where").asText().equals("carried"));
  }

  private static Order order(JsonNode given) {
    String kind = given.path("do").asText("pay");
    List<Leg> legs = (given.has("legs") ? Scenario.items(given.get("legs")) : Stream.of(given)).map(it -> leg(it, kind)).toList();
    Address resolver = wallet(given.path("resolver").asText("alice"));
    var terms = new HoldTerms(legs, resolver, NOW.plusSeconds(given.path("life_s").asLong(3600)));
    var hold = new TransferId(new Bytes(new byte[32]));
    Action action =
        switch (kind) {
          case "pay" -> new Action.Pay(legs);
          case "hold", "veto" -> new Action.Hold(terms);
          case "settle" -> new Action.Settle(terms, hold, List.of(BigInteger.valueOf(given.path("amount").asLong(100))), Optional.empty());
          case "release" -> new Action.Release(terms, hold);
          case "note" -> new Action.Note();
          default -> throw new IllegalArgumentException(kind);
        };
    Stream<Address> signers = action instanceof Action.Ending ? Stream.of(resolver) : legs.stream().map(Leg::from);
    Bytes memo = Bytes.fromText(kind.equals("veto") ? "rejected before version 6" : given.path("memo").asText());
    Reference reference = Reference.of(given.path("reference").asText("K"));
    return new Order(new Bytes(new byte[16]), reference, NOW, memo, signers.map(it -> new Party(it, it)).toList(), action);
  }

  private static Leg leg(JsonNode given, String kind) {
    var amount = BigInteger.valueOf(kind.equals("settle") ? 100 : given.path("amount").asLong(100));
    amount = kind.equals("veto") ? BigInteger.TWO.pow(64).subtract(BigInteger.ONE) : amount;
    return new Leg(wallet(given.path("from").asText("alice")), wallet(given.path("to").asText("bob")), new Amount(given.path("currency").asText("USD"), amount));
  }

  private static Address wallet(String name) {
    return Wallet.fromSeed(Bytes.fromText(name).sha256()).address();
  }
}
