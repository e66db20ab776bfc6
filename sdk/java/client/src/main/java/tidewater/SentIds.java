package tidewater;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The full ids of the latest transfers that were sent from here. By these a later process knows that
 * a bare id is this network's. The file may be lost: such an id is then only not called expired.
 *
 * @param beside the file of the handovers, or null
 */
record SentIds(Path beside) {
  private static final String FILE = "sent-ids";
  private static final String FULL_FILE = "sent-ids.old";
  private static final long FULL_BYTES = 10_000_000;

  synchronized void note(TransferId id) {
    if (beside == null) {
      return;
    }
    File file = beside.resolveSibling(FILE).toAbsolutePath().toFile();
    file.getParentFile().mkdirs();
    try (var out = new FileOutputStream(file, true)) {
      long size = file.length();
      // Whoever has an id can read its transfer.
      if (size == 0 && file.setReadable(false, false)) {
        file.setReadable(true, true);
      }
      out.write((id.full() + "\n").getBytes(ISO_8859_1));
      if (size > FULL_BYTES) {
        Files.move(file.toPath(), beside.resolveSibling(FULL_FILE), ATOMIC_MOVE);
      }
    } catch (IOException readOnly) {
      // A payment does not depend on its note.
    }
  }

  boolean contains(TransferId id) {
    return beside != null && (isIn(FILE, id) || isIn(FULL_FILE, id));
  }

  private boolean isIn(String name, TransferId id) {
    try {
      return Files.readString(beside.resolveSibling(name), ISO_8859_1).contains(id.full());
    } catch (IOException absent) {
      return false;
    }
  }
}
