package tidewater;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Writes that outlast a power cut, to files that all SDKs and the command share (sdk/README.md). */
final class Durable {
  private Durable() {}

  /** A new file's name lasts only once its folders are synced. */
  static void append(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    try (var out = FileChannel.open(file, CREATE, APPEND)) {
      for (var bytes = ByteBuffer.wrap(text.getBytes(ISO_8859_1)); bytes.hasRemaining(); ) {
        out.write(bytes);
      }
      out.force(true);
    }
  }

  /** The file appears whole, and replaces none. */
  static void create(Path file, String text) throws IOException {
    Path scratch = file.resolveSibling(".tmp" + Reference.random().bytes());
    try {
      append(scratch, text);
      Files.createLink(file, scratch);
    } finally {
      scratch.toFile().delete();
    }
  }

  /** Every folder on the way may be new. */
  static void syncFolders(Path first) throws IOException {
    for (Path each = first; each != null && Files.isWritable(each); each = each.getParent()) {
      try (var folder = FileChannel.open(each, READ)) {
        folder.force(true);
      }
    }
  }

  /** It begins by ending any torn line before it. */
  static String checkedLine(String text) {
    return "\n" + text + " " + Bytes.fromText(text).sha256().first(4);
  }

  /** Empty if the line is damaged. */
  static Optional<String> checkedText(String line) {
    String text = line.substring(0, Math.max(line.lastIndexOf(' '), 0));
    return Optional.of(text).filter(it -> checkedLine(it).equals("\n" + line));
  }
}
