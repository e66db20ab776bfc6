package tidewater;

import static tidewater.InvalidProofException.unless;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads the debits that an opening entry stands for. It gives their number and the last position, so
 * as many distinct receipts are all of them.
 *
 * @param keep takes what is wanted of each debit that uses up its reference for this wallet
 */
record EarlierDebits<T>(Client client, Address wallet, BookEntry opening, Function<LogRecord, Optional<T>> keep) {
  /**
   * The newest debit of a reading, which a later one can continue. Its time tells it from one that has
   * the same position after an accepted loss.
   */
  record Anchor(long count, long position, Instant time) {}

  /**
   * @param continues whether it ends at the anchor that was given, and so has only what came after that
   * @param since it has left out what is older
   */
  record Reading<T>(List<T> kept, Optional<Anchor> anchor, boolean continues, Instant since) {}

  /** Leaves out those before {@code since}. */
  Reading<T> read(Optional<Anchor> known, Instant since) throws InterruptedException {
    return Race.run(client.roster, (connection, race) -> walk(connection, race, known, since));
  }

  private Reading<T> walk(Connection connection, Race race, Optional<Anchor> known, Instant since)
      throws InterruptedException {
    String path = client.reads.account(wallet, opening.currency()) + "statement?proofs=true&debits=true&cursor=";
    var kept = new ArrayList<T>();
    Optional<Anchor> newest = Optional.empty();
    long left = opening.debitCount();
    long newer = opening.position() + 1;
    // An old count is signed only for the debit that follows it, so the newest block is always read.
    long newerHeight = 0;
    for (long cursor = opening.position(); ; ) {
      JsonNode page = connection.getPatiently(path + cursor);
      for (JsonNode line : Json.list(page.path("records"))) {
        LogRecord record = race.verifying(connection, it -> client.roster.record(it, line));
        Receipt receipt = record.receipt();
        unless(isDebit(record) && receipt.position() < newer, "a record does not belong here");
        var anchor = Optional.of(new Anchor(left, receipt.position(), receipt.time()));
        if (anchor.equals(known)) {
          return new Reading<>(kept, newest.or(() -> known), true, Instant.EPOCH);
        } else if (receipt.time().isBefore(since) && receipt.height() < newerHeight) {
          checkThatAllBeforeAreOld(left, receipt, "&next=" + newer);
          return new Reading<>(kept, newest, false, since);
        }
        newest = newest.or(() -> anchor);
        newer = receipt.position();
        newerHeight = receipt.height();
        if (Payers.countsFor(wallet, record.transfer())) {
          keep.apply(record).ifPresent(kept::add);
        }
        if (--left == 0) {
          return new Reading<>(kept, newest, false, Instant.EPOCH);
        }
      }
      unless(!page.path("records").isEmpty(), "a transfer was left out");
      cursor = Json.number(page.path("next"));
    }
  }

  private boolean isDebit(LogRecord record) {
    return OldClaims.debitedCurrencies(wallet, record, client.epochs().chain()).contains(opening.currency());
  }

  private void checkThatAllBeforeAreOld(long left, Receipt old, String next) throws InterruptedException {
    Balance then = client.reads.balanceAt(wallet, opening.currency(), true, old.height(), next);
    unless(then.count() >= left, "a transfer was left out");
  }
}
