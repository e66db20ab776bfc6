package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import tidewater.Bytes;
import tidewater.Leg;
import tidewater.Order;
import tidewater.Reference;

/** Wrong clocks and stalls. */
class TimesTest extends GatewayFixture {
  /** The client's time is the ledger's where this machine's clock is behind. */
  @Test
  void noDeadlineIsSignedAfterTheCutOffWhenTheLedgerIsAhead() throws Exception {
    var ahead = network.client(() -> Instant.now().plusSeconds(300));
    var payer = new Payer(ahead, alice, Optional.empty(), Optional.empty(), System.err);
    Instant cutOff = Instant.now().plusSeconds(180);
    var legs = List.of(new Leg(alice.address(), bob.address(), cents(1)));
    Order order = payer.order(legs, Reference.of(UETR), Bytes.EMPTY, cutOff);
    assertFalse(order.deadline().isAfter(cutOff));
    Order renewed = order.withDeadline(cutOff.plusSeconds(1));
    assertThrows(CancellationException.class, () -> payer.sign(renewed.signedBy(), Optional.empty(), cutOff));
  }

  @Test
  void anOrderThatAStallHasOutlastedIsMadeAnew() throws Exception {
    Executable stall =
        () -> {
          Instant deadline = client.now().plusSeconds(16);
          while (client.balance(alice.address(), "USD").time().isBefore(deadline)) {
            Thread.sleep(500);
          }
        };
    assertEquals(List.of("ACSC"), settleAfter(() -> assertDoesNotThrow(stall), "17.05", List.of(another())));
    assertEquals("426.25", pesos().closing().toPlainString());
  }
}
