package tidewater;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A book's entries from some number on, in a hash map and in a file.
 *
 * <p>The file has that number, the head before it, and the entries. Each entry has its own place, so
 * processes that share the file write the same bytes. It needs no checksum: what does not lead to the
 * signed head is read again.
 */
final class BookEntries {
  private static final int HEADER_SIZE = Long.BYTES + Claim.HEAD_SIZE;
  private static final int READ_SIZE = BookEntry.SIZE << 15;

  final long first;
  final Bytes headBefore;
  final List<BookEntry> opening = new ArrayList<>();
  final KeyIndex words = new KeyIndex();
  private BookEntry oldest;
  private long count;
  private Bytes head;

  BookEntries(long first, Bytes headBefore) {
    this.first = first;
    this.headBefore = headBefore;
    this.count = first;
    this.head = headBefore;
  }

  /** Nothing of it may be believed until its {@link #head} has been confirmed. */
  static Optional<BookEntries> load(Path file) {
    try (var in = Files.newInputStream(file)) {
      var header = new Decoder(new Bytes(in.readNBytes(HEADER_SIZE)));
      var loaded = new BookEntries(header.uint(Long.BYTES), header.bytes(Claim.HEAD_SIZE));
      for (byte[] packed = in.readNBytes(READ_SIZE); packed.length > 0; packed = in.readNBytes(READ_SIZE)) {
        var page = new Bytes(packed);
        loaded.add(List.of(page), BookEntry.headAfter(loaded.head, BookEntry.allIn(page)));
      }
      return Optional.of(loaded).filter(it -> 0 <= it.first && it.first < it.count);
    } catch (IOException | IllegalArgumentException onlyCostsAReading) {
      return Optional.empty();
    }
  }

  long count() {
    return count;
  }

  Bytes head() {
    return head;
  }

  /** The oldest that has a key. A book without one may not be open, and its opening entries may change. */
  Optional<BookEntry> oldest() {
    return Optional.ofNullable(oldest);
  }

  void add(List<Bytes> pages, Bytes headAfter) {
    for (Bytes page : pages) {
      for (BookEntry entry : BookEntry.allIn(page)) {
        if (entry.isOpening()) {
          opening.add(entry);
        } else {
          words.put(entry.key(), entry.word());
          oldest = oldest == null ? entry : oldest;
        }
        count++;
      }
    }
    head = headAfter;
  }

  /** Writes these pages, which begin with the entry numbered {@code from}. */
  void save(Path file, long from, List<Bytes> pages) {
    Bytes header = new Encoder().uint(first, Long.BYTES).bytes(headBefore).finish();
    if (from == first) {
      var parts = new ArrayList<>(List.of(header));
      parts.addAll(pages);
      Caches.replace(file, parts);
      return;
    }
    try (var channel = FileChannel.open(file, READ, WRITE)) {
      var found = ByteBuffer.allocate(HEADER_SIZE);
      channel.read(found);
      long place = HEADER_SIZE + (from - first) * BookEntry.SIZE;
      // Another process may have replaced it.
      if (header.equals(new Bytes(found.array())) && place <= channel.size()) {
        channel.position(place).write(pages.stream().map(it -> ByteBuffer.wrap(it.array)).toArray(ByteBuffer[]::new));
      }
    } catch (IOException onlyCostsAReading) {
      // The next process reads on from where the file ends.
    }
  }
}
