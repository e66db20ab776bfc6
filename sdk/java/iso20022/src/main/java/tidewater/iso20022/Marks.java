package tidewater.iso20022;

import java.io.IOException;
import java.util.HashMap;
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
 */
final class Marks implements Batch.Starter<Reference> {
  private static final Status NOTED = Status.rejected(Refusal.REJECTED_BEFORE);

  private final Bank bank;
  private final Books books;

  Marks(Bank bank, Books books) {
    this.bank = bank;
    this.books = books;
  }

  boolean showARejectedTwinOf(Copy copy) throws IOException, InterruptedException {
    for (Alias alias : Alias.allOf(copy.ids(), copy.sum())) {
      for (boolean hasUetr : copy.hasUetr() ? List.of(false) : List.of(false, true)) {
        for (boolean hasTxId : alias.isTxId() ? List.of(true) : copy.ids().hasTransaction() ? List.of(false) : List.of(false, true)) {
          if (books.search(alias.mark(hasUetr, hasTxId)).isPresent()) {
            return true;
          }
        }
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

  /** The same statuses, but a rejection is pending while one of its marks cannot be noted. */
  List<Status> note(Batch batch, List<Copy> copies, List<Status> statuses) throws InterruptedException {
    List<List<Reference>> owed =
        IntStream.range(0, copies.size()).mapToObj(at -> statuses.get(at).isRejected() ? of(copies.get(at)).toList() : List.<Reference>of()).toList();
    List<Reference> marks = owed.stream().flatMap(List::stream).distinct().toList();
    var endings = batch.settle(bank.outbox(), marks, it -> it, it -> List.of(), this).iterator();
    var noted = new HashMap<Reference, Status>();
    marks.forEach(it -> noted.put(it, endings.next()));
    return IntStream.range(0, copies.size())
        .mapToObj(at -> owed.get(at).stream().map(noted::get).filter(Status::isPending).findFirst().orElse(statuses.get(at)))
        .toList();
  }

  /** The outbox restores only the keys whose use it has awaited, so that is done for another gateway's note too. */
  @Override
  public Settlement start(Reference mark, Outbox.Group group) throws NoReceiptException, IOException, InterruptedException {
    Optional<Book.Found> found = books.search(mark);
    if (found.isPresent()) {
      return () -> {
        found.get().await();
        return NOTED;
      };
    }
    Order note = bank.payer().note(mark, Bytes.EMPTY);
    // After a loss it would come too late: the rejection is undone, and a twin may be paid.
    Outbox.Started started =
        group.add(note, books.keysBeside(mark, List.of()), it -> {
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

  private static Stream<Reference> of(Copy copy) {
    return Alias.allOf(copy.ids(), copy.sum()).stream().map(it -> it.mark(copy.hasUetr(), copy.ids().hasTransaction()));
  }
}
