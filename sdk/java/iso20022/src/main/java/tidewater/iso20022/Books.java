package tidewater.iso20022;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import tidewater.Address;
import tidewater.Answer;
import tidewater.Book;
import tidewater.ForbiddenException;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Outbox.Key;
import tidewater.Reference;
import tidewater.Wallet;

/**
 * The books of all the bank's wallets. The ledger pays a key once for each wallet, and does not know
 * whose they are. So a gateway searches them all, and claims in its own and in the group wallet's.
 */
final class Books {
  private static final String LOSS = "the members have accepted a loss; give it again";

  final Reading reading = new Reading();
  private final Bank bank;
  private final List<Address> searched = new ArrayList<>();
  private final List<Address> claimed;

  Books(Bank bank) throws IOException {
    this.bank = bank;
    searched.add(bank.payer().address());
    searched.addAll(bank.wallets().others());
    claimed = bank.payer().claimants().stream().map(Wallet::address).toList();
  }

  List<Address> searched() {
    return searched;
  }

  List<Address> claimed() {
    return claimed;
  }

  /** What an order under this reference must claim beside it. */
  List<Key> keysBeside(Reference reference, List<Key> aliases) {
    var keys = new ArrayList<>(aliases);
    claimed.stream().skip(1).forEach(wallet -> keys.add(new Key(wallet, reference)));
    return keys;
  }

  void catchUp() throws IOException, InterruptedException {
    reading.patiently(bank.outbox().book(searched.get(0))::catchUp);
    catchUpOthers();
  }

  void catchUpOthers() throws IOException, InterruptedException {
    for (Address wallet : searched.subList(1, searched.size())) {
      try {
        reading.patiently(bank.outbox().book(wallet)::catchUp);
      } catch (ForbiddenException closed) {
        throw new CancellationException("give other_wallets the key file of " + wallet);
      }
    }
  }

  /** An order's aliases follow from what the run has read. So it signs nothing once a loss has taken some of that away. */
  void checkNoLoss() {
    if (searched.stream().map(bank.outbox()::book).anyMatch(Book::hasLostEntries)) {
      throw new CancellationException(LOSS);
    }
  }

  /** A rejection that only this folder knows must stop other gateways too, even if this run pays nothing. */
  void carryOver() throws IOException, InterruptedException {
    for (Address wallet : claimed) {
      reading.patiently(bank.outbox().book(wallet)::carryOver);
    }
  }

  /**
   * Until a wallet's book is open, an older gateway can pay from it, and claims no alias. So this comes
   * before the {@link EarlierPayments} are read. The bank's own book is opened by its first notice.
   */
  void openGroupWallets() throws NoReceiptException, IOException, InterruptedException {
    for (Wallet wallet : bank.payer().claimants().subList(1, claimed.size())) {
      if (!reading.patientlyGet(bank.outbox().book(wallet.address())::isOpen)) {
        Order note = bank.client().note(wallet, Reference.random());
        bank.outbox().submit(note, it -> it.signedBy(wallet.signer()));
      }
    }
  }

  boolean hasEntry(Address wallet, Reference key) throws InterruptedException {
    return bank.outbox().book(wallet).hasEntry(key);
  }

  /** The final answer for a transaction's own key, from all the wallets. It is in the folder before it is given. */
  Optional<Reading.Question<Answer>> lookUp(Reference key) throws IOException, InterruptedException {
    Optional<Address> group = claimed.stream().skip(1).findFirst();
    return patiently(() -> bank.outbox().lookUp(key, searched, group).map(it -> it::await));
  }

  Optional<Book.Found> search(Address wallet, Reference key) throws IOException, InterruptedException {
    return this.<Book.Use>patiently(() -> bank.outbox().book(wallet).search(key).map(it -> it::await)).map(it -> it::ask);
  }

  /** Leaves out what only the folder knows. */
  Optional<Book.Found> searchLedger(Address wallet, Reference key) throws IOException, InterruptedException {
    return this.<Book.Use>patiently(() -> bank.outbox().book(wallet).searchLedger(key).map(it -> it::await)).map(it -> it::ask);
  }

  /** A payment from any of the wallets counts before a rejection. */
  Optional<Book.Found> search(Reference key) throws IOException, InterruptedException {
    Optional<Book.Found> best = Optional.empty();
    for (Address wallet : searched) {
      Optional<Book.Found> earlier = best;
      best = search(wallet, key).map(it -> earlier.isEmpty() ? it : paidOrFirst(earlier.get(), it)).or(() -> earlier);
    }
    return best;
  }

  private static Book.Found paidOrFirst(Book.Found first, Book.Found second) {
    return () -> {
      Book.Use one = first.await();
      Book.Use other = one.isPaid() ? one : second.await();
      return other.isPaid() ? other : one;
    };
  }

  /** If the record of what it has found cannot be fetched, it searches again. */
  private <T> Optional<Reading.Question<T>> patiently(Reading.Question<Optional<Reading.Question<T>>> search)
      throws IOException, InterruptedException {
    return reading.patientlyGet(search).map(found -> () -> {
      var first = new ArrayList<>(List.of(found));
      return reading.patientlyGet(() -> (first.isEmpty() ? search.ask().orElseThrow(() -> new CancellationException(LOSS)) : first.remove(0)).ask());
    });
  }
}
