package tidewater;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * Pays each reference at most once, across crashes, even if the folder is lost or has a rival.
 *
 * <p>The ledger keeps a {@link Book} of the references that each wallet has used. An outbox searches its
 * copy of that, and signs the head of what it has searched. The ledger pays only if no later entry has
 * the reference. So a lost or old folder costs time, and never money.
 *
 * <p>A reference belongs to a payment's payers: the debited wallets that were given to {@link
 * Client#readAs} or {@link Client#payAs}. If there is none, every debited wallet is a payer.
 *
 * <p>Keep one for all your payments, which then share its copies. Threads and processes may share
 * a folder, also with the other SDKs and the command line (sdk/README.md).
 */
public final class Outbox {
  private final Client client;
  private final Path folder;
  private final Optional<Duration> horizon;
  private final Map<Address, Book> books = new ConcurrentHashMap<>();

  /** A payment that is under way. */
  public interface Started {
    /** Ends as {@link #submit} does. */
    Receipt await() throws NoReceiptException, IOException, InterruptedException;
  }

  /** A reference that is used up. Its records are fetched together with those of other searches. */
  public interface LookUp {
    Answer await() throws IOException, InterruptedException;
  }

  /** A key in the book of one of an order's signers. */
  public record Key(Address wallet, Reference key) {}

  /** With a new folder, the first payment from a wallet waits until its whole book has been read. */
  public Outbox(Client client, Path folder) {
    this(client, folder, Optional.empty());
  }

  /**
   * With a new folder, it reads only this last stretch of time. An older reference can then be paid again.
   * It applies only when the folder first meets a wallet, so no copy ever gets shorter.
   */
  public Outbox(Client client, Path folder, Duration horizon) {
    this(client, folder, Optional.of(horizon));
    if (horizon.isNegative()) {
      throw new IllegalArgumentException("a horizon cannot be negative");
    }
  }

  private Outbox(Client client, Path folder, Optional<Duration> horizon) {
    this.client = client;
    this.horizon = horizon;
    this.folder = folder.toAbsolutePath();
  }

  /**
   * Submits the order, or returns the receipt that its reference already has. A receipt is final for
   * the reference, and so is {@link NoReceiptException.ReferenceInUse}. Any other exception means "not
   * paid so far": call again with the same reference, or {@link #cancel} it.
   *
   * @param sign adds every signature, also those of other parties. It is called again if the order has
   *     gone stale. If it throws, a party may still hold a complete copy
   * @throws ForbiddenException if the client may not read a payer's wallet
   */
  public Receipt submit(Order order, UnaryOperator<Transfer> sign)
      throws NoReceiptException, IOException, InterruptedException {
    return payment(order, List.of(), sign).receipt(new PaymentGroup());
  }

  /**
   * Uses up the reference by a note, so that no order under it can be paid any more.
   *
   * @return whichever came first: that note, a rejection or a payment
   * @throws NoReceiptException.ReferenceInUse if it names a hold, which may yet be settled, or another's transfer
   */
  public Book.Use cancel(Wallet wallet, Reference reference) throws NoReceiptException, IOException, InterruptedException {
    Order note = client.note(wallet, reference).withMemo(Answer.CANCELLED_MEMO);
    Answer answer = payment(note, List.of(), it -> it.signedBy(wallet.signer())).await(new PaymentGroup());
    if (answer.kind() == Answer.Kind.HELD || answer.kind() == Answer.Kind.CONFLICT) {
      throw new NoReceiptException.ReferenceInUse(answer.use().id(), "it has used up the reference, and may move money; look it up");
    }
    return answer.use();
  }

  /** For thousands of payments a second, from a few threads with a group each. */
  public final class Group {
    private final PaymentGroup payments = new PaymentGroup();

    /** As {@link Outbox#submit}, but nothing happens until {@link #start}. */
    public Started add(Order order, UnaryOperator<Transfer> sign) throws NoReceiptException {
      return add(order, List.of(), sign);
    }

    /** The order also uses up {@code others}. If one of them is taken, that ends as its reference in use would. */
    public Started add(Order order, List<Key> others, UnaryOperator<Transfer> sign) throws NoReceiptException {
      Payment payment = payment(order, others, sign);
      payments.add(payment);
      return () -> payment.receipt(payments);
    }

    /** Signs and sends the orders whose references are free. */
    public void start() throws IOException, InterruptedException {
      payments.start();
    }
  }

  public Group group() {
    return new Group();
  }

  /**
   * The transfer by which the wallet has used up a reference, through any folder. It may be a note, a
   * hold or another wallet's, and one that an accepted loss has undone is left out. So its receipt does not
   * say whether the reference was paid: {@link #lookUp} does.
   *
   * @param wallet a payer, or the signer of a hold's end
   */
  public Optional<Transfer> find(Address wallet, Reference reference) throws IOException {
    try {
      book(wallet).catchUp();
      Optional<LookUp> found = lookUp(reference, List.of(wallet), Optional.empty());
      Optional<LogRecord> record = found.isPresent() ? found.get().await().use().record() : Optional.empty();
      // A receipt does not cover the signatures, so a liar may have altered those.
      boolean isSound = record.stream().allMatch(it -> it.transfer().missing().isEmpty());
      return (isSound ? record : client.reads.logged(record.get().transfer().id().bytes())).map(LogRecord::transfer);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /**
   * The final answer for a reference of these wallets, or empty if none of them has used it so far. It
   * searches copies that are up to 10 s old, so first call {@link Book#catchUp} on each.
   *
   * @param group one of them, in whose book the others claim their references too
   */
  public Optional<LookUp> lookUp(Reference reference, List<Address> wallets, Optional<Address> group)
      throws IOException, InterruptedException {
    var used = new ArrayList<Sighting>();
    for (Address wallet : wallets) {
      Optional.of(book(wallet).sightAll(reference)).filter(Sighting::isUsed).ifPresent(used::add);
    }
    var question = new Answer.Question(reference, List.copyOf(wallets), group, Optional.empty());
    return Optional.<LookUp>of(() -> Sighting.answer(question, used)).filter(it -> !used.isEmpty());
  }

  /** That of any wallet which the client may read. */
  public Book book(Address wallet) {
    return books.computeIfAbsent(wallet, it -> new Book(client, folder, it, horizon));
  }

  private Payment payment(Order order, List<Key> others, UnaryOperator<Transfer> sign) throws NoReceiptException {
    // Only a network's own validators can say what has expired on it.
    if (!order.network().equals(client.genesis().network())) {
      throw new NoReceiptException.Refused(order.signedBy().id(), "wrong_network");
    }
    order.signers().forEach(client::readFor);
    var keys = new LinkedHashMap<Book, List<Reference>>();
    for (Address payer : Payers.of(order, client::actsFor)) {
      keys.put(book(payer), new ArrayList<>(List.of(order.reference())));
    }
    for (Key other : others) {
      keys.computeIfAbsent(book(other.wallet), it -> new ArrayList<>()).add(other.key);
    }
    return new Payment(client, order, keys, sign, false);
  }
}
