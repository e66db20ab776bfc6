package tidewater;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * From when on a folder's copies of a book are complete (sdk/once.md, O5 and O6).
 *
 * <p>A horizon applies only when a folder first meets a wallet. One file records it for all SDKs, so a
 * copy that is dropped, damaged or another program's is read again at least as far back.
 */
final class Horizon {
  private final Path folder;
  private final String name;
  private final Path file;
  private final Optional<Duration> own;
  /** Negative until the first meeting. It only falls, so it also holds if the file cannot be written. */
  private long recordedMicros = -1;

  Horizon(Path folder, String name, Optional<Duration> own) {
    this.folder = folder;
    this.name = name;
    this.file = folder.resolve("books").resolve(name + ".since");
    this.own = own;
  }

  /** How far back a copy must reach. Call it before anything is written for the wallet. */
  synchronized Instant since(Instant ledgerTime) {
    // Wrong clocks can leave the ledger's time far ahead, and no payment must age by that.
    Instant now = Micros.instant(Math.min(Micros.of(Instant.now()), Micros.of(ledgerTime)));
    Duration all = Duration.between(Instant.EPOCH, now);
    long ownMicros = Micros.of(now.minus(own.filter(it -> it.compareTo(all) < 0).orElse(all)));
    if (recordedMicros < 0) {
      recordedMicros = read().orElseGet(() -> meet(ownMicros));
    } else if (recordedMicros > 0) {
      recordedMicros = Math.min(recordedMicros, read().orElse(recordedMicros));
    }
    return Micros.instant(Math.min(ownMicros, recordedMicros));
  }

  /** Call it before a copy that reaches back so far is searched. */
  synchronized void record(Instant since) {
    if (Micros.of(since) < recordedMicros) {
      recordedMicros = Micros.of(since);
      try {
        Durable.append(file, Durable.checkedLine(Long.toString(recordedMicros)));
        Durable.syncFolders(file.getParent());
      } catch (IOException noError) {
        // This process keeps to it all the same.
      }
    }
  }

  private long meet(long ownMicros) {
    long micros = ownMicros == 0 || hasTrace(folder) || hasTrace(file.getParent()) ? 0 : ownMicros;
    try {
      Durable.create(file, Durable.checkedLine(Long.toString(micros)));
      Durable.syncFolders(file.getParent());
    } catch (IOException noError) {
      // Another process may have come first.
    }
    return read().orElse(micros);
  }

  /** Empty if there is no file. */
  private Optional<Long> read() {
    try {
      var lines = Stream.of(Files.readString(file, ISO_8859_1).split("\n")).filter(it -> !it.isEmpty());
      // A damaged line may have been the least.
      var texts = lines.map(line -> Durable.checkedText(line).filter(it -> it.matches("[0-9]{1,18}")).orElse("0"));
      return Optional.of(texts.mapToLong(Long::parseLong).min().orElse(0));
    } catch (NoSuchFileException noneYet) {
      return Optional.empty();
    } catch (IOException unreadable) {
      return Optional.of(0L);
    }
  }

  private boolean hasTrace(Path place) {
    try (var files = Files.newDirectoryStream(place, name + "*")) {
      return files.iterator().hasNext();
    } catch (NoSuchFileException newFolder) {
      return false;
    } catch (IOException | DirectoryIteratorException unreadable) {
      return true;
    }
  }
}
