package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewater.Bytes;

/** A memo is read alike before and after the optimizing compiler has taken over (twins-2). */
class CompiledMemosTest {
  private static final int ROUNDS = 60_000;

  /** Its own process compiles at fixed counts, and inlines all that a long run may. */
  @ParameterizedTest
  @ValueSource(strings = {"-XX:+TieredCompilation", "-XX:-TieredCompilation"})
  void aTxIdKeepsItsFirstByte(String tiers) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    var command = new ProcessBuilder(java, "-Xbatch", "-XX:InlineSmallCode=100000", tiers, "-cp", classes, Reader.class.getName());
    Process process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    assertEquals("0707070707070707", process.inputReader().readLine());
    assertEquals(0, process.waitFor());
  }

  static final class Reader {
    /** Prints the first reading that differs, or else the last. */
    public static void main(String[] none) {
      byte[] sevens = new byte[Memo.FULL_BYTES];
      Arrays.fill(sevens, (byte) 7);
      Bytes memo = Bytes.of(sevens);
      String id = "07";
      for (int round = 0; round < ROUNDS && id.startsWith("07"); round++) {
        id = Ids.in(memo).orElseThrow().transaction();
        // A gateway prints hashes of other sizes too.
        if (round % 100 == 0) {
          Bytes.of(new byte[32]).toString();
        }
      }
      System.out.println(id);
    }
  }
}
