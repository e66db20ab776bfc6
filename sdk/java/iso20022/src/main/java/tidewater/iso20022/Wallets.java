package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import tidewater.Address;

/**
 * The wallets from which a bank's gateways have paid. The ledger pays a reference once for each wallet, and
 * does not know whose they are.
 *
 * @param file has a line for each wallet that has paid on this machine, and each name of its bank
 * @param names this bank's
 * @param listed the other wallets that the settings give
 */
record Wallets(Path file, Address own, Set<String> names, Set<Address> listed) {
  Set<Address> others() throws IOException {
    var others = new LinkedHashSet<>(listed);
    for (String line : lines()) {
      String[] words = line.split(" ", 2);
      try {
        if (words.length == 2 && names.contains(words[1])) {
          others.add(Address.parse(words[0]));
        }
      } catch (IllegalArgumentException damaged) {
        throw new IOException(file + " is damaged");
      }
    }
    others.remove(own);
    return others;
  }

  /**
   * Comes before the first signature. It notes this wallet and then looks for others, so of two gateways
   * that start together on one machine, one at least sees that its settings leave the other out.
   */
  void enrol() throws IOException {
    checkListed();
    noteOwn();
    checkListed();
  }

  private void checkListed() throws IOException {
    for (Address other : others()) {
      if (!listed.contains(other)) {
        throw new CancellationException("list in other_wallets: " + other);
      }
    }
  }

  private void noteOwn() throws IOException {
    for (String name : names) {
      if (!lines().contains(own + " " + name)) {
        Files.writeString(file, "\n" + own + " " + name + "\n", CREATE, APPEND, SYNC);
        try (var folder = FileChannel.open(file.toAbsolutePath().getParent(), READ)) {
          folder.force(true);
        }
      }
    }
  }

  private List<String> lines() throws IOException {
    return Files.notExists(file) ? List.of() : new String(Files.readAllBytes(file), UTF_8).lines().toList();
  }
}
