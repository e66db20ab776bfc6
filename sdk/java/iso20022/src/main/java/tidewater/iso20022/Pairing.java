package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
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
  private static final Pattern PAIR = Pattern.compile("tw1[0-9a-z]{58} [0-9a-f]{64}");
  private static final String ANOTHER_BANK =
      "this outbox was begun with another wallet or salt; put those back in the settings";

  /** Fails if the outbox has been used with others. Settings that are refused leave no trace. */
  void check() throws IOException {
    Path note = folder.resolve(network + ".bank");
    String text = wallet + " " + memos.fingerprint();
    if (Files.exists(note) && pairIn(note).isEmpty()) {
      Files.deleteIfExists(note);
    }
    if (!Files.exists(note)) {
      checkOrders();
      keep(note, withChecksum(text));
    }
    if (!pairIn(note).equals(Optional.of(text))) {
      throw new IOException(ANOTHER_BANK);
    }
  }

  /** Empty if it is damaged. Earlier releases wrote no checksum. */
  private static Optional<String> pairIn(Path note) throws IOException {
    String line = Files.readString(note, ISO_8859_1).strip();
    var pair = PAIR.matcher(line);
    return pair.lookingAt() && List.of(pair.group(), withChecksum(pair.group())).contains(line) ? Optional.of(pair.group()) : Optional.empty();
  }

  private static String withChecksum(String pair) {
    return pair + " " + Bytes.fromText(pair).sha256();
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
