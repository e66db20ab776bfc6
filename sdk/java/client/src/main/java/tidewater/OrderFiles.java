package tidewater;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;

/** An outbox's orders on disk (docs/formats.md). What this has stored outlasts a power cut. */
final class OrderFiles {
  private final Path folder;
  private final Bytes network;
  private volatile boolean areParentsSynced;

  OrderFiles(Path folder, Bytes network) {
    this.folder = folder;
    this.network = network;
  }

  Path path(Address wallet, Reference reference, int attempt) {
    return folder.resolve(network + "-" + wallet + "-" + reference.bytes() + "." + attempt);
  }

  int latestAttempt(Address wallet, Reference reference) throws IOException {
    int attempt = 0;
    while (exists(path(wallet, reference, attempt + 1))) {
      attempt++;
    }
    return attempt;
  }

  /** A file that cannot be seen is an error, and not a sign that nothing was paid. */
  static boolean exists(Path path) throws IOException {
    try {
      Files.size(path);
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  /**
   * A hard link appears whole or not at all, and never replaces a file: the first writer wins.
   *
   * @param copies files to link to, which saves writing the order again. This adds to them.
   */
  Transfer storeIfAbsent(Path path, Transfer transfer, Map<TransferId, Path> copies)
      throws IOException {
    try {
      if (copies.containsKey(transfer.id())) {
        Files.createLink(path, copies.get(transfer.id()));
      } else if (!Files.exists(path)) {
        write(path, transfer);
      }
    } catch (FileAlreadyExistsException earlier) {
      // Its writer may have died before the sync below.
    }
    syncFolder();
    Transfer stored = read(path);
    copies.put(stored.id(), path);
    return stored;
  }

  static Transfer read(Path path) throws IOException {
    try {
      return Transfer.parse(Files.readString(path));
    } catch (IllegalArgumentException error) {
      throw new IOException(path + " is damaged: " + error.getMessage());
    }
  }

  private void write(Path path, Transfer transfer) throws IOException {
    if (!Files.isDirectory(folder)) {
      areParentsSynced = false;
      Files.createDirectories(folder);
    }
    Path scratch = Files.createTempFile(folder, ".tmp", "");
    try {
      Files.createLink(path, Files.writeString(scratch, transfer + "\n", WRITE, SYNC));
    } finally {
      Files.delete(scratch);
    }
  }

  private void syncFolder() throws IOException {
    // Every folder on the way may be new.
    Path end = areParentsSynced ? folder.getParent() : null;
    for (Path each = folder; each != null && !each.equals(end); each = each.getParent()) {
      if (!Files.isWritable(each)) {
        break;
      }
      try (var directory = FileChannel.open(each, READ)) {
        directory.force(true);
      }
    }
    if (end == null) {
      areParentsSynced = true;
    }
  }
}
