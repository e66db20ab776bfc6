package tidewater;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Files that only spare the next process a reading. They are never synced, and a full disk is no error. */
final class Caches {
  private Caches() {}

  static void replace(Path file, List<Bytes> parts) {
    Path scratch = file.resolveSibling(".tmp" + Reference.random().bytes());
    try {
      Files.createDirectories(file.getParent());
      try (var out = Files.newOutputStream(scratch)) {
        for (Bytes part : parts) {
          out.write(part.array);
        }
      }
      Files.move(scratch, file, ATOMIC_MOVE);
    } catch (IOException onlyCostsAReading) {
      scratch.toFile().delete();
    }
  }
}
