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
 * Ties an outbox to one wallet and one salt, for as long as it lasts. Payments are found by the wallet
 * and recognized by the salt, so with another of either a repeat would look like a new payment, or
 * like somebody else's.
 */
record Pairing(Path folder, Bytes network, Address wallet, Memo memos) {
  private static final String ANOTHER_BANK =
      "this outbox was begun with another wallet or salt; put those back in the settings";

  /** Fails if the outbox has been used with others. Settings that are refused leave no trace. */
  void check() throws IOException {
    Path note = folder.resolve(network + ".bank");
    String text = wallet + " " + memos.fingerprint();
    if (!Files.exists(note)) {
      checkOrders();
      keep(note, text);
    }
    if (!Files.readString(note).strip().equals(text)) {
      throw new IOException(ANOTHER_BANK);
    }
  }

  private void keep(Path note, String text) throws IOException {
    Path scratch = Files.createTempFile(folder, ".tmp", "");
    try {
      Files.createLink(note, Files.writeString(scratch, text + "\n", WRITE, SYNC));
    } catch (FileAlreadyExistsException earlier) {
      // The first writer wins.
    } finally {
      Files.delete(scratch);
    }
  }

  /** The outbox of a release without books may be older than the note, or have been restored without it. */
  private void checkOrders() throws IOException {
    boolean hasOthers = false;
    try (var paths = Files.newDirectoryStream(Files.createDirectories(folder), network + "-*.0")) {
      for (Path path : paths) {
        Order order;
        try {
          order = Transfer.parse(new String(Files.readAllBytes(path)).split("\n", 2)[0]).order();
        } catch (IllegalArgumentException damaged) {
          continue; // That holds up only its own UETR.
        }
        if (Memo.showsASalt(order)) {
          if (order.action().legs().get(0).from().equals(wallet) && memos.hasMade(order)) {
            return;
          }
          hasOthers = true;
        }
      }
    } catch (DirectoryIteratorException error) {
      throw error.getCause();
    }
    if (hasOthers) {
      throw new IOException(ANOTHER_BANK);
    }
  }
}
