package tidewater;

import static tidewater.InvalidProofException.unless;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * An account's transfers up to a confirmed balance, proven complete.
 *
 * <p>Two confirmed balances say how many transfers lie between them. So many distinct ones, each
 * with its receipt, must be all of them (docs/api.md).
 */
final class History {
  private final Roster roster;
  private final Reads reads;
  private final Balance closing;

  /** Newest first, and the receipt of the next older one, if there is any. */
  private record Walk(List<LogRecord> records, Receipt older) {}

  History(Roster roster, Reads reads, Balance closing) {
    this.roster = roster;
    this.reads = reads;
    this.closing = closing;
  }

  /** Those from {@code since} on, oldest first. */
  List<LogRecord> since(Instant since) throws InterruptedException {
    return fromAnyone(
        (connection, race) -> {
          Walk walk = walk(connection, race, receipt -> receipt.time().isBefore(since));
          if (walk.older == null) {
            return complete(walk.records, 0, 0);
          }
          String more = "";
          if (!walk.records.isEmpty()) {
            more = "&next=" + walk.records.get(walk.records.size() - 1).receipt().position();
          }
          long height = walk.older.height();
          Balance opening = reads.balanceAt(closing.wallet(), closing.currency(), height, more);
          unless(opening.time().isBefore(since), "the opening balance is too new");
          return complete(walk.records, opening.height(), opening.count());
        });
  }

  /** Those after an earlier confirmed balance, oldest first. */
  List<LogRecord> after(long height, long count) throws InterruptedException {
    return fromAnyone(
        (connection, race) ->
            complete(walk(connection, race, it -> it.height() <= height).records, height, count));
  }

  private List<LogRecord> fromAnyone(Race.Question<List<LogRecord>> question)
      throws InterruptedException {
    return roster.inNewestEpoch(committee -> new Race(roster).run(question));
  }

  private List<LogRecord> complete(List<LogRecord> records, long height, long count) {
    unless(
        records.size() == closing.count() - count
            && records.stream().allMatch(record -> record.receipt().height() > height),
        "a transfer was left out");
    Collections.reverse(records);
    return records;
  }

  private Walk walk(Connection connection, Race race, Predicate<Receipt> isTooOld)
      throws InterruptedException {
    String path = reads.account(closing.wallet(), closing.currency()) + "statement?proofs=true";
    var records = new ArrayList<LogRecord>();
    long newer = Long.MAX_VALUE;
    for (String cursor = ""; ; ) {
      JsonNode page = connection.getPatiently(path + cursor);
      for (JsonNode line : Json.list(page.path("records"))) {
        LogRecord record = race.verifying(connection, it -> roster.record(it, line));
        Receipt receipt = record.receipt();
        unless(belongs(record) && receipt.position() < newer, "a record does not belong here");
        newer = receipt.position();
        if (receipt.height() > closing.height()) {
          continue;
        } else if (isTooOld.test(receipt)) {
          return new Walk(records, receipt);
        }
        records.add(record);
      }
      if (page.path("next").isNull()) {
        return new Walk(records, null);
      }
      unless(!page.path("records").isEmpty(), "a page is empty, and not the last");
      cursor = "&cursor=" + Json.number(page.path("next"));
    }
  }

  private boolean belongs(LogRecord record) {
    List<Leg> legs = record.transfer().order().action().legs();
    return record.receipt().isApplied()
        && legs.stream().anyMatch(leg -> leg.touches(closing.wallet(), closing.currency()));
  }
}
