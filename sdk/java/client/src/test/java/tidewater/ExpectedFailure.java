package tidewater;

import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.function.Executable;

/** Marks the test of an open bug. {@code scripts/check-known-issues} finds the marks. */
public final class ExpectedFailure {
  private ExpectedFailure() {}

  /**
   * Requires {@code body} to throw something whose class or message contains {@code reason}. So the
   * test fails once the bug is gone. {@code bug} is the id in the README's known issues.
   */
  public static void expectFailure(String bug, String reason, Executable body) {
    assertFalse(reason.isBlank(), bug + " needs a reason");
    try {
      body.execute();
    } catch (Throwable failure) {
      if (failure.toString().contains(reason)) {
        return;
      }
      throw new AssertionError(
          bug + " should fail with \"" + reason + "\", but says: " + failure, failure);
    }
    throw new AssertionError(
        bug + " no longer fails: remove this mark, and its line in the README's known issues");
  }
}
