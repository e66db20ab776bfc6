package tidewater;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** By key, the words of its first entry and of its first few paid ones. */
final class KeyIndex {
  /** It bounds the work for a reference that many fees bear. */
  static final int MOST_PAID = 8;

  private final Map<UUID, Long> firsts = new HashMap<>();
  /** Few keys have any. */
  private final Map<UUID, List<Long>> others = new HashMap<>();

  void put(UUID key, long word) {
    if (firsts.putIfAbsent(key, word) != null) {
      var all = Stream.concat(wordsOf(key).stream(), Stream.of(word)).distinct();
      List<Long> sorted = all.sorted(Comparator.comparingLong(it -> it & ~BookEntry.UNPAID)).toList();
      long first = sorted.get(0);
      firsts.put(key, first);
      others.put(key, sorted.stream().filter(it -> (it & BookEntry.UNPAID) == 0).limit(MOST_PAID).filter(it -> it != first).toList());
    }
  }

  List<Long> wordsOf(UUID key) {
    Long first = firsts.get(key);
    return first == null ? List.of() : Stream.concat(Stream.of(first), others.getOrDefault(key, List.of()).stream()).toList();
  }

  Set<UUID> keys() {
    return Collections.unmodifiableSet(firsts.keySet());
  }

  List<BookEntry> entries() {
    var entries = new ArrayList<BookEntry>();
    firsts.forEach((key, word) -> entries.add(new BookEntry(key, word)));
    others.forEach((key, words) -> words.forEach(word -> entries.add(new BookEntry(key, word))));
    return entries;
  }
}
