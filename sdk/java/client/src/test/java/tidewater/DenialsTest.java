package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;

/** What a client says when it cannot be sure, and what strangers can make it write. */
class DenialsTest extends NetworkTest {
  @Test
  void noCurrencyIsDeniedInAnOutage() throws Exception {
    assertThrows(IllegalArgumentException.class, () -> client.currency("EUR"));
    for (int validator = 1; validator < 4; validator++) {
      network.signal("KILL", validator);
    }
    assertThrows(UnavailableException.class, () -> client.currency("EUR"));
  }

  @Test
  void noCellIsAFormula() throws Exception {
    for (var it : Json.MAPPER.readTree(Localnet.ROOT.resolve("sdk/formulas.json").toFile())) {
      assertEquals(it.get("cell").asText(), Statement.harmless(it.get("text").asText()));
    }
  }
}
