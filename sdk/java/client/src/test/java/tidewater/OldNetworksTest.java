package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** What a real earlier build saved still verifies. */
class OldNetworksTest {
  @Test
  void genesisAndHandoversWithoutLimitOnAccountsKeepTheirBytes() throws IOException {
    var samples = Localnet.ROOT.resolve("samples/old");
    var genesis = Genesis.load(samples.resolve("eaedd3b-genesis.json"));
    var saved = Json.MAPPER.readTree(samples.resolve("eaedd3b-receipt.json").toFile());
    ObjectNode proof = ((ObjectNode) saved.get("receipt")).set("handovers", saved.get("handovers"));
    var id = new TransferId(Json.bytes(saved.get("id")));
    assertEquals(2, Receipt.verify(proof.toString(), id, genesis).epoch());
  }
}
