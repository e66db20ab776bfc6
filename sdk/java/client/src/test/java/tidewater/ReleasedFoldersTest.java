package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The folders that each SDK of a real release wrote answer as before, and those answers then outlast them. */
class ReleasedFoldersTest {
  @TempDir Path folder;

  @Test
  void eachAnswerIsGivenAgain() throws Exception {
    try (var network = Localnet.ofSample(folder, "a2ceeff6-outboxes", 6880)) {
      Client client = network.client();
      JsonNode answers = Json.MAPPER.readTree(folder.resolve("answers.json").toFile()).get("answers");
      assertTrue(answers.size() > 20);
      for (JsonNode it : answers) {
        repeat(client, new Outbox(client, folder.resolve(it.get("outbox").asText())), it);
      }
      var lost = new Outbox(client, folder.resolve("lost"));
      for (JsonNode it : answers) {
        repeat(client, lost, it);
      }
    }
  }

  /** Repeats a stored {@code send}. An answer without an outcome was a conflict. */
  private void repeat(Client client, Outbox outbox, JsonNode stored) throws Exception {
    List<String> words = List.of(stored.get("command").asText().split(" "));
    UnaryOperator<String> given = name -> words.get(words.indexOf(name) + 1);
    Wallet payer = Wallet.load(folder.resolve(given.apply("--from")));
    Address payee = Wallet.load(folder.resolve(given.apply("--to"))).address();
    Order order = client.order(payer, payee, client.currency("USD").amount(given.apply("--amount")));
    List<Object> said;
    try {
      Receipt receipt = outbox.submit(order.withReference(Reference.of(given.apply("--reference"))), it -> fail("it signs " + stored));
      said = List.of(receipt.id().toString(), Json.MAPPER.readTree(receipt.toJson()).at("/inclusion/entry/outcome"));
    } catch (NoReceiptException.ReferenceInUse conflict) {
      said = List.of(conflict.id().toString(), Json.MAPPER.nullNode());
    }
    assertEquals(List.of(stored.get("id").asText(), stored.get("outcome")), said, stored.toString());
  }
}
