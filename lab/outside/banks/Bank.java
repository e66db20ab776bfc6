import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Map;
import java.util.Scanner;
import tidewater.*;

/** Puts questions to the Java SDK, one JSON object a line, and prints what it believes. */
public class Bank {
  private static final ObjectMapper JSON = new ObjectMapper();

  public static void main(String[] arguments) throws Exception {
    var genesis = Genesis.load(Path.of("genesis.json"));
    try (var kept = new Client(genesis);
        var lines = new Scanner(System.in)) {
      while (lines.hasNextLine()) {
        JsonNode question = JSON.readTree(lines.nextLine());
        var liars = new ArrayList<Endpoint>();
        for (JsonNode liar : question.get("liars")) {
          var member = Address.parse(liar.get("member").asText());
          liars.add(new Endpoint(member, URI.create(liar.get("url").asText())));
        }
        // A new client has not yet learned to avoid the liars.
        var options = Options.DEFAULT.withEndpoints(liars);
        try (var fresh = liars.isEmpty() ? null : new Client(new Epochs(genesis), options)) {
          var client = fresh == null ? kept : fresh;
          client.showPass(System.getenv("TIDEWATER_PASS"));
          System.out.println(JSON.writeValueAsString(ending(client, question)));
        }
      }
    }
  }

  private static Map<String, ?> ending(Client client, JsonNode question) {
    try {
      return answer(client, question);
    } catch (NoReceiptException.Expired expired) {
      return Map.of("status", "expired", "id", expired.id().toString());
    } catch (NoReceiptException.Refused refused) {
      return Map.of("status", "refused", "id", refused.id().toString(), "reason", refused.reason());
    } catch (NoReceiptException.Unknown | UnavailableException error) {
      return Map.of("status", "unknown", "error", error.toString());
    } catch (Exception error) {
      return Map.of("status", "crashed", "error", error.toString());
    }
  }

  private static Map<String, ?> answer(Client client, JsonNode question) throws Exception {
    String subject = question.get("subject").asText();
    return switch (question.get("ask").asText()) {
      case "pay" -> receipt(pay(client, subject, Address.parse(question.get("payee").asText())));
      case "submit" -> receipt(client.submit(Transfer.parse(question.get("bytes").asText())));
      case "lookup" -> {
        var record = client.lookup(TransferId.parse(subject + "@" + client.genesis().network()));
        yield record.isPresent() ? receipt(record.get().receipt()) : Map.of("status", "unknown");
      }
      case "balance" -> {
        var it = client.balance(Address.parse(subject), "USD");
        yield state(it.height(), Map.of("amount", it.minorUnits().toString(), "count", it.count()));
      }
      case "settings" -> {
        var it = client.settings(Address.parse(subject), "USD");
        String key = it.signingKey().toString();
        yield state(
            it.height(),
            Map.of("signing_key", key, "consent", it.requiresConsent(), "frozen", it.isFrozen()));
      }
      case "statement" -> {
        var it = client.statement(Address.parse(subject), "USD", Instant.EPOCH, Instant.MAX);
        yield Map.of("status", "statement", "statement", JSON.readTree(it.toJson()));
      }
      default -> throw new IllegalArgumentException(question.toString());
    };
  }

  private static Receipt pay(Client client, String reference, Address payee) throws Exception {
    var treasury = Wallet.load(Path.of("treasury.key"));
    Order order =
        client
            .order(treasury, payee, new Amount("USD", 100))
            .withReference(Reference.of(reference))
            .withDeadline(Instant.now().plusSeconds(3));
    return new Outbox(client, Path.of("outbox")).submit(order, it -> it.signedBy(treasury.signer()));
  }

  private static Map<String, ?> receipt(Receipt it) {
    return Map.of(
        "status", "receipt",
        "id", it.id().toString(),
        "position", it.position(),
        "height", it.height(),
        "outcome", it.outcome().ordinal() + 32 * it.leg());
  }

  private static Map<String, ?> state(long height, Map<String, ?> facts) {
    return Map.of("status", "state", "height", height, "facts", facts);
  }
}
