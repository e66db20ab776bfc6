package tidewater.iso20022;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tidewater.Bytes;

/**
 * The transactions that were rejected, each as an empty file that is named by hashes of its terms. Their
 * debtors may have paid anew, so none is ever paid, even if an accepted loss has undone its veto. A note
 * is a reason to make that veto again, and never a proof.
 */
record Rejections(Path folder, Bytes network) {
  /** A note that cannot be seen is an error, since either guess would be final. */
  boolean holds(Bytes memo) throws IOException {
    if (Files.notExists(path(memo))) {
      return false;
    }
    Files.size(path(memo));
    return true;
  }

  boolean holdsAny(List<Bytes> memos) throws IOException {
    for (Bytes memo : memos) {
      if (holds(memo)) {
        return true;
      }
    }
    return false;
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
