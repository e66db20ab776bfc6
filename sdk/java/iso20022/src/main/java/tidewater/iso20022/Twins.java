package tidewater.iso20022;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import tidewater.Bytes;
import tidewater.Currency;
import tidewater.LogRecord;
import tidewater.NoReceiptException;
import tidewater.Transfer;
import tidewater.TransferId;
import tidewater.iso20022.PaymentIndex.Entry;

/**
 * Holds back a repeat that has gained or lost an id, and so has another reference than it had, or that
 * another of the bank's wallets has had.
 *
 * <p>Two transactions are <em>twins</em> if they have the same terms and share an id, unless each has a
 * UETR of its own, or each a TxId. Nobody here can tell whether those are one debt or two. So the
 * second is neither paid nor rejected while the first is, or may be.
 */
final class Twins {
  /** The size of the filter by which only those entries stay in memory that the message may ask for. */
  private static final int FILTER_BITS = 1 << 26;

  private static final String[] ID_PATHS = {"PmtId/TxId", "PmtId/EndToEndId"};

  private final Bank bank;
  private final PaymentIndex index;
  private final Rivals rivals;
  private final BitSet wanted = new BitSet(FILTER_BITS);
  private final Map<String, Set<Entry>> entries = new HashMap<>();

  Twins(Bank bank, PaymentIndex index, List<Part> transactions) throws IOException, InterruptedException {
    this.bank = bank;
    this.index = index;
    transactions.stream().flatMap(Twins::keysOfTwins).forEach(key -> wanted.set(bitOf(key)));
    this.rivals = new Rivals(bank, index, transactions);
    index.open(this::keep, rivals::forgetEndings);
  }

  /** Learns what other runs have announced or paid meanwhile. */
  void catchUp() throws IOException, InterruptedException {
    index.catchUp();
  }

  /** Why the transaction must wait, if it has a twin. */
  Optional<String> objectionTo(Copy copy) throws IOException, InterruptedException {
    Optional<String> twin = objectionTo(copy, candidates(copy, Optional.empty()));
    return copy.instruction().isPresent() ? twin : twin.or(() -> rivals.objectionToInvalid(copy));
  }

  /**
   * Gives the order back if it may be signed, and throws CancellationException otherwise. It notes the
   * order before it looks for a twin, so of two that share an outbox, at least one sees the other.
   * Those that share none are {@link Rivals}.
   */
  Transfer admit(Copy copy, Transfer unsigned) {
    try {
      Currency currency = bank.client().currency(unsigned.order().action().legs().get(0).amount().currency());
      String reference = unsigned.order().reference().toString();
      // It is then the veto of a transaction whose reference another has taken.
      boolean isTaken = !reference.equals(copy.reference());
      if (isTaken) {
        rivals.objectionToTaken(copy, unsigned.order().deadline()).ifPresent(Twins::cancel);
      } else if (copy.instruction().isPresent()) {
        rivals.objectionTo(copy, unsigned.order().deadline()).ifPresent(Twins::cancel);
      }
      var candidates = new ArrayList<>(candidates(copy, Entry.of(unsigned, currency, true)));
      candidates.removeIf(it -> isTaken && List.of(reference, copy.reference()).contains(it.reference()));
      candidates.removeIf(it -> isTaken && it.sum().equals(Entry.VETO));
      objectionTo(copy, candidates).ifPresent(Twins::cancel);
      return unsigned;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new CancellationException("it was interrupted");
    }
  }

  private static void cancel(String objection) {
    throw new CancellationException(objection);
  }

  private List<Entry> candidates(Copy copy, Optional<Entry> own) throws IOException {
    List<String> keys = keysOfTwins(copy.transaction()).toList();
    synchronized (index) {
      if (own.isPresent()) {
        index.add(own.get());
      }
      index.readOn();
      return keys.stream().flatMap(key -> entries.getOrDefault(key, Set.of()).stream()).distinct().toList();
    }
  }

  private Optional<String> objectionTo(Copy copy, List<Entry> candidates) throws IOException, InterruptedException {
    for (Entry it : candidates) {
      var id = new TransferId(Bytes.fromHex(it.id()), Optional.of(bank.rejections().network()));
      Optional<String> doubt = doubt(copy, it, id);
      if (doubt.isPresent() && isInTheWay(copy, it, id)) {
        return doubt;
      }
    }
    return Optional.empty();
  }

