package tidewater.iso20022;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private Path path(Bytes memo) {
    return folder.resolve(network + "-" + memo + ".rejected");
  }
}
