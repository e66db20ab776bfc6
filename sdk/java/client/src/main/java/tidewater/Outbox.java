package tidewater;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * Pays each reference at most once, across crashes, even if the folder is lost or has a rival.
 *
 * <p>An order is on disk before anyone signs it, and a repeat takes that order up again. A new one
 * takes its place only when it is proven never to take effect. What other folders have paid is among
 * the wallets' debits, which are read before anything is signed. What they pay after that, the ledger
 * lets nobody pay again (E22).
 *
 * <p>A reference belongs to a payment's payers: the debited wallets that were given to {@link
 * Client#readAs} or {@link Client#payAs}. If there is none, every debited wallet is a payer.
 *
 * <p>Keep one for all your payments, which then share its readings. Threads and processes may share
 * a folder, also with the other SDKs and the command line (sdk/README.md).
 */
public final class Outbox {
  private final Client client;
  private final Path folder;
  private final OrderFiles files;
  private final Optional<Duration> horizon;
  private final Map<Address, Debits> debits = new ConcurrentHashMap<>();

  /** A payment that is under way. */
  public interface Started {
    /** Ends as {@link #submit} does. */
    Receipt await() throws NoReceiptException, IOException, InterruptedException;
  }

  /** With a new folder, the first payment from a wallet waits until all its debits have been read. */
  public Outbox(Client client, Path folder) {
    this(client, folder, Optional.empty());
  }

  /**
   * Reads and remembers only the debits of this last stretch of time, which bounds its memory. An
   * older reference is paid again if its order is not in the folder.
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
    this.files = new OrderFiles(this.folder, client.genesis().network());
  }

  /**
   * Submits the order, or returns the receipt that its reference already has. A receipt is final for
   * the reference. After an expiry, a refusal or an unknown outcome, call again with the same one.
   *
   * @param sign adds every signature, also those of other parties. If it throws, a party may still
   *     hold a complete copy: {@link #find} tells when the payment is certain to have failed.
   * @throws NoReceiptException as {@link Client#submit}, or if the reference names other contents
   * @throws ForbiddenException if the client may not read a payer's wallet
   */
  public Receipt submit(Order order, UnaryOperator<Transfer> sign)
      throws NoReceiptException, IOException, InterruptedException {
    return request(order, sign, files).start().await();
  }

  /**
   * For thousands of payments a second, from a few threads with a group each.
   *
   * <p>Its orders share one file and its syncs.
   */
  public final class Group {
    private final List<OutboxRequest> requests = new ArrayList<>();
    private final List<Started> started = new ArrayList<>();

    /** As {@link Outbox#submit}, but nothing happens until {@link #start}. */
    public Started add(Order order, UnaryOperator<Transfer> sign) throws NoReceiptException {
      int index = requests.size();
      requests.add(request(order, sign, files));
      return () -> {
        if (index >= started.size()) {
          throw new IllegalStateException("its group has not been started");
        }
        return started.get(index).await();
      };
    }

    /** Stores, signs and sends the new orders. A repeat is taken up when it is awaited. */
    public void start() throws IOException, InterruptedException {
      var unstarted = requests.subList(started.size(), requests.size());
      var dated = new HashMap<OutboxRequest, Transfer>();
      var begun = new HashMap<OutboxRequest, Started>();
      var wallets = new HashMap<Transfer, List<Address>>();
      var references = new HashSet<Reference>();
      Step preparing =
          request -> {
            Transfer fresh = request.prepare().orElse(null);
            if (fresh != null && references.add(fresh.order().reference())) {
              dated.put(request, fresh);
              wallets.put(fresh, Owners.filingWallets(fresh.order()));
            }
          };
      if (takeForEach(unstarted, preparing, begun)) {
        Set<Transfer> stored = files.storeTogether(wallets);
        dated.values().retainAll(stored);
        var fresh = unstarted.stream().filter(dated::containsKey).toList();
        takeForEach(fresh, request -> begun.put(request, request.start(dated.get(request))), begun);
      }
      for (OutboxRequest request : List.copyOf(unstarted)) {
        started.add(begun.getOrDefault(request, () -> request.start().await()));
      }
    }
  }

  private interface Step {
    void take(OutboxRequest request) throws NoReceiptException, IOException, InterruptedException;
  }

  /**
   * Keeps each failure for when its request is awaited. It gives up at an unknown outcome, or each of
   * the rest would wait out a dead network in its turn.
   */
  private static boolean takeForEach(List<OutboxRequest> requests, Step step, Map<OutboxRequest, Started> begun)
      throws InterruptedException {
    for (OutboxRequest request : requests) {
      try {
        step.take(request);
      } catch (NoReceiptException | IOException | RuntimeException failure) {
        begun.put(
            request,
            () -> {
              throw failure;
            });
        if (failure instanceof NoReceiptException.Unknown) {
          return false;
        }
      }
    }
    return true;
  }

  public Group group() {
    return new Group();
  }

  /**
   * Sends a payment past this folder's orders, as a rival with an empty folder would. The
   * ledger alone decides who has the reference.
   */
  public Started startUnfiled(Order order, UnaryOperator<Transfer> sign)
      throws NoReceiptException, IOException, InterruptedException {
    return request(order, sign, null).start();
  }

  /** Call it after many payments. It spares the next process reading them from the statements. */
  public void saveDebits() throws IOException, InterruptedException {
    for (Debits each : debits.values()) {
      each.saveWitnessed();
    }
  }

  /**
   * The transfer by which the wallet has used up a reference, through any folder, or else this folder's
   * latest order under it. {@link Client#resolve} its id. This reads the wallet's statements.
   *
   * @param wallet any that the order debits, or the signer of a hold's end
   */
  public Optional<Transfer> find(Address wallet, Reference reference) throws IOException {
    try {
      Optional<LogRecord> found = debitsOf(wallet).fetch(reference, Debits.Need.now(), Duration.ZERO);
      return found.isPresent()
          ? found.map(LogRecord::transfer)
          : files.latest(wallet, reference).map(OrderFiles.Filed::transfer);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private OutboxRequest request(Order order, UnaryOperator<Transfer> sign, OrderFiles files)
      throws NoReceiptException {
    return new OutboxRequest(client, files, this::debitsOf, order, sign);
  }

  private Debits debitsOf(Address wallet) {
    return debits.computeIfAbsent(wallet, it -> new Debits(client, folder, it, horizon));
  }
}