  /** Why the transaction may be a repeat of this one, and what its sender can do. */
  private Optional<String> doubt(Copy copy, Entry it, TransferId id) {
    if (it.reference().equals(copy.reference())) {
      return Optional.of("another wallet of this bank may pay it; give it again").filter(why -> !it.isOfThisWallet());
    }
    String first = hasUetr(it) ? "UETR " + it.reference() : "one without a UETR";
    var twin = Optional.of("it may repeat " + first + "; give it the ids that it had, or only new ones");
    // An EndToEndId may come again with next month's rent.
    boolean mayRepeat = bothHaveTxIds(copy, it) || !Conditions.isDatedAfter(copy.transaction(), id.deadline());
    var likeness = new Likeness(bank);
    boolean hidesTerms = !it.sum().equals(Entry.VETO) && !bank.memos().hasMade(it.reference(), it.currency(), it.memo());
    if (Ids.in(it.memo()).isPresent()) {
      return twin.filter(why -> mayRepeat && (hidesTerms || likeness.mayBeOf(copy, it.reference(), it.memo())));
    }
    // Its ids show only in its reference, and in one hash of its EndToEndId and, without a UETR, its date.
    if (!(mayRepeat || Instruction.standIns(copy.transaction(), "PmtId/TxId").contains(it.reference()))
        || !(hidesTerms || likeness.hasTermsOf(copy, it.reference(), it.memo()) || likeness.mayBeOf(copy, it.reference(), it.memo()))) {
      return Optional.empty();
    } else if (Instruction.standIns(copy.transaction(), ID_PATHS).contains(it.reference())
        || likeness.mayBeOf(copy, it.reference(), it.memo())) {
      return twin;
    }
    return Optional.of("an older gateway had these details; give it its old ids or, if it is new, a later date or other RmtInf")
        .filter(why -> !hasUetr(it) && !hidesTerms);
  }

  /** A rejected twin holds back only a sound transaction without a new id, which is the way to pay it after all. */
  private boolean isInTheWay(Copy copy, Entry twin, TransferId id) throws IOException, InterruptedException {
    boolean hadNoTxId = Ids.in(twin.memo()).filter(it -> !it.hasTransaction()).isPresent();
    boolean hasNewId =
        copy.transaction().has("PmtId/UETR") || (copy.ids().hasTransaction() && hadNoTxId);
    boolean heedsRejections = (!hasNewId || twin.reference().equals(copy.reference())) && copy.instruction().isPresent();
    try {
      Optional<LogRecord> ended = bank.client().lookup(id);
      boolean mayBePaid = !twin.sum().equals(Entry.VETO) && ended.stream().allMatch(it -> it.receipt().isApplied());
      return mayBePaid || (heedsRejections && ended.stream().allMatch(it -> Proof.of(bank.client(), it).isPresent()));
    } catch (NoReceiptException.Expired neverTookEffect) {
      // An accepted loss may have undone its rejection.
      return heedsRejections && !twin.reference().equals(copy.reference()) && bank.rejections().holds(Memo.nameOf(twin.memo()));
    }
  }

  private static boolean bothHaveTxIds(Copy copy, Entry twin) {
    return copy.ids().hasTransaction() && Ids.in(twin.memo()).filter(Ids::hasTransaction).isPresent();
  }

  private void keep(Entry entry, OptionalLong position) {
    position.ifPresent(it -> rivals.note(entry, it));
    var keys = keysOf(entry).map(key -> entry.sum() + " " + key);
    // The outbox looks for the reference only among its own wallet's debits.
    Stream.concat(keys, Stream.of(entry.reference()).filter(it -> !entry.isOfThisWallet()))
        .filter(key -> !entry.sum().equals(Entry.ANNOUNCEMENT) && wanted.get(bitOf(key)))
        .forEach(key -> entries.computeIfAbsent(key, it -> new LinkedHashSet<>()).add(entry));
  }

  private static Stream<String> keysOf(Entry it) {
    return Ids.in(it.memo())
        .map(ids -> ids.keys(hasUetr(it)))
        .orElseGet(() -> Stream.of(it.reference(), Ids.unknown(hasUetr(it))));
  }

  private static Stream<String> keysOfTwins(Part transaction) {
    Ids ids = Copy.idsOf(transaction);
    List<String> references = Instruction.uetrsOf(transaction);
    boolean hasUetr = references.stream().anyMatch(it -> Part.matches(it, Instruction.UETR));
    var keys = new ArrayList<>(Instruction.standIns(transaction, ID_PATHS));
    ids.keysOfTwins(hasUetr).forEach(keys::add);
    Ids.kindsOfTwins(hasUetr)
        .filter(twinHasUetr -> twinHasUetr || ids.hasEndToEnd() || !(hasUetr || ids.hasTransaction()))
        .forEach(twinHasUetr -> keys.add(Ids.unknown(twinHasUetr)));
    var bySum = Stream.of(Instruction.sumOf(transaction), Entry.VETO).flatMap(sum -> keys.stream().map(key -> sum + " " + key));
    return Stream.concat(bySum, references.stream());
  }

  private static boolean hasUetr(Entry entry) {
    return Part.matches(entry.reference(), Instruction.UETR);
  }

  private static int bitOf(String key) {
    return Math.floorMod(key.hashCode(), FILTER_BITS);
  }
}
