package tidewater;

import static tidewater.InvalidProofException.unless;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An account's transfers up to a confirmed balance, proven complete.
 *
 * <p>Two confirmed balances say how many transfers lie between them. So many distinct ones, each
 * with its receipt, must be all of them (docs/spec/api.md). It gives what {@code keep} takes of each.
 */
final class History<T> {
  static final int PAGE_RECORDS = 100;

  private final Roster roster;
  private final Reads reads;
  private Balance closing;
  private String firstPage = "";
  private final Function<LogRecord, Optional<T>> keep;

  /** How far a period is proven, a balance from after that, and all from its start up to that. */
  record Period<T>(Instant end, Balance closing, List<T> kept) {}

  private final class Walk {
    /** Newest first. */
    final List<T> kept = new ArrayList<>();
    long count;
    /** That of the first record after the closing balance, if there is any. */
    Receipt newer;
    Receipt oldest;
    /** That of the next record, if there is any. */
    Receipt older;

    /** Names the movement after {@code older}, by which a validator finds an old balance. */
    String nextOption() {
      Receipt next = oldest == null ? newer : oldest;
      return next == null ? "" : "&next=" + next.position();
    }
  }

  History(Roster roster, Reads reads, Balance closing, Function<LogRecord, Optional<T>> keep) {
    this.roster = roster;
    this.reads = reads;
    this.closing = closing;
    this.keep = keep;
  }

  Period<T> period(Instant since, Instant until, InstantSource clock) throws InterruptedException {
    Instant proven = Statement.provenUntil(closing, clock);
    Instant end = until.isBefore(proven) ? until : proven;
    if (since.isAfter(end)) {
      throw new IllegalArgumentException("the period begins after its end, or in the future");
    }
    Balance last = end.equals(until) ? endAt(until) : closing;
    if (!until.equals(Instant.MAX) && Statement.provenUntil(last, clock).isBefore(until)) {
      throw new IllegalArgumentException("the period has not ended; ask again later, or end it at Instant.MAX");
    }
    return new Period<>(end, last, since(since));
  }

  /** The period of a statement. The records that it shows have their holds. */
  static Period<LogRecord> evidence(
      History<LogRecord> history, Instant since, Instant until, InstantSource clock)
      throws InterruptedException {
    Period<LogRecord> period = history.period(since, until, clock);
    Predicate<Receipt> isShown = it -> it.date().isBefore(until);
    var records = Endings.withHolds(history.reads, period.kept(), isShown);
    return new Period<>(period.end(), period.closing(), records);
  }

  /** Leaves out what is dated later, if that saves any reading. Gives the closing balance. */
  Balance endAt(Instant until) throws InterruptedException {
    if (closing.count() <= PAGE_RECORDS || !until.isBefore(closing.time())) {
      return closing;
    }
    long height;
    try {
      height = reads.closingHeight(closing.currency(), until);
    } catch (UnavailableException nobodyCanTell) {
      return closing;
    }
    if (height < closing.height()) {
      firstPage = "&near=" + height;
      closing =
          fromAnyone(
              (connection, race) -> {
                Walk walk = walk(connection, race, it -> it.height() <= height);
                String more = walk.nextOption();
                return reads.balanceAt(closing.wallet(), closing.currency(), false, height, more);
              });
    }
    return closing;
  }

  /** Those from {@code since} on, oldest first. */
  List<T> since(Instant since) throws InterruptedException {
    return fromAnyone(
        (connection, race) -> {
          Walk walk = walk(connection, race, receipt -> receipt.time().isBefore(since));
          if (walk.older == null) {
            return complete(walk, 0, 0);
          }
          String more = walk.nextOption();
          long height = walk.older.height();
          Balance opening =
              reads.balanceAt(closing.wallet(), closing.currency(), false, height, more);
          unless(opening.time().isBefore(since), "the opening balance is too new");
          return complete(walk, opening.height(), opening.count());
        });
  }

  /** Those after an earlier confirmed balance, oldest first. */
  List<T> after(long height, long count) throws InterruptedException {
    return fromAnyone(
        (connection, race) ->
            complete(walk(connection, race, it -> it.height() <= height), height, count));
  }

  private <A> A fromAnyone(Race.Question<A> question) throws InterruptedException {
    return Race.run(roster, question);
  }

  private List<T> complete(Walk walk, long height, long count) {
    unless(
        walk.count == closing.count() - count
            && (walk.oldest == null || walk.oldest.height() > height),
        "a transfer was left out");
    Collections.reverse(walk.kept);
    return walk.kept;
  }

  private Walk walk(Connection connection, Race race, Predicate<Receipt> isTooOld)
      throws InterruptedException {
    String path = reads.account(closing.wallet(), closing.currency()) + "statement?proofs=true";
    var walk = new Walk();
    long newer = Long.MAX_VALUE;
    for (String cursor = firstPage; ; ) {
      JsonNode page = connection.getPatiently(path + cursor);
      for (JsonNode line : Json.list(page.path("records"))) {
        LogRecord record = race.verifying(connection, it -> roster.record(it, line));
        Receipt receipt = record.receipt();
        unless(belongs(record) && receipt.position() < newer, "a record does not belong here");
        newer = receipt.position();
        if (receipt.height() > closing.height()) {
          walk.newer = receipt;
          continue;
        } else if (isTooOld.test(receipt)) {
          walk.older = receipt;
          return walk;
        }
        walk.count++;
        walk.oldest = receipt;
        keep.apply(record).ifPresent(walk.kept::add);
      }
      if (page.path("next").isNull()) {
        return walk;
      }
      unless(!page.path("records").isEmpty(), "a page is empty, and not the last");
      cursor = "&cursor=" + Json.number(page.path("next"));
    }
  }

  private boolean belongs(LogRecord record) {
    List<Leg> legs = record.transfer().order().action().legs();
    return record.receipt().isApplied() && legs.stream().anyMatch(leg -> leg.touches(closing.wallet(), closing.currency()));
  }
}
