package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;
import static tidewater.ExpectedFailure.expectFailure;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class ExpectedFailureTest {
  private static String complaint(String reason, Executable body) {
    return assertThrows(AssertionError.class, () -> expectFailure("example-1", reason, body))
        .getMessage();
  }

  @Test
  void aBodyThatFailsForItsReasonPasses() {
    expectFailure("example-1", "paid twice", () -> assertEquals(1, 2, "Bob was paid twice"));
    expectFailure("example-1", "NumberFormatException", () -> Integer.parseInt("one"));
  }

  @Test
  void aBodyThatPassesFails() {
    assertTrue(complaint("paid twice", () -> {}).contains("example-1 no longer fails"));
  }

  @Test
  void aBodyThatFailsForAnotherReasonFails() {
    assertTrue(complaint("paid twice", () -> fail("no port")).endsWith("no port"));
  }

  @Test
  void aReasonThatFitsAnyFailureIsRefused() {
    assertTrue(complaint(" ", () -> fail("no port")).contains("needs a reason"));
  }
}
