package tidewater.iso20022;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Order;
import tidewater.Transfer;

/**
 * Keeps a bank's wallet and its salt together, for as long as an outbox lasts. Orders are found by
 * the wallet and recognized by the salt, so with another of either a repeat would look like a new
 * payment, or like somebody else's.
 */
record Pairing(Path folder, Bytes network, Address wallet, Memo memos) {
  private static final String ANOTHER_SALT =
      "it was begun with another salt; put that one back in the settings";
  private static final String ANOTHER_WALLET =
      "this salt was used with another wallet; put that one back in the settings";

  /** A file that says what one of the two belongs to. Its name is synced with the first order. */
  private record Note(Path path, String text, String otherwise) {
    void check() throws IOException {
      if (!Files.notExists(path) && !Files.readString(path).strip().equals(text)) {
        throw new IOException(otherwise);
      }
    }

    void keep() throws IOException {
      Path scratch = Files.createTempFile(path.getParent(), ".tmp", "");
      try {
        Files.createLink(path, Files.writeString(scratch, text + "\n", WRITE, SYNC));
      } catch (FileAlreadyExistsException earlier) {
        check(); // The first writer wins.
      } finally {
        Files.delete(scratch);
      }
    }
  }

  /** Fails if either was used with another. Settings that are refused do not tie the wallet. */
  void check() throws IOException {
    String salt = memos.fingerprint().toString();
    var ofWallet = new Note(path(wallet + ".salt"), salt, ANOTHER_SALT);
    var ofSalt = new Note(path(salt + ".wallet"), wallet.toString(), ANOTHER_WALLET);
    boolean isNoted = Files.exists(ofWallet.path) && Files.exists(ofSalt.path);
    ofWallet.check();
    ofSalt.check();
    if (!isNoted) {
      checkOrders();
      // A rival or a kill may leave only the first. A bank can give up a salt, but not its wallet.
      ofSalt.keep();
      ofWallet.keep();
    }
  }

  /** The outbox may be older than the notes, or have been restored without them. */
  private void checkOrders() throws IOException {
    String mismatch = null;
    try (var paths = Files.newDirectoryStream(Files.createDirectories(folder), network + "-*.0")) {
      for (Path path : paths) {
        Order order;
        try {
          order = Transfer.parse(new String(Files.readAllBytes(path))).order();
        } catch (IllegalArgumentException damaged) {
          continue; // That holds up only its own UETR.
        }
        if (Memo.showsASalt(order)) {
          boolean hasWallet = order.action().legs().get(0).from().equals(wallet);
          if (hasWallet != memos.hasMade(order)) {
            mismatch = hasWallet ? ANOTHER_SALT : ANOTHER_WALLET;
          } else if (hasWallet) {
            return;
          }
        }
      }
    } catch (DirectoryIteratorException error) {
      throw error.getCause();
    }
    if (mismatch != null) {
      throw new IOException(mismatch);
    }
  }

  private Path path(String name) {
    return folder.resolve(network + "-" + name);
  }
}
