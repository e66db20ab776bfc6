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
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** An outbox's orders on disk (sdk/README.md). What this has stored outlasts a power cut. */
final class OrderFiles {
  /** Ends a file of orders that are not early. */
  private static final String FORMAT_MARK = "format-2";

  /** @param isEarly whether a release filed it that called every rejection final. It is never tried again */
  record Filed(Transfer transfer, boolean isEarly) {}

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

  Optional<Filed> latest(Address wallet, Reference reference) throws IOException {
    Path path = path(wallet, reference, latestAttempt(wallet, reference));
    return exists(path) ? Optional.of(read(path, reference)) : Optional.empty();
  }

  /** A file that cannot be seen is an error, and not a sign that nothing was paid. */
  private static boolean exists(Path path) throws IOException {
    try {
      Files.size(path);
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  /**
   * A hard link appears whole or not at all, and never replaces a file: the first writer wins. It gives
   * the order that was there before, if any.
   *
   * @param copies files to link to, which saves writing the order again. This adds to them.
   */
  Optional<Filed> storeIfAbsent(Path path, Transfer transfer, Map<TransferId, Path> copies)
      throws IOException {
    boolean isNew = !exists(path);
    try {
      if (isNew && copies.containsKey(transfer.id())) {
        Files.createLink(path, copies.get(transfer.id()));
      } else if (isNew) {
        Path scratch = write(List.of(transfer));
        try {
          Files.createLink(path, scratch);
        } finally {
          Files.delete(scratch);
        }
      }
    } catch (FileAlreadyExistsException earlier) {
      isNew = false; // Its writer may have died before the sync below.
    }
    syncFolder();
    Optional<Filed> stored = isNew ? Optional.empty() : Optional.of(read(path, transfer.order().reference()));
    copies.put(stored.map(Filed::transfer).orElse(transfer).id(), path);
    return stored;
  }

  /**
   * Stores first attempts with distinct references, as links to one file. Gives those that got all
   * their names. The rest are left as a kill would leave them.
   */
  Set<Transfer> storeTogether(Map<Transfer, List<Address>> wallets) throws IOException {
    var stored = new HashSet<>(wallets.keySet());
    // Repeats alone need no room on the disk.
    if (stored.stream().allMatch(it -> Files.exists(path(wallets.get(it).get(0), it.order().reference(), 0)))) {
      return Set.of();
    }
    int most = wallets.values().stream().mapToInt(List::size).max().orElse(0);
    Path scratch = write(stored);
    try {
      for (int rank = 0; rank < most; rank++) {
        for (Transfer transfer : List.copyOf(stored)) {
          List<Address> own = wallets.get(transfer);
          if (rank < own.size() && !linkFirst(own.get(rank), transfer.order().reference(), scratch)) {
            stored.remove(transfer);
          }
        }
        syncFolder();
      }
    } finally {
      Files.delete(scratch);
    }
    return stored;
  }

  private boolean linkFirst(Address wallet, Reference reference, Path file) throws IOException {
    if (latestAttempt(wallet, reference) > 0) {
      return false;
    }
    try {
      Files.createLink(path(wallet, reference, 0), file);
      return true;
    } catch (FileAlreadyExistsException earlier) {
      return false;
    }
  }

  private static Filed read(Path path, Reference reference) throws IOException {
    String digits = reference.bytes().toString();
    try {
      String text = Files.readString(path);
      return text.lines()
          .filter(line -> line.contains(digits))
          .map(Transfer::parse)
          .filter(it -> it.order().reference().equals(reference))
          .findFirst()
          .map(it -> new Filed(it, !text.strip().endsWith(FORMAT_MARK)))
          .orElseThrow(() -> new IllegalArgumentException("it has no order with that reference"));
    } catch (IllegalArgumentException error) {
      throw new IOException(path + " is damaged: " + error.getMessage());
    }
  }

  private Path write(Collection<Transfer> transfers) throws IOException {
    if (!Files.isDirectory(folder)) {
      areParentsSynced = false;
      Files.createDirectories(folder);
    }
    String text = transfers.stream().map(it -> it + "\n").collect(Collectors.joining());
    Path scratch = Files.createTempFile(folder, ".tmp", "");
    try {
      return Files.writeString(scratch, text + FORMAT_MARK + "\n", WRITE, SYNC);
    } catch (IOException error) {
      Files.delete(scratch);
      throw error;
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
