package tidewater.iso20022;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import tidewater.Address;
import tidewater.TidewaterException;
import tidewater.iso20022.EarlierList.Entry;

/**
 * Finds a transaction's twins among what releases without books have paid or rejected. Those claimed no
 * alias, so the aliases are worked out from their memos.
 */
final class EarlierPayments {
  private final Bank bank;
  private final Books books;
  /** The shelves on which the message's transactions will look. Nothing else stays in memory. */
  private final Set<Shelf> wanted = new HashSet<>();
  private Map<Shelf, List<Precedent>> shelves;
  private String failure;

  /** @param alias for a memo that does not show its ids, one with an empty id */
  private record Shelf(Alias alias, boolean hasUetr, boolean hasTxId) {}

  EarlierPayments(Bank bank, Books books, List<Copy> copies) {
    this.bank = bank;
    this.books = books;
    copies.forEach(it -> wanted.addAll(shelvesOfTwins(it)));
  }

  /** Throws CancellationException until a {@link Notices notice} has opened the books, since an older gateway can pay until then. */
  Optional<String> objectionTo(Copy copy, boolean isToBeRejected) throws InterruptedException {
    Map<Shelf, List<Precedent>> all = shelves();
    for (Shelf shelf : all.isEmpty() ? List.<Shelf>of() : shelvesOfTwins(copy)) {
      for (Precedent it : all.getOrDefault(shelf, List.of())) {
        boolean showsIds = !shelf.alias.id().isEmpty();
        if (showsIds ? isInTheWay(it, copy, shelf.alias, isToBeRejected) : mayBeInTheWay(it, copy, isToBeRejected)) {
          return Optional.of(showsIds ? it.objection() : "an older gateway had these details; give it its old ids or, if it is new, a later date");
        }
      }
    }
    return Optional.empty();
  }

  private boolean isInTheWay(Precedent it, Copy copy, Alias alias, boolean isToBeRejected) {
    return it.isTwinOf(copy, alias)
        && !it.letsPass(copy, alias, isToBeRejected)
        && (!alias.sum().equals(EarlierList.ANY_SUM) || bank.memos().mayHaveItsSum(copy, it.reference(), it.memo()));
  }

  /** Its ids show only in its reference, and in one hash of its EndToEndId and, without a UETR, its date. */
  private boolean mayBeInTheWay(Precedent it, Copy copy, boolean isToBeRejected) {
    Part transaction = copy.transaction();
    if (it.reference().equals(copy.reference()) || !it.isPaid() && isToBeRejected) {
      return false;
    }
    return Instruction.standIns(transaction, "PmtId/TxId").contains(it.reference())
        || !Conditions.isDatedAfter(transaction, it.time())
            && (Instruction.standIns(transaction, "PmtId/EndToEndId").contains(it.reference())
                || bank.memos().mayHaveItsTerms(copy, it.reference(), it.memo(), it.hasUetr()));
  }

  /** A shelf says which ids its payments have, so that thousands with one EndToEndId need not meet each other. */
  private static List<Shelf> shelvesOfTwins(Copy copy) {
    var shelves = new ArrayList<Shelf>();
    for (String sum : List.of(copy.sum(), EarlierList.ANY_SUM)) {
      for (boolean hasUetr : copy.hasUetr() ? List.of(false) : List.of(false, true)) {
        shelves.add(new Shelf(new Alias(false, "", sum), hasUetr, false));
        for (Alias alias : Alias.allOf(copy.ids(), sum)) {
          boolean bothMayHaveTxIds = alias.isTxId() || !copy.ids().hasTransaction();
          Stream.of(false, true).filter(it -> !it || bothMayHaveTxIds).forEach(it -> shelves.add(new Shelf(alias, hasUetr, it)));
        }
      }
    }
    return shelves;
  }

  private Stream<Shelf> shelvesOf(Entry entry) {
    Precedent it = entry.precedent();
    var aliases = Ids.in(it.memo()).map(ids -> Alias.allOf(ids, entry.sum())).orElse(List.of(new Alias(false, "", entry.sum())));
    return aliases.stream().map(alias -> new Shelf(alias, it.hasUetr(), it.hasTxId())).filter(wanted::contains);
  }

  /** A message that only repeats what is paid needs none of this. One failure stands for a whole run. */
  private synchronized Map<Shelf, List<Precedent>> shelves() throws InterruptedException {
    try {
      if (shelves == null && failure == null) {
        shelves = read();
      }
    } catch (IOException | TidewaterException | UncheckedIOException error) {
      failure = "the bank's earlier payments cannot be read: " + error.getMessage();
    }
    if (shelves == null) {
      throw new CancellationException(failure);
    }
    return shelves;
  }

  private Map<Shelf, List<Precedent>> read() throws IOException, InterruptedException {
    var found = new HashMap<Shelf, List<Precedent>>();
    for (Address wallet : books.searched()) {
      if (books.claimed().contains(wallet) && !Reading.patientlyGet(bank.outbox().book(wallet)::isOpen)) {
        throw new CancellationException("the book of " + wallet + " is not open; give it again");
      }
      var list = new EarlierList(bank, wallet);
      for (Entry entry : Reading.patientlyGet(() -> list.read(it -> shelvesOf(it).findAny().isPresent()))) {
        shelvesOf(entry).forEach(shelf -> found.computeIfAbsent(shelf, it -> new ArrayList<>()).add(entry.precedent()));
      }
    }
    return found;
  }
}
