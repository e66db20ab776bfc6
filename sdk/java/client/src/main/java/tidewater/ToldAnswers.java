package tidewater;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * The final answers that a folder has given, and that the book could lack: an accepted loss may undo a
 * rejection, and an older release kept some only in its files. All SDKs share the file (sdk/README.md).
 */
final class ToldAnswers {
  private static final Pattern LINE = Pattern.compile("([0-9a-f]{32}) ([0-9a-f]{64}) [0-9a-f]{8}");

  private final Path file;
  private volatile Map<Reference, Bytes> loaded;
  private volatile boolean areFoldersSynced;

  ToldAnswers(Path file) {
    this.file = file;
  }

  Set<Reference> keys() throws IOException {
    return Set.copyOf(ids().keySet());
  }

  /** That of the transfer which was told as the key's answer. */
  Optional<Bytes> idOf(Reference key) throws IOException {
    return Optional.ofNullable(ids().get(key));
  }

  /** They outlast a power cut. A key keeps its first answer. */
  void add(Map<Reference, Bytes> answers) throws IOException {
    Map<Reference, Bytes> ids = ids();
    var text = new StringBuilder();
    // A line begins by ending any torn one before it.
    answers.forEach((key, id) -> text.append(ids.containsKey(key) ? "" : "\n" + lineOf(key.bytes() + " " + id)));
    if (text.isEmpty()) {
      return;
    }
    boolean isNew = !areFoldersSynced || Files.notExists(file);
    Files.createDirectories(file.getParent());
    try (var out = FileChannel.open(file, CREATE, APPEND)) {
      for (var bytes = ByteBuffer.wrap(text.toString().getBytes(ISO_8859_1)); bytes.hasRemaining(); ) {
        out.write(bytes);
      }
      out.force(true);
    }
    if (isNew) {
      syncFolders();
    }
    answers.forEach(ids::putIfAbsent);
  }

  private Map<Reference, Bytes> ids() throws IOException {
    return loaded == null ? load() : loaded;
  }

  /** A file that cannot be read is an error, and not a sign that nothing was told. */
  private synchronized Map<Reference, Bytes> load() throws IOException {
    if (loaded != null) {
      return loaded;
    }
    var ids = new ConcurrentHashMap<Reference, Bytes>();
    try (var lines = Files.newBufferedReader(file, ISO_8859_1)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        var parts = LINE.matcher(line);
        if (parts.matches() && line.equals(lineOf(parts.group(1) + " " + parts.group(2)))) {
          ids.putIfAbsent(new Reference(Bytes.fromHex(parts.group(1))), Bytes.fromHex(parts.group(2)));
        }
      }
    } catch (NoSuchFileException noneYet) {
      // The first answer makes it.
    }
    loaded = ids;
    return ids;
  }

  /** Every folder on the way may be new. */
  private void syncFolders() throws IOException {
    for (Path each = file.getParent(); each != null && Files.isWritable(each); each = each.getParent()) {
      try (var folder = FileChannel.open(each, READ)) {
        folder.force(true);
      }
    }
    areFoldersSynced = true;
  }

  private static String lineOf(String keyAndId) {
    return keyAndId + " " + Bytes.fromText(keyAndId).sha256().first(4);
  }
}
