package tidewater.iso20022;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import tidewater.Bytes;

/**
 * Rejections that are not in the ledger, each as an empty file that is named by hashes of its terms: those
 * of returns, and those of payments by releases without books. Their debtors may have paid anew, so none
 * is ever paid.
 */
final class RejectionFiles {
  private static final String SUFFIX = ".rejected";

  private final Path folder;
  private final Bytes network;
  private Boolean hasAny;

  RejectionFiles(Path folder, Bytes network) {
    this.folder = folder;
    this.network = network;
  }

  /** A file that cannot be seen is an error, since either guess would be final. */
  boolean holds(Bytes memo) throws IOException {
    if (Files.notExists(path(memo))) {
      return false;
    }
    Files.size(path(memo));
    return true;
  }

  /** For a sound transaction of a pacs.008. */
  boolean holdsOneOf(Copy copy, Memo memos) throws IOException {
    if (!hasAny()) {
      return false;
    }
    for (Bytes memo : memos.allOf(copy.instruction().orElseThrow())) {
      if (holds(memo)) {
        return true;
      }
    }
    return holds(Memo.nameOf(memos.of(copy)));
  }

  /** No gateway adds one for a payment any more, so one look serves a run. */
  private synchronized boolean hasAny() throws IOException {
    if (hasAny == null) {
      try (var files = Files.newDirectoryStream(folder, network + "-*" + SUFFIX)) {
        hasAny = files.iterator().hasNext();
      } catch (DirectoryIteratorException error) {
        throw error.getCause();
      }
    }
    return hasAny;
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
    return folder.resolve(network + "-" + memo + SUFFIX);
  }
}
