package tidewater;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps programs of the first release from paying a key again (sdk/once.md, O9 and O10). They know no
 * books. They take a key's fence for their own latest attempt, and stop at it.
 *
 * <p>One that cannot be made is no error, since the old program cannot store its order there either.
 */
final class Fences {
  private static final String FENCE = "fence\n";

  private final Path folder;
  private final String name;
  private volatile boolean hasEarlierKeys;
  /** New ones are links to this, which spares each a block and a sync. */
  private volatile Path model;

  Fences(Path folder, String name) {
    this.folder = folder;
    this.name = name;
  }

  static boolean isOne(Path file) throws IOException {
    return Files.size(file) == FENCE.length() && new Bytes(Files.readAllBytes(file)).equals(Bytes.fromText(FENCE));
  }

  /** Says whether all are there. */
  boolean add(Collection<Reference> keys) {
    try {
      for (Reference key : keys) {
        for (int number = 1; !isMade(file(key, number)); number++) {
          continue;
        }
      }
      Durable.syncFolders(folder);
      return true;
    } catch (IOException noError) {
      return false;
    }
  }

  /** For a key that is used up, perhaps from another folder. Mostly it has one. */
  void addIfLacking(Reference key) {
    try {
      for (int number = 1; !isOne(file(key, number)); number++) {
        continue;
      }
    } catch (IOException lacking) {
      add(List.of(key));
    }
  }

  private Path file(Reference key, int number) {
    return folder.resolve(name + "-" + key.bytes() + "." + number);
  }

  /** Once for the folder. */
  synchronized void addEarlier(Supplier<List<Reference>> keys) {
    Path mark = folder.resolve("books").resolve(name + ".fenced");
    if (!hasEarlierKeys && !Files.exists(mark) && add(keys.get())) {
      Caches.replace(mark, List.of());
    }
    hasEarlierKeys = true;
  }

  /** False if an old program's attempt has that name. */
  private boolean isMade(Path file) throws IOException {
    try {
      if (!isLinked(file)) {
        Durable.create(file, FENCE);
        model = file;
      }
      return true;
    } catch (FileAlreadyExistsException taken) {
      return isOne(file);
    }
  }

  private boolean isLinked(Path file) throws FileAlreadyExistsException {
    try {
      return model != null && Files.createLink(file, model) != null;
    } catch (FileAlreadyExistsException taken) {
      throw taken;
    } catch (IOException tooManyLinks) {
      return false;
    }
  }
}
