package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResidentSignerTest {
  private static String printed(String line) throws Exception {
    return new String(new ProcessBuilder("sh", "-c", line).start().getInputStream().readAllBytes()).strip();
  }

  @Test
  void itIsStartedOnceAndAgainAfterItHasEnded(@TempDir Path folder) throws Exception {
    String hsm = printed(Localnet.ROOT.resolve("scripts/ci/soft-hsm") + " " + folder + " " + Localnet.ROOT.resolve("target/debug/tidewater"));
    String key = printed(hsm + " --public-key");
    Path starts = folder.resolve("starts");
    var file = Json.MAPPER.createObjectNode().put("wallet", key).put("key", key).put("resident", true);
    file.put("signer", "echo >>" + starts + "; sed -u 3q | " + hsm + " --resident");
    Path path = Files.writeString(folder.resolve("hsm.key"), file.toString());
    Signer signer = Wallet.load(Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"))).signer();
    for (byte number = 0; number < 7; number++) {
      assertEquals(64, signer.sign(new byte[] {number}).length);
    }
    assertEquals("\n".repeat(3), Files.readString(starts));

    for (String line : List.of("exit 3", "cat", "yes")) {
      Files.delete(starts);
      Signer broken = Signer.resident(signer.publicKey(), "echo >>" + starts + "; " + line);
      assertThrows(UncheckedIOException.class, () -> broken.sign(new byte[64]));
      assertEquals("\n", Files.readString(starts), "a wrong PIN is tried only once");
    }
  }
}
