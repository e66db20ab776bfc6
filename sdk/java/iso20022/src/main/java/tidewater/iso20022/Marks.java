package tidewater.iso20022;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewater.Book;
import tidewater.Bytes;
import tidewater.NoReceiptException;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Reference;

/**
 * Keeps a rejected transaction's twins from being paid after an accepted loss.
 *
 * <p>An outbox restores the keys of undone rejections, but neither their memos nor the payments that held
 * their {@link Aliases}. So before the gateway says RJCT, it uses up a <em>mark</em> for each alias: a key
 * that tells by itself which kinds of ids the rejected transaction had.
 *
 * <p>A transaction with the same kinds of ids is no twin, since the rejected one's own key stops that one. But
 * earlier releases also said AM05 under a paid key, which a loss frees. So an undone mark stops such
 * transactions too, unless it has a <em>companion</em>, which says that the key itself was rejected.
 */
final class Marks implements Batch.Starter<Marks.Owed> {
  private static final Status NOTED = Status.rejected(Refusal.REJECTED_BEFORE);

  private final Bank bank;
  private final Books books;

  record Owed(Reference mark, boolean hasCompanion) {}

  Marks(Bank bank, Books books) {
    this.bank = bank;
    this.books = books;
  }

  /** Whether a twin of it has been rejected, or maybe it has been itself. */
  boolean stopThePaymentOf(Copy copy) throws IOException, InterruptedException {
    if (isAnyNoted(ofTwins(copy))) {
      return true;
    }
    for (Reference mark : of(copy).toList()) {
      Optional<Book.Found> found = books.search(mark);
      if (found.isPresent() && books.search(companionOf(mark)).isEmpty() && found.get().await().record().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Whether a twin with other kinds of ids has been rejected. After a loss, that one needs the alias to be told again. */
  boolean stopTheRejectionOf(Copy copy) throws IOException, InterruptedException {
    List<Reference> own = of(copy).toList();
    return isAnyNoted(ofTwins(copy).stream().filter(it -> !own.contains(it)).toList()) && !areNoted(copy);
  }

  private boolean isAnyNoted(List<Reference> marks) throws IOException, InterruptedException {
    for (Reference mark : marks) {
      if (books.search(mark).isPresent()) {
        return true;
      }
    }
    return false;
  }

  boolean areNoted(Copy copy) throws IOException, InterruptedException {
    for (Reference mark : of(copy).toList()) {
      if (books.search(mark).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Whether they are noted, and no loss has undone them. Then none of its twins has been paid, or will be. */
  boolean stand(Copy copy) throws IOException, InterruptedException {
    for (Reference mark : of(copy).toList()) {
      Optional<Book.Found> found = books.search(mark);
      if (found.isEmpty() || found.get().await().record().isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** The same statuses, but a rejection is pending while one of its marks cannot be noted. */
  List<Status> note(Batch batch, List<Copy> copies, List<Status> statuses) throws InterruptedException {
    List<List<Reference>> owed =
        IntStream.range(0, copies.size()).mapToObj(at -> statuses.get(at).isRejected() ? of(copies.get(at)).toList() : List.<Reference>of()).toList();
    var marks = new LinkedHashMap<Reference, Boolean>();
    for (int at = 0; at < copies.size(); at++) {
      boolean isOfItsOwnKey = !statuses.get(at).reason().equals(Refusal.UETR_IN_USE.reason());
      owed.get(at).forEach(it -> marks.merge(it, isOfItsOwnKey, Boolean::logicalAnd));
    }
    List<Owed> notes = marks.entrySet().stream().map(it -> new Owed(it.getKey(), it.getValue())).toList();
    var endings = batch.settle(bank.outbox(), notes, Owed::mark, it -> List.of(), this).iterator();
    var noted = new HashMap<Reference, Status>();
    notes.forEach(it -> noted.put(it.mark, endings.next()));
    return IntStream.range(0, copies.size())
        .mapToObj(at -> owed.get(at).stream().map(noted::get).filter(Status::isPending).findFirst().orElse(statuses.get(at)))
        .toList();
  }

  /** The outbox restores only the keys whose use it has awaited, so that is done for another gateway's note too. */
  @Override
  public Settlement start(Owed owed, Outbox.Group group) throws NoReceiptException, IOException, InterruptedException {
    Reference mark = owed.mark;
    Optional<Book.Found> found = books.search(mark);
    if (found.isPresent()) {
      return () -> {
        found.get().await();
        return NOTED;
      };
    }
    Order note = bank.payer().note(mark, Bytes.EMPTY);
    var companions = books.claimed().stream().filter(it -> owed.hasCompanion).map(it -> new Outbox.Key(it, companionOf(mark)));
    // After a loss it would come too late: the rejection is undone, and a twin may be paid.
    Outbox.Started started =
        group.add(note, books.keysBeside(mark, companions.toList()), it -> {
          books.checkNoLoss();
          return bank.payer().signAlone(it);
        });
    return () -> {
      try {
        started.await();
      } catch (NoReceiptException.ReferenceInUse byAnotherGateway) {
        // That serves as well.
      }
      return NOTED;
    };
  }

  private static Reference companionOf(Reference mark) {
    return new Reference(Reference.of("gateway companion " + mark.bytes()).bytes());
  }

  private static List<Reference> ofTwins(Copy copy) {
    var marks = new ArrayList<Reference>();
    for (Alias alias : Alias.allOf(copy.ids(), copy.sum())) {
      for (boolean hasUetr : copy.hasUetr() ? List.of(false) : List.of(false, true)) {
        for (boolean hasTxId : alias.isTxId() ? List.of(true) : copy.ids().hasTransaction() ? List.of(false) : List.of(false, true)) {
          marks.add(alias.mark(hasUetr, hasTxId));
        }
      }
    }
    return marks;
  }

  private static Stream<Reference> of(Copy copy) {
    return Alias.allOf(copy.ids(), copy.sum()).stream().map(it -> it.mark(copy.hasUetr(), copy.ids().hasTransaction()));
  }
}
