package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Version 2: receipts under seals and handovers, and the added parameters. */
class AnchorVectorsTest {
  private final JsonNode all =
      Json.MAPPER.readTree(Localnet.ROOT.resolve("docs/vectors.json").toFile());
  private final JsonNode vectors = all.get("anchors");
  private final Genesis genesis = new Genesis(all.get("genesis"));
  private final TransferId id = new TransferId(Json.bytes(vectors.get("id")));

  AnchorVectorsTest() throws IOException {}

  private Epochs knowing(int count) {
    var page = Json.MAPPER.createArrayNode();
    for (int index = 0; index < count; index++) {
      page.add(vectors.get("handovers").get(index));
    }
    var epochs = new Epochs(genesis);
    epochs.adopt(epochs.chain().extended(page));
    return epochs;
  }

  @Test
  void rootsAndAddedParametersAreInTheHashes() {
    assertEquals(Json.bytes(vectors.at("/hashes/1")), knowing(2).chain().hashes().get(1));
    ObjectNode other = all.get("genesis").deepCopy();
    other.setAll((ObjectNode) vectors.get("other_genesis"));
    assertEquals(Json.bytes(vectors.get("other_genesis_hash")), new Genesis(other).hash());
  }

  @Test
  void handoversAreKeptByDefaultAndNothingIsBelievedUntilTheyAre(@TempDir Path folder)
      throws IOException {
    Path source = Files.writeString(folder.resolve("genesis.json"), all.get("genesis").toString());
    var epochs = new Epochs(Genesis.load(source));
    Path file = Files.createDirectory(folder.resolve("handovers-" + genesis.network() + ".json"));
    epochs.adopt(knowing(2).chain());
    assertThrows(HandoversNotSavedException.class, () -> epochs.judgeOf(0));
    assertThrows(HandoversNotSavedException.class, () -> epochs.judgeOf(2));
    Files.delete(file);
    assertEquals(2, epochs.judgeOf(2).epoch());
    assertEquals(2, new Epochs(Genesis.load(source)).newestEpoch());
  }

  @Test
  void aClientFindsAPlaceForTheHandoversOrFailsAtItsStart(@TempDir Path folder) throws IOException {
    Path source = Files.createDirectory(folder.resolve("etc")).resolve("genesis.json");
    Genesis loaded = Genesis.load(Files.writeString(source, all.get("genesis").toString()));
    Epochs blocked = Epochs.open(loaded, source.resolve("handovers.json"), null);
    assertThrows(HandoversNotSavedException.class, () -> new Client(blocked, Options.DEFAULT));
    // Permissions would not stop the superuser.
    Files.move(source.getParent(), folder.resolve("gone"));
    assertEquals(
        Path.of(System.getProperty("user.home"), ".local/state/tidewater"),
        loaded.handoversFiles().get(1).getParent());
  }

  @Test
  void forgedHandoversAreRefused() {
    for (JsonNode it : vectors.get("forged_handovers")) {
      Chain chain = knowing(it.get("known").intValue()).chain();
      var page = Json.MAPPER.createArrayNode().add(it.get("handover"));
      assertThrows(InvalidProofException.class, () -> chain.extended(page), "" + it.get("flaw"));
    }
  }

  @Test
  void eachReceiptGetsItsVerdict() throws IOException {
    for (JsonNode it : vectors.get("receipts")) {
      Epochs epochs = knowing(it.get("known").intValue());
      JsonNode proof = it.get("receipt");
      String name = it.get("name").textValue();
      String verdict = it.get("verdict").textValue();
      if (verdict.equals("valid")) {
        String saved = Receipt.answered(proof, id, epochs).toJson();
        assertEquals(proof.get("results"), Json.MAPPER.readTree(saved).get("results"), name);
        assertEquals(saved, Receipt.verify(saved, id, genesis).toJson(), name);
      } else {
        Class<InvalidProofException> invalid = InvalidProofException.class;
        var error = assertThrows(invalid, () -> Receipt.verify(proof.toString(), id, epochs), name);
        assertEquals(verdict.equals("needs_renewal"), error instanceof NeedsRenewalException, name);
        assertThrows(invalid, () -> Receipt.answered(proof, id, epochs), name);
      }
    }
  }
}
