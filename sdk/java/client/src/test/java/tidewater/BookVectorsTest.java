package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The formats of books, by the vectors that pin the Rust and the Python code. */
class BookVectorsTest {
  private final JsonNode vectors = Json.MAPPER.readTree(Localnet.ROOT.resolve("docs/vectors.json").toFile()).get("books");

  BookVectorsTest() throws IOException {}

  @Test
  void entriesAndHeads() {
    Bytes head = BookEntry.firstHead(Json.bytes(vectors.get("network")), Json.address(vectors.at("/book/wallet")));
    assertEquals(Json.bytes(vectors.at("/book/first_head")), head);
    for (JsonNode vector : vectors.at("/book/entries")) {
      BookEntry entry = BookEntry.allIn(Json.bytes(vector.get("bytes"))).get(0);
      head = BookEntry.headAfter(head, List.of(entry));
      assertEquals(Json.bytes(vector.get("head")), head);
      assertEquals(List.of(vector.get("position").asLong(), vector.get("paid").asBoolean()), List.of(entry.position(), entry.isPaid()));
      assertEquals(vector.get("key").isNull(), entry.isOpening());
      if (entry.isOpening()) {
        assertEquals(vector.at("/earlier_debits/currency").asText(), entry.currency());
        assertEquals(vector.at("/earlier_debits/count").asLong(), entry.debitCount());
      } else {
        assertEquals(entry, new BookEntry(new Reference(Json.bytes(vector.get("key"))), entry.position(), entry.isPaid()));
      }
    }
  }

  @Test
  void theStatusAndTheNewOutcome() {
    JsonNode certified = vectors.at("/status/certified");
    BookStatus status = BookStatus.read(Json.address(certified.at("/statement/wallet")), certified.get("statement"));
    Committee founders = new Epochs(new Genesis(vectors.get("genesis"))).newest();
    assertEquals(Json.bytes(vectors.at("/status/message")), founders.message(status.statement()));
    assertEquals(vectors.at("/outcomes/0/code").asInt(), Outcome.rejection(vectors.at("/outcomes/0/outcome/rejected").asText()).ordinal());
  }

  @Test
  void transfersWithClaimsAndTexts() {
    for (JsonNode vector : vectors.get("transfers")) {
      String name = vector.get("name").asText();
      Transfer transfer = Transfer.of(Json.bytes(vector.get("unsigned")));
      Order order = transfer.order();
      var claims = new ArrayList<Claim>();
      for (JsonNode it : vector.get("claims")) {
        claims.add(new Claim(order.signers().get(it.get("signer").asInt()).wallet(), Json.bytes(it.get("head")), new Reference(Json.bytes(it.get("key")))));
      }
      assertEquals(claims, order.claims(), name);
      assertEquals(vector.get("shown").asText(), order.reference().toString(), name);
      assertEquals(vector.at("/action/kind").asText().equals("note"), order.action() instanceof Action.Note, name);
      assertFalse(!claims.isEmpty() && OldClaims.hasOne(transfer), name);
      if (!claims.isEmpty() && order.reference().carried().equals(Json.bytes(vector.get("text")))) {
        assertEquals(transfer.bytes(), order.signedBy().bytes(), name);
      }
      for (JsonNode seed : vector.get("seeds")) {
        transfer = transfer.signedBy(Wallet.fromSeed(Json.bytes(seed)).signer());
      }
      assertEquals(List.of(Json.bytes(vector.get("bytes")), Json.bytes(vector.get("id"))), List.of(transfer.bytes(), transfer.id().bytes()), name);
    }
    for (JsonNode vector : vectors.get("texts")) {
      assertEquals(Json.bytes(vector.get("carried")), Reference.of(vector.get("text").asText()).carried());
    }
  }

  @Test
  void spoiledBytesGiveATransferOrAnIllegalArgument() {
    var random = new Random(1);
    for (JsonNode vector : vectors.get("transfers")) {
      byte[] sound = Json.bytes(vector.get("bytes")).toArray();
      assertThrows(IllegalArgumentException.class, () -> Transfer.of(Bytes.of(Arrays.copyOf(sound, sound.length - 1))));
      for (int count = 0; count < 5000; count++) {
        byte[] spoiled = sound.clone();
        spoiled[random.nextInt(spoiled.length)] = (byte) random.nextInt();
        try {
          assertEquals(Bytes.of(spoiled), Transfer.of(Bytes.of(spoiled)).bytes());
        } catch (IllegalArgumentException refused) {
          continue;
        }
      }
    }
  }

  /** The ledger cannot see an entry that the index has missed. */
  @Test
  void theIndexAndItsFileAgreeWithAPlainList(@TempDir Path folder) {
    var random = new Random(2);
    var kept = new HashMap<Reference, List<Long>>();
    var entries = new BookEntries(0, new Bytes(new byte[Claim.HEAD_SIZE]));
    for (long position = 0; position < 100_000; ) {
      var page = new Encoder();
      for (int left = 1 + random.nextInt(3000); left > 0; left--) {
        Reference key = Reference.of("K" + random.nextInt(position % 9 == 0 ? 100 : 40_000));
        var entry = new BookEntry(key, position++, random.nextBoolean());
        List<Long> words = kept.computeIfAbsent(key, it -> new ArrayList<>());
        if (words.isEmpty() || entry.isPaid() && words.stream().filter(it -> it >= 0).count() < 8) {
          words.add(entry.word());
        }
        page.bytes(entry.bytes());
      }
      entries.save(folder.resolve("book"), entries.count(), List.of(page.finish()));
      entries.add(List.of(page.finish()), BookEntry.headAfter(entries.head(), BookEntry.allIn(page.finish())));
    }
    BookEntries loaded = BookEntries.load(folder.resolve("book")).orElseThrow();
    assertEquals(entries.head(), loaded.head());
    for (int number = 0; number < 41_000; number++) {
      Reference key = Reference.of("K" + number);
      List<Long> expected = kept.getOrDefault(key, List.of());
      assertEquals(List.of(expected, expected), List.of(entries.words.wordsOf(BookEntry.keyOf(key)), loaded.words.wordsOf(BookEntry.keyOf(key))));
    }
  }
}
