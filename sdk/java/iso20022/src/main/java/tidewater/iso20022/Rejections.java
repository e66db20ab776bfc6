package tidewater.iso20022;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import tidewater.Address;
import tidewater.Bytes;

/**
 * The transactions that were rejected although another run might pay them, each as an empty file
 * that is named by its memo. Their debtors may have paid anew, so none is ever signed again.
 */
record Rejections(Path folder, Bytes network) {
  /** Also if the folder cannot be read. */
  boolean mayHold(Bytes memo) {
    return !Files.notExists(path(memo));
  }

  void add(Bytes memo) throws IOException {
    Files.createDirectories(folder);
    try (var file = FileChannel.open(path(memo), CREATE, WRITE)) {
      file.force(true);
    }
    // Every folder on the way may be new.
    Path first = folder.toAbsolutePath();
    for (Path each = first; each != null && Files.isWritable(each); each = each.getParent()) {
      try (var directory = FileChannel.open(each, READ)) {
        directory.force(true);
      }
    }
  }

  /**
   * Fails unless this is the salt with which the bank first used the folder. With another, no order
   * and no rejection here would be recognized. The file's name is synced with the first of those.
   */
  void checkSalt(Address bank, Memo memos) throws IOException {
    Path path = folder.resolve(network + "-" + bank + ".salt");
    String fingerprint = memos.fingerprint().toString();
    if (Files.notExists(path)) {
      Path scratch = Files.createTempFile(Files.createDirectories(folder), ".tmp", "");
      try {
        Files.createLink(path, Files.writeString(scratch, fingerprint + "\n", WRITE, SYNC));
      } catch (FileAlreadyExistsException earlier) {
        // The first writer wins.
      } finally {
        Files.delete(scratch);
      }
    }
    if (!Files.readString(path).strip().equals(fingerprint)) {
      throw new IOException("it was begun with another salt; put that one back in the settings");
    }
  }

  private Path path(Bytes memo) {
    return folder.resolve(network + "-" + memo + ".rejected");
  }
}
