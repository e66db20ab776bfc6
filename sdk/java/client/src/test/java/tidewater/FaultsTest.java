package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A refusal that lets the caller sign anew must be seen to be true. */
class FaultsTest extends NetworkTest {
  @Test
  void theOnlyListedValidatorCannotCallAPaidTransferFaulty() throws Exception {
    var reasons = new CopyOnWriteArrayList<String>();
    BiConsumer<String, ObjectNode> lie =
        (path, said) -> {
          if (path.equals("transfers") && !reasons.isEmpty()) {
            said.putArray("answers").addObject().put("status", "refused").putObject("refusal").put("reason", reasons.remove(0));
          }
        };
    Endpoint real = network.genesis.endpoints().get(0);
    try (var liar = new Liar(real, lie)) {
      var only = new Options(List.of(new Endpoint(real.member(), liar.url())), true, List.of(), null, Duration.ofSeconds(30));
      try (var wary = new Client(new Epochs(network.genesis), only)) {
        for (String reason : Faults.PERMANENT) {
          reasons.add(reason);
          assertTrue(wary.submit(aliceToBob(1)).isApplied(), reason);
        }
      }
    }
  }

  @Test
  void aTrueOneIsBelieved() {
    Transfer toNobody = client.order(alice, Passes.NOBODY, cents(1)).signedBy(alice.signer());
    Map.of("zero_amount", aliceToBob(0), "weak_key", toNobody)
        .forEach((reason, it) -> assertEquals(reason, assertThrows(NoReceiptException.Refused.class, () -> client.submit(it)).reason()));
  }
}
