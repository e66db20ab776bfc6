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
  private static final String MAY_HAVE_LOST_ITS_UETR = "an older gateway had these details with a UETR; give it that one or, if it is new, a new one";
  private static final String MAY_HAVE_OTHER_IDS = "an older gateway had these details; give it its old ids or, if it is new, a new TxId and a later date";

  private final Bank bank;
  private final Books books;
  /** The shelves on which the message's transactions will look. Nothing else stays in memory. */
  private final Set<Shelf> wanted = new HashSet<>();
  /** Whether a gateway that claims nothing can still pay, and the message may have a twin of its payments. */
  private final boolean needsLateOnes;
  private Map<Shelf, List<Precedent>> shelves;
  private String failure;

  /** @param alias for a memo that does not show its ids, one with an empty id */
  private record Shelf(Alias alias, boolean hasUetr, boolean hasTxId) {}

  EarlierPayments(Bank bank, Books books, List<Copy> copies) {
    this.bank = bank;
    this.books = books;
    this.needsLateOnes = bank.client().genesis().isReadByFirstReleases() && copies.stream().anyMatch(it -> !it.hasUetr());
    copies.forEach(it -> wanted.addAll(shelvesOfTwins(it)));
  }

  /** Throws CancellationException until a {@link Notices notice} has opened the books, since an older gateway can pay until then. */
  Optional<String> objectionTo(Copy copy) throws InterruptedException {
    Map<Shelf, List<Precedent>> all = shelves();
    for (Shelf shelf : all.isEmpty() ? List.<Shelf>of() : shelvesOfTwins(copy)) {
      for (Precedent it : all.getOrDefault(shelf, List.of())) {
        boolean showsIds = !shelf.alias.id().isEmpty();
        if (showsIds ? isInTheWay(it, copy, shelf.alias) : mayBeInTheWay(it, copy)) {
          return Optional.of(showsIds ? it.objection() : it.hasUetr() ? MAY_HAVE_LOST_ITS_UETR : MAY_HAVE_OTHER_IDS);
        }
      }
    }
    return Optional.empty();
  }

  private boolean isInTheWay(Precedent it, Copy copy, Alias alias) {
    return it.isTwinOf(copy, alias)
        && (!alias.sum().equals(EarlierList.ANY_SUM) || bank.memos().mayHaveItsSum(copy, it.reference(), it.memo()));
  }

  /** Its ids show only in its reference, and in one hash of its EndToEndId and, without a UETR, its date. */
  private boolean mayBeInTheWay(Precedent it, Copy copy) {
    Part transaction = copy.transaction();
    if (it.reference().equals(copy.reference())) {
      return false;
    } else if (Instruction.standIns(transaction, "PmtId/TxId", "PmtId/EndToEndId").contains(it.reference())) {
      return true;
    }
    // Without a TxId, nothing shows that it has not lost the one that was paid.
    return bank.memos().mayHaveItsTerms(copy, it.reference(), it.memo(), it.hasUetr())
        && (it.hasUetr() || !copy.ids().hasTransaction() || !Conditions.isDatedAfter(transaction, it.time()));
  }

  /** A shelf says which ids its payments have, so that thousands with one EndToEndId need not meet each other. */
  private static List<Shelf> shelvesOfTwins(Copy copy) {
    var shelves = new ArrayList<Shelf>();
    for (String sum : List.of(copy.sum(), EarlierList.ANY_SUM)) {
      List<Alias> aliases = Alias.allOf(copy.ids(), sum);
      for (boolean hasUetr : copy.hasUetr() ? List.of(false) : List.of(false, true)) {
        shelves.add(new Shelf(new Alias(false, "", sum), hasUetr, false));
        aliases.forEach(it -> shelves.add(new Shelf(it, hasUetr, false)));
        // Where both have a TxId, only that counts. It is the first alias.
        if (!aliases.isEmpty()) {
          shelves.add(new Shelf(aliases.get(0), hasUetr, true));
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
      if (books.claimed().contains(wallet) && !books.reading.patientlyGet(bank.outbox().book(wallet)::isOpen)) {
        throw new CancellationException("the book of " + wallet + " is not open; give it again");
      }
      var list = new EarlierList(bank, wallet);
      var entries = new ArrayList<>(books.reading.patientlyGet(() -> list.read(it -> shelvesOf(it).findAny().isPresent())));
      entries.addAll(needsLateOnes ? books.reading.patientlyGet(new LateList(bank, wallet)::read) : List.of());
      for (Entry entry : entries) {
        shelvesOf(entry).forEach(shelf -> found.computeIfAbsent(shelf, it -> new ArrayList<>()).add(entry.precedent()));
      }
    }
    return found;
  }
}
