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
 * Holds back a repeat that has gained or lost an id, and so has another reference than it had.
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
  private final BitSet wanted = new BitSet(FILTER_BITS);
  private final Map<String, Set<Entry>> entries = new HashMap<>();

  Twins(Bank bank, PaymentIndex index, List<Part> transactions) throws IOException, InterruptedException {
    this.bank = bank;
    this.index = index;
    transactions.stream().flatMap(Twins::keysOfTwins).forEach(key -> wanted.set(bitOf(key)));
    index.readOn(this::keep);
    index.catchUp();
  }

  /** Why the transaction must wait, if it has a twin. */
  Optional<String> objectionTo(Copy copy) throws IOException, InterruptedException {
    return objectionTo(copy, candidates(copy, Optional.empty()));
  }

  /**
   * Gives the order back if it may be signed, and throws CancellationException otherwise. It notes the
   * order before it looks for a twin, so of two that share an outbox, at least one sees the other.
   */
  Transfer admit(Copy copy, Transfer unsigned) {
    try {
      Currency currency = bank.client().currency(unsigned.order().action().legs().get(0).amount().currency());
      Optional<String> objection = objectionTo(copy, candidates(copy, Entry.of(unsigned, currency)));
      if (objection.isPresent()) {
        throw new CancellationException(objection.get());
      }
      return unsigned;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new CancellationException("it was interrupted");
    }
  }

  private List<Entry> candidates(Copy copy, Optional<Entry> own) throws IOException {
    List<String> keys = keysOfTwins(copy.transaction()).toList();
    synchronized (index) {
      if (own.isPresent()) {
        index.add(own.get());
      }
      index.readOn(this::keep);
      return keys.stream().flatMap(key -> entries.getOrDefault(key, Set.of()).stream()).distinct().toList();
    }
  }

  private Optional<String> objectionTo(Copy copy, List<Entry> candidates) throws InterruptedException {
    for (Entry it : candidates) {
      var id = new TransferId(Bytes.fromHex(it.id()), Optional.of(bank.rejections().network()));
      if (isTwin(copy, it, id) && isInTheWay(copy, it, id)) {
        String first = hasUetr(it) ? "UETR " + it.reference() : "one without a UETR";
        return Optional.of("it may repeat " + first + "; give it the ids that it had, or only new ones");
      }
    }
    return Optional.empty();
  }

  private boolean isTwin(Copy copy, Entry it, TransferId id) {
    // An EndToEndId may come again with next month's rent.
    boolean mayRepeat = bothHaveTxIds(copy, it) || !Conditions.isDatedAfter(copy.transaction(), id.deadline());
    var likeness = new Likeness(bank);
    if (it.reference().equals(copy.reference())) {
      return false;
    } else if (Ids.in(it.memo()).isPresent()) {
      return mayRepeat && likeness.isOf(copy, it.reference(), it.memo());
    }
    // Its ids show only in its reference, and in a hash of its EndToEndId and date.
    return (mayRepeat || Instruction.standIns(copy.transaction(), "PmtId/TxId").contains(it.reference()))
        && likeness.hasTermsOf(copy, it.reference(), it.memo())
        && (Instruction.standIns(copy.transaction(), ID_PATHS).contains(it.reference())
            || bank.memos().mayHaveEndToEndId(copy, it.reference(), it.memo(), id.deadline()));
  }

  /** A rejected twin holds back only a sound transaction without a new id, which is the way to pay it after all. */
  private boolean isInTheWay(Copy copy, Entry twin, TransferId id) throws InterruptedException {
    boolean hasNewId =
        copy.transaction().has("PmtId/UETR") || (copy.ids().hasTransaction() && !bothHaveTxIds(copy, twin));
    boolean heedsRejections = !hasNewId && copy.instruction().isPresent();
    try {
      Optional<LogRecord> ended = bank.client().lookup(id);
      boolean mayBePaid = !twin.sum().equals(Entry.VETO) && ended.stream().allMatch(it -> it.receipt().isApplied());
      return mayBePaid || (heedsRejections && ended.stream().allMatch(it -> Proof.of(bank.client(), it).isPresent()));
    } catch (NoReceiptException.Expired neverTookEffect) {
      return false;
    }
  }

  private static boolean bothHaveTxIds(Copy copy, Entry twin) {
    return copy.ids().hasTransaction() && Ids.in(twin.memo()).filter(Ids::hasTransaction).isPresent();
  }

  private void keep(Entry entry) {
    keysOf(entry)
        .map(key -> entry.sum() + " " + key)
        .filter(key -> wanted.get(bitOf(key)))
        .forEach(key -> entries.computeIfAbsent(key, it -> new LinkedHashSet<>()).add(entry));
  }

  /** A key says which ids an entry has, so that thousands with one EndToEndId need not meet each other. */
  private static Stream<String> keysOf(Entry it) {
    boolean hasUetr = hasUetr(it);
    return Ids.in(it.memo())
        .map(ids -> Stream.of(byTxId(ids, hasUetr), byEndToEndId(ids, hasUetr, ids.hasTransaction())))
        .orElseGet(() -> Stream.of(it.reference(), withUnknownIds(hasUetr)));
  }

  private static Stream<String> keysOfTwins(Part transaction) {
    Ids ids = Copy.idsOf(transaction);
    boolean hasUetr = transaction.has("PmtId/UETR");
    var keys = new ArrayList<>(Instruction.standIns(transaction, ID_PATHS));
    for (boolean twinHasUetr : hasUetr ? List.of(false) : List.of(false, true)) {
      if (ids.hasTransaction()) {
        keys.add(byTxId(ids, twinHasUetr));
      }
      if (ids.hasEndToEnd()) {
        keys.add(byEndToEndId(ids, twinHasUetr, false));
      }
      if (ids.hasEndToEnd() && !ids.hasTransaction()) {
        keys.add(byEndToEndId(ids, twinHasUetr, true));
      }
      if (twinHasUetr || ids.hasEndToEnd() || !(hasUetr || ids.hasTransaction())) {
        keys.add(withUnknownIds(twinHasUetr));
      }
    }
    return Stream.of(Instruction.sumOf(transaction), Entry.VETO)
        .flatMap(sum -> keys.stream().map(key -> sum + " " + key));
  }

  private static String byTxId(Ids ids, boolean hasUetr) {
    return "TxId " + ids.transaction() + hasUetr;
  }

  private static String byEndToEndId(Ids ids, boolean hasUetr, boolean hasTxId) {
    return "EndToEndId " + ids.endToEnd() + hasUetr + hasTxId;
  }

  private static String withUnknownIds(boolean hasUetr) {
    return "unknown " + hasUetr;
  }

  private static boolean hasUetr(Entry entry) {
    return Part.matches(entry.reference(), Instruction.UETR);
  }

  private static int bitOf(String key) {
    return Math.floorMod(key.hashCode(), FILTER_BITS);
  }
}
