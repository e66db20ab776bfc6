package tidewater.iso20022;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tidewater.Reference;

/** The secret that keeps the members from guessing names and accounts until they match the hashes in a memo. */
final class Salt {
  private static final String FILE = "file:";
  /** The example settings of the releases up to a2ceeff6 have it. */
  private static final String PUBLISHED = "replace this with 32 random characters";
  /** Fewer characters can be searched through, even if they are random. */
  private static final int LEAST_LENGTH = 12;

  private Salt() {}

  /** The setting's text, or else that of the file which it names. A missing file is made. */
  static String of(String setting, Path base) throws IOException {
    if (!setting.startsWith(FILE)) {
      return setting;
    }
    Path file = base.resolve(setting.substring(FILE.length())).toAbsolutePath();
    if (Files.notExists(file)) {
      make(file);
    }
    return Files.readString(file).replaceFirst("^\ufeff", "").strip();
  }

  /** Whether another firm could guess it. There is none if all validators are on this machine. */
  static boolean isExposed(String salt, List<URI> validators) {
    return (salt.equals(PUBLISHED) || salt.length() < LEAST_LENGTH) && !validators.stream().allMatch(Exchange::isOnThisMachine);
  }

  /** Only its owner may read a temporary file. */
  private static void make(Path file) throws IOException {
    Path scratch = Files.createTempFile(file.getParent(), ".tmp", "");
    try {
      Files.createLink(file, Files.writeString(scratch, Reference.random().bytes() + "\n", WRITE, SYNC));
    } catch (FileAlreadyExistsException earlier) {
      // The first writer wins.
    } finally {
      Files.delete(scratch);
    }
    try (var folder = FileChannel.open(file.getParent(), READ)) {
      folder.force(true);
    }
  }
}
