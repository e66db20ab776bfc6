package tidewater;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Pays each reference at most once, however often the caller crashes and repeats itself.
 *
 * <p>An order is on disk before anyone signs it, and a repeat takes that order up again. A new one
 * takes its place only when f+1 validators have signed that it expired. Threads and processes may
 * share a folder, also with the other SDKs and the command line (docs/formats.md).
 */
public final class Outbox {
  private final Client client;
  private final Path folder;

  /** The order that holds a reference for one wallet. */
  private record Held(Transfer transfer, Optional<Receipt> receipt) {}

  public Outbox(Client client, Path folder) {
    this.client = client;
    this.folder = folder.toAbsolutePath();
  }

  /**
   * Submits the order, or returns the receipt that its reference already has.
   *
   * @param sign adds every signature, also those of other parties. If it throws, a party may still
   *     hold a complete copy: {@link #find} tells when the payment is certain to have failed.
   * @throws NoReceiptException as {@link Client#submit}, or if the reference names other contents
   */
  public Receipt submit(Order order, UnaryOperator<Transfer> sign)
      throws NoReceiptException, IOException, InterruptedException {
    // Only a network's own validators can say what has expired on it.
    if (!order.network().equals(client.genesis().network())) {
      throw new NoReceiptException.Refused(order.signedBy().id(), "wrong_network");
    }
    Duration lifetime = lifetimeOf(order);
    while (true) {
      Transfer fresh = order.withDeadline(client.now().plus(lifetime)).signedBy();
      Transfer stored = fresh;
      // All writers go through the wallets in the same order. So an order that is found under one
      // is under the earlier ones too, and can be taken up.
      for (Address wallet : walletsOf(order)) {
        Held held = storeUnder(wallet, stored);
        if (held.receipt.isPresent()) {
          return held.receipt.get();
        }
        stored = held.transfer;
      }
      if (stored.id().equals(fresh.id())) {
        return send(stored, sign);
      }
      try {
        // If a key was replaced meanwhile, the stored order cannot be signed, and must run out.
        boolean canSign = stored.order().signers().equals(order.signers());
        return canSign ? send(stored, sign) : client.resolve(stored.id());
      } catch (NoReceiptException.Expired neverTookEffect) {
        // The next attempt takes its place.
      }
    }
  }

  /**
   * No more than the network allows. The order may have been dated by a later time than this client
   * knows (K7), and a stored deadline holds the reference until it has passed.
   */
  private Duration lifetimeOf(Order order) {
    Duration left = Duration.between(client.now(), order.deadline());
    Duration longest = client.maxDeadlineAhead();
    return left.compareTo(longest) < 0 ? left : longest;
  }

  /**
   * The latest order under a reference, without signatures. {@link Client#resolve} its id.
   *
   * @param wallet any that the order debits, or its first signer
   */
  public Optional<Transfer> find(Address wallet, Reference reference) throws IOException {
    Path path = path(wallet, reference, latestAttempt(wallet, reference));
    return exists(path) ? Optional.of(read(path)) : Optional.empty();
  }

  /** Those for which the order uses up its reference: the debited ones, and the first signer. */
  private static Set<Address> walletsOf(Order order) {
    var wallets = new TreeSet<>(Comparator.comparing(Address::toString));
    wallets.add(order.signers().get(0).wallet());
    order.action().legs().forEach(leg -> wallets.add(leg.from()));
    return wallets;
  }

  private Held storeUnder(Address wallet, Transfer wanted)
      throws NoReceiptException, IOException, InterruptedException {
    Reference reference = wanted.order().reference();
    for (int attempt = latestAttempt(wallet, reference); ; attempt++) {
      Transfer stored = storeIfAbsent(path(wallet, reference, attempt), wanted);
      try {
        boolean isOurs = stored.id().equals(wanted.id());
        return isOurs ? new Held(stored, Optional.empty()) : takeUp(stored, wanted.order());
      } catch (NoReceiptException.Expired neverTookEffect) {
        // The next attempt takes its place.
      }
    }
  }

  private Held takeUp(Transfer stored, Order wanted)
      throws NoReceiptException, InterruptedException {
    Optional<LogRecord> settled;
    try {
      settled = client.lookup(stored.id());
    } catch (UnavailableException tooFewAnswers) {
      settled = Optional.empty();
    }
    Order first = stored.order();
    if (!first.action().equals(wanted.action()) || !first.memo().equals(wanted.memo())) {
      throw new NoReceiptException.ReferenceInUse(stored.id());
    }
    return new Held(stored, settled.map(LogRecord::receipt));
  }

  private Receipt send(Transfer stored, UnaryOperator<Transfer> sign)
      throws NoReceiptException, InterruptedException {
    Transfer signed = sign.apply(stored);
    if (!signed.id().equals(stored.id())) {
      throw new IllegalArgumentException("a signer returned another order than it was given");
    }
    return client.submit(signed);
  }

  private int latestAttempt(Address wallet, Reference reference) throws IOException {
    int attempt = 0;
    while (exists(path(wallet, reference, attempt + 1))) {
      attempt++;
    }
    return attempt;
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

  private Path path(Address wallet, Reference reference, int attempt) {
    Bytes network = client.genesis().network();
    return folder.resolve(network + "-" + wallet + "-" + reference.bytes() + "." + attempt);
  }

  /** A hard link appears whole or not at all, and never replaces a file: the first writer wins. */
  private Transfer storeIfAbsent(Path path, Transfer transfer) throws IOException {
    Files.createDirectories(folder);
    Path scratch = Files.createTempFile(folder, ".tmp", "");
    try {
      Files.writeString(scratch, transfer + "\n");
      try (var file = FileChannel.open(scratch, WRITE)) {
        file.force(true);
      }
      Files.createLink(path, scratch);
    } catch (FileAlreadyExistsException earlier) {
      // Its writer may have died before the sync below.
    } finally {
      Files.delete(scratch);
    }
    // Every folder on the way may be new.
    for (Path each = folder; each != null && Files.isWritable(each); each = each.getParent()) {
      try (var directory = FileChannel.open(each, READ)) {
        directory.force(true);
      }
    }
    return read(path);
  }

  private static Transfer read(Path path) throws IOException {
    try {
      return Transfer.parse(Files.readString(path));
    } catch (IllegalArgumentException error) {
      throw new IOException(path + " is damaged: " + error.getMessage());
    }
  }
}
