package tidewater;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads the orders that releases without books kept in an outbox's folder, as {@code
 * NETWORK-WALLET-REFERENCE.ATTEMPT}. Some of their final answers are nowhere else.
 */
record OldOrders(Client client, Path folder, Address wallet) {
  /** Ends the files of the one release that did not call every rejection final. */
  private static final String FORMAT_MARK = "format-2";

  /**
   * The latest attempt at a reference.
   *
   * @param isEarly whether its release called every rejection final
   * @param wasTold whether a caller has heard that it was rejected for good
   */
  record Filed(Transfer transfer, boolean isEarly, boolean wasTold) {}

  List<Reference> references() throws IOException {
    var references = new ArrayList<Reference>();
    String prefix = prefix();
    try (var files = Files.newDirectoryStream(folder, prefix + "[0-9a-f]".repeat(2 * Reference.SIZE) + ".0")) {
      for (Path file : files) {
        String digits = file.getFileName().toString().substring(prefix.length(), prefix.length() + 2 * Reference.SIZE);
        references.add(new Reference(Bytes.fromHex(digits)));
      }
    } catch (DirectoryIteratorException error) {
      throw error.getCause();
    } catch (NoSuchFileException newFolder) {
      // It has no old files.
    }
    return references;
  }

  /** Empty if there is none, or if the wallet only takes part in it, as a provider does. */
  Optional<Filed> latest(Reference reference) throws IOException {
    String stem = prefix() + reference.bytes() + ".";
    if (!exists(folder.resolve(stem + 0))) {
      return Optional.empty();
    }
    int attempt = 0;
    while (exists(folder.resolve(stem + (attempt + 1))) && !Fences.isOne(folder.resolve(stem + (attempt + 1)))) {
      attempt++;
    }
    return Optional.of(read(folder.resolve(stem + attempt), reference, attempt)).filter(it -> Payers.include(wallet, it.transfer));
  }

  /**
   * The final answer that its release gave, or would have given.
   *
   * @param known spares a call, if the book has shown what has become of it
   */
  Optional<Book.Use> answerOf(Filed filed, Optional<Book.Use> known) throws InterruptedException {
    Book.Use use = known.isPresent() ? known.get() : lookUp(filed);
    boolean isFinal = filed.wasTold || use.isPaid() || filed.isEarly && use.record().isPresent();
    return Optional.of(use).filter(it -> isFinal);
  }

  private Book.Use lookUp(Filed filed) throws InterruptedException {
    TransferId id = filed.transfer.id();
    // Once the book is open, the ledger rejects what claims by its deadline. Nothing stops any other.
    boolean mayBePaid = !OldClaims.hasOne(filed.transfer) && id.deadline().isBefore(client.now().plus(Answer.BEYOND_ANY_LIFETIME));
    boolean isOpen = !filed.wasTold && !mayBePaid && id.deadline().isAfter(client.now());
    Optional<LogRecord> record = isOpen ? client.reads.loggedSoFar(id) : client.reads.loggedInTheEnd(id);
    return new Book.Use(id, record.filter(it -> !it.receipt().outcome().isAboutAClaim()));
  }

  private String prefix() {
    return client.genesis().network() + "-" + wallet + "-";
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

  private static Filed read(Path path, Reference reference, int attempt) throws IOException {
    String digits = reference.bytes().toString();
    try {
      String text = Files.readString(path);
      return text.lines()
          .filter(line -> line.contains(digits))
          .map(Transfer::parse)
          .filter(it -> it.order().reference().equals(reference))
          .findFirst()
          .map(it -> new Filed(it, !text.strip().endsWith(FORMAT_MARK), attempt > 0 && it.missing().isEmpty()))
          .orElseThrow(() -> new IllegalArgumentException("it has no order with that reference"));
    } catch (IllegalArgumentException error) {
      throw new IOException(path + " is damaged: " + error.getMessage());
    }
  }
}
