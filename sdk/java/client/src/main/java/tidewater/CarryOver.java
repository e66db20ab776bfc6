package tidewater;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Has the ledger keep the final answers that only this folder knows: those of an older release, and
 * rejections that an accepted loss has undone. Each gets a note that names its transfer.
 *
 * <p>Every step can be repeated, and no old file is changed, so a kill loses nothing. Until a note is
 * in the book, the folder answers for its key.
 */
final class CarryOver {
  private static final long RETRY_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int NOTES_AT_ONCE = 1024;

  private final Client client;
  private final Book book;
  /** Says that the old orders have been gone through. */
  private final Path mark;
  /** Null until the folder has been listed. */
  private volatile Boolean hasOldOrders;
  private List<Reference> unread;
  /** That of the copy when nothing was owed, or when that was last tried. */
  private volatile int generation = -1;
  /** Null if nothing is owed. */
  private volatile Long retryNanos;

  CarryOver(Client client, Book book, Path mark) {
    this.client = client;
    this.book = book;
    this.mark = mark;
  }

  boolean hasOldOrders() throws IOException {
    return hasOldOrders == null ? list() : hasOldOrders;
  }

  private synchronized boolean list() throws IOException {
    if (hasOldOrders == null) {
      boolean isMarked = Files.exists(mark);
      unread = isMarked ? List.of() : book.oldOrders.references();
      hasOldOrders = isMarked || !unread.isEmpty();
    }
    return hasOldOrders;
  }

  /** Call it before the wallet pays. It returns at once unless the book may have lost keys. */
  void run() throws IOException, InterruptedException {
    if (isDue()) {
      synchronized (this) {
        if (isDue()) {
          list();
          book.copy.search(List.of());
          book.fences.ifPresent(it -> it.addEarlier(book.copy::enteredKeys));
          int searched = book.copy.generation();
          boolean isDone = readOldOrders() & noteAll(lacking(List.copyOf(book.told.keys())));
          retryNanos = isDone ? null : Long.valueOf(System.nanoTime() + RETRY_NANOS);
          generation = searched;
        }
      }
    }
  }

  /** The late end of a hold enters no book (O4). So the folder and a note keep it. */
  void keepUnentered(Reference key, TransferId id) throws IOException, InterruptedException {
    book.told.add(Map.of(key, id.bytes()));
    if (!noteAll(List.of(key)) && retryNanos == null) {
      retryNanos = System.nanoTime() + RETRY_NANOS;
    }
  }

  private boolean isDue() {
    Long retry = retryNanos;
    return generation != book.copy.generation() || retry != null && System.nanoTime() - retry > 0;
  }

  /** A damaged file holds up only its own reference, and is tried again. */
  private boolean readOldOrders() throws IOException, InterruptedException {
    var answers = new HashMap<Reference, Bytes>();
    var damaged = new ArrayList<Reference>();
    for (Reference key : lacking(unread)) {
      try {
        answerToCarry(key).ifPresent(it -> answers.put(key, it.id().bytes()));
      } catch (IOException unreadable) {
        damaged.add(key);
      }
    }
    book.told.add(answers);
    if (!unread.isEmpty() && damaged.isEmpty()) {
      Caches.replace(mark, List.of());
    }
    unread = damaged;
    return damaged.isEmpty();
  }

  /** The book has every applied payment by itself. */
  private Optional<Book.Use> answerToCarry(Reference key) throws IOException, InterruptedException {
    OldOrders.Filed filed = book.oldOrders.latest(key).orElse(null);
    if (filed == null) {
      return Optional.empty();
    }
    boolean isPayment = !Payers.debitedBy(filed.transfer().order()).isEmpty();
    boolean mayBeRejected = filed.isEarly() || filed.wasTold();
    return isPayment && !mayBeRejected ? Optional.empty() : book.oldOrders.answerOf(filed, Optional.empty()).filter(it -> !(isPayment && it.isPaid()));
  }

  /** The caller's signers expect only their own orders, so it signs with the key that reads the wallet. */
  private boolean noteAll(List<Reference> owed) throws IOException, InterruptedException {
    Optional<Wallet> wallet = client.roster.passes.keyOf(book.wallet);
    boolean isNoted = owed.isEmpty() || wallet.isPresent();
    for (int from = 0; isNoted && from < owed.size(); from += NOTES_AT_ONCE) {
      isNoted = note(wallet.get(), owed.subList(from, Math.min(from + NOTES_AT_ONCE, owed.size())));
    }
    return isNoted;
  }

  private boolean note(Wallet wallet, List<Reference> keys) throws IOException, InterruptedException {
    var group = new PaymentGroup();
    var notes = new ArrayList<Payment>();
    for (Reference key : keys) {
      Order note = client.note(wallet, key).withMemo(Bytes.fromText(Sighting.CARRIED + book.told.idOf(key).orElseThrow()));
      notes.add(new Payment(client, note, Map.of(book, List.of(key)), it -> it.signedBy(wallet.signer()), true));
    }
    notes.forEach(group::add);
    group.start();
    try {
      for (Payment note : notes) {
        note.awaitEntry(group);
      }
      return true;
    } catch (NoReceiptException | IOException | RuntimeException stillOwed) {
      return false;
    }
  }

  private List<Reference> lacking(List<Reference> keys) throws InterruptedException {
    var used = book.copy.search(keys).used();
    return keys.stream().filter(it -> !used.containsKey(it)).toList();
  }
}
