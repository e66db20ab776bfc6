package tidewater;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Pairs each settlement or release with its hold, which has the payers' reference. */
final class Endings {
  private static final long POLL_MS = 500;

  private Endings() {}

  /** Pairs those that are {@code wanted}. Only a hold that is not among the records is looked up. */
  static List<LogRecord> withHolds(Reads reads, List<LogRecord> records, Predicate<Receipt> wanted)
      throws InterruptedException {
    var placed = new HashMap<Bytes, Transfer>();
    var paired = new ArrayList<LogRecord>();
    for (LogRecord record : records) {
      Transfer transfer = record.transfer();
      Receipt receipt = record.receipt();
      Action action = transfer.order().action();
      if (action instanceof Action.Hold) {
        placed.put(transfer.id().bytes(), transfer);
      }
      if (action instanceof Action.Ending it && receipt.isApplied() && wanted.test(receipt)) {
        Transfer known = record.hold().orElse(placed.remove(it.hold().bytes()));
        Transfer hold = known == null ? logged(reads, it.hold()) : known;
        paired.add(new LogRecord(transfer, receipt, Optional.of(hold)));
      } else {
        paired.add(record);
      }
    }
    return paired;
  }

  /** It is in the log, so whoever does not give it lags, lies or is busy. */
  private static Transfer logged(Reads reads, TransferId id) throws InterruptedException {
    long end = System.nanoTime() + reads.resolveTimeout.toNanos();
    while (true) {
      try {
        Optional<LogRecord> record = reads.oneOfMany(id);
        if (record.isPresent()) {
          return record.get().transfer();
        }
      } catch (UnavailableException noAnswer) {
        // They may be back in a moment.
      }
      if (System.nanoTime() - end > 0) {
        throw new UnavailableException("no validator gives the hold " + id);
      }
      Thread.sleep(POLL_MS);
    }
  }
}
