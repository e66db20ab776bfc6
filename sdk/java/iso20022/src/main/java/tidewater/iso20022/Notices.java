package tidewater.iso20022;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import tidewater.Address;
import tidewater.Book;
import tidewater.Bytes;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Reference;
import tidewater.TidewaterException;

/**
 * Keeps two gateways from signing at the same time unless they claim in a common book. Only there can the
 * ledger decide between them.
 *
 * <p>The ledger's time is cut into periods. A gateway first has a <em>notice</em> for the present period in
 * its wallet's book: a note that names the books in which it claims. Then it reads the other wallets' notices
 * for this period and its two neighbours, so of two that start together, one at least sees the other. Its
 * orders end within the next period. So whatever was signed under an older notice is in the books by now.
 */
final class Notices {
  private static final Duration PERIOD = Duration.ofMinutes(10);
  /** A long run gives notice again after this, while its orders still have time. */
  private static final Duration RENEWAL = PERIOD.dividedBy(4);
  /** Longer than a reading of a book may lag behind the ledger. */
  private static final Duration MARGIN = Duration.ofMinutes(2);

  private final Bank bank;
  private final Books books;
  private volatile Given given;
  private String failure;

  private record Given(Instant until, long nanos) {}

  Notices(Bank bank, Books books) {
    this.bank = bank;
    this.books = books;
  }

  static long periodOf(Instant time) {
    return time.getEpochSecond() / PERIOD.toSeconds();
  }

  static Reference keyOf(long period) {
    return Reference.of("gateway notice " + period);
  }

  /** The last deadline for an order whose searches begin after this call. Empty if it must {@link #give} notice. */
  Optional<Instant> until() {
    return Optional.ofNullable(given).filter(it -> System.nanoTime() - it.nanos < RENEWAL.toNanos()).map(Given::until);
  }

  /** Gives {@link #until}, or throws CancellationException. One failure stands for a whole run. */
  synchronized Instant give() throws InterruptedException {
    try {
      if (failure == null && until().isEmpty()) {
        given = new Given(giveAnew(), System.nanoTime());
      }
    } catch (NoReceiptException | IOException | TidewaterException | UncheckedIOException error) {
      failure = "the bank's book cannot be used: " + (error instanceof NoReceiptException.Refused it ? it.reason() : error.getMessage());
    } catch (CancellationException objection) {
      failure = objection.getMessage();
    }
    if (failure != null) {
      throw new CancellationException(failure);
    }
    return given.until;
  }

  private Instant giveAnew() throws NoReceiptException, IOException, InterruptedException {
    bank.wallets().enrol();
    books.openGroupWallets();
    long period = periodOf(books.reading.patientlyGet(() -> Clocks.readLedger(bank).time()));
    // A gateway that is refused must leave no notice, or it would stop the one that is paying.
    checkOthers(period);
    Address own = books.claimed().get(0);
    if (books.search(own, keyOf(period)).isEmpty()) {
      Address group = books.claimed().get(books.claimed().size() - 1);
      Order note = bank.client().note(bank.payer().claimants().get(0), keyOf(period)).withMemo(Bytes.fromText(group.toString()));
      try {
        bank.outbox().submit(note, bank.payer()::signAlone);
      } catch (NoReceiptException.ReferenceInUse byAnotherRun) {
        // Its notice is checked next.
      }
    }
    if (!books.claimed().containsAll(claimedBy(own, period))) {
      throw new CancellationException("put the group wallet first in other_wallets, or wait until " + startOf(period + 1));
    }
    checkOthers(period);
    return startOf(period + 2).minus(MARGIN);
  }

  private void checkOthers(long period) throws IOException, InterruptedException {
    books.catchUpOthers();
    for (Address wallet : books.searched().subList(1, books.searched().size())) {
      for (long near = period + 1; near >= period - 1; near--) {
        List<Address> theirs = claimedBy(wallet, near);
        if (!theirs.isEmpty() && Collections.disjoint(theirs, books.claimed())) {
          throw new CancellationException("other_wallets must begin with the key file of " + theirs.get(theirs.size() - 1));
        }
      }
    }
  }

  /** Empty if the wallet has no notice for the period. An accepted loss may have undone the name of its group wallet. */
  private List<Address> claimedBy(Address wallet, long period) throws IOException, InterruptedException {
    Optional<Book.Found> notice = books.search(wallet, keyOf(period));
    if (notice.isEmpty()) {
      return List.of();
    }
    Optional<String> group = notice.get().await().record().map(it -> it.transfer().order().memo().toText());
    try {
      return List.of(wallet, group.map(Address::parse).orElse(wallet));
    } catch (IllegalArgumentException byAnotherProgram) {
      return List.of(wallet);
    }
  }

  private static Instant startOf(long period) {
    return Instant.EPOCH.plus(PERIOD.multipliedBy(period));
  }
}
