package tidewater.iso20022;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import tidewater.Address;
import tidewater.Book;
import tidewater.Outbox.Key;
import tidewater.Reference;

/**
 * Holds back a repeat that has gained or lost an id.
 *
 * <p>An order claims the next free key of each of its {@link Alias}es, so of two twins that race, the
 * ledger lets one through. It claims none if a holder of that alias has the same kinds of ids, since that
 * holder stops the same twins. So thousands of payments with one EndToEndId need not take turns.
 */
final class Aliases {
  private final Books books;
  private final EarlierPayments earlier;
  /** Empty for a rejection that an accepted loss has undone. Its {@link Marks} hold back its twins. */
  private final Map<Key, Optional<Precedent>> holders = new ConcurrentHashMap<>();
  private final Map<Key, Book.Found> asked = new ConcurrentHashMap<>();

  Aliases(Books books, EarlierPayments earlier) {
    this.books = books;
    this.earlier = earlier;
  }

  /** Asks for the holders now, so that a whole group's come in one call. A payroll has them for every transaction. */
  void lookAhead(Copy copy) throws IOException, InterruptedException {
    if (copy.reference().isEmpty() || books.hasEntry(books.searched().get(0), Reference.of(copy.reference()))) {
      return;
    }
    for (Alias alias : Alias.allOf(copy.ids(), copy.sum())) {
      for (Address wallet : books.searched()) {
        var key = new Key(wallet, alias.key(0));
        if (!holders.containsKey(key) && !asked.containsKey(key) && books.hasEntry(wallet, key.key())) {
          books.searchLedger(wallet, key.key()).ifPresent(it -> asked.put(key, it));
        }
      }
    }
  }

  /** The keys that the transaction's payment must claim. Throws CancellationException if it has a twin. */
  List<Key> keysToPay(Copy copy) throws IOException, InterruptedException {
    earlier.objectionTo(copy).ifPresent(Aliases::holdBack);
    return keysFor(copy, (holder, alias) -> holder.standsForATwinOf(copy, alias));
  }

  /**
   * The same for its rejection. A rejected twin with the same kinds of ids does not stop that: it has the same
   * key, and so stands for no payment. It is another spelling, which may have come first after a loss.
   */
  List<Key> keysToReject(Copy copy) throws IOException, InterruptedException {
    earlier.objectionTo(copy).ifPresent(Aliases::holdBack);
    return keysFor(copy, (holder, alias) -> holder.standsForATwinOf(copy, alias) && (holder.isPaid() || !holder.hasTheSameKindsOfIds(copy)));
  }

  /** The keys that would hold back its twins from now on, whichever it has already. */
  List<Key> keysToGuard(Copy copy) throws IOException, InterruptedException {
    return keysFor(copy, (holder, alias) -> false);
  }

  private List<Key> keysFor(Copy copy, BiPredicate<Precedent, Alias> isInTheWay) throws IOException, InterruptedException {
    var keys = new ArrayList<Key>();
    for (Alias alias : Alias.allOf(copy.ids(), copy.sum())) {
      for (Address wallet : books.searched()) {
        nextKey(copy, alias, wallet, isInTheWay).filter(it -> books.claimed().contains(wallet)).ifPresent(keys::add);
      }
    }
    return keys;
  }

  private Optional<Key> nextKey(Copy copy, Alias alias, Address wallet, BiPredicate<Precedent, Alias> isInTheWay)
      throws IOException, InterruptedException {
    boolean isCovered = false;
    for (int number = 0; ; number++) {
      var key = new Key(wallet, alias.key(number));
      if (!isTaken(key)) {
        return isCovered ? Optional.empty() : Optional.of(key);
      }
      Precedent holder = holders.get(key).orElse(null);
      if (holder == null) {
        continue;
      }
      if (isInTheWay.test(holder, alias)) {
        holdBack(holder.objection());
      }
      isCovered |= holder.hasTheSameKindsOfIds(copy);
    }
  }

  private boolean isTaken(Key key) throws IOException, InterruptedException {
    // A key that only this folder knows is free for other gateways, so no order may pass over it.
    // And the folder's undone answer must not hide whoever holds the key now.
    if (!holders.containsKey(key) && books.hasEntry(key.wallet(), key.key())) {
      Book.Found early = asked.remove(key);
      Optional<Book.Found> found = early == null ? books.searchLedger(key.wallet(), key.key()) : Optional.of(early);
      if (found.isPresent()) {
        holders.put(key, found.get().await().record().map(Precedent::of));
      }
    }
    return holders.containsKey(key);
  }

  private static void holdBack(String objection) {
    throw new CancellationException(objection);
  }
}
