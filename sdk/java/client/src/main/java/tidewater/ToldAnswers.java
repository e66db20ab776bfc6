package tidewater;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.READ;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.channels.Channels;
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
  private static final Pattern KEY_AND_ID = Pattern.compile("([0-9a-f]{32}) ([0-9a-f]{64})");
  private static final int LINE_BYTES = 107;

  private final Path file;
  private final Map<Reference, Bytes> ids = new ConcurrentHashMap<>();
  /** Negative until the first reading. */
  private volatile long readBytes = -1;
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
    Map<Reference, Bytes> known = ids();
    var text = new StringBuilder();
    answers.forEach((key, id) -> text.append(known.containsKey(key) ? "" : Durable.checkedLine(key.bytes() + " " + id)));
    if (text.isEmpty()) {
      return;
    }
    boolean isNew = !areFoldersSynced || Files.notExists(file);
    Durable.append(file, text.toString());
    if (isNew) {
      Durable.syncFolders(file.getParent());
      areFoldersSynced = true;
    }
    answers.forEach(ids::putIfAbsent);
  }

  /** Other processes append too, and nothing says when a loss has undone what they told. So each call looks. */
  private Map<Reference, Bytes> ids() throws IOException {
    if (file.toFile().length() != readBytes) {
      readOn();
    }
    return ids;
  }

  /** A file that cannot be read is an error, and not a sign that nothing was told. */
  private synchronized void readOn() throws IOException {
    try (var channel = FileChannel.open(file, READ)) {
      long size = channel.size();
      // The last line may have been half written, and a shorter file is another.
      channel.position(size < readBytes ? 0 : Math.max(readBytes - LINE_BYTES, 0));
      var lines = new BufferedReader(Channels.newReader(channel, ISO_8859_1));
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        var parts = KEY_AND_ID.matcher(Durable.checkedText(line).orElse(""));
        if (parts.matches()) {
          ids.putIfAbsent(new Reference(Bytes.fromHex(parts.group(1))), Bytes.fromHex(parts.group(2)));
        }
      }
      readBytes = size;
    } catch (NoSuchFileException noneYet) {
      readBytes = 0;
    }
  }
}
