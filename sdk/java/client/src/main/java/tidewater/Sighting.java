package tidewater;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import tidewater.Answer.Candidate;
import tidewater.Book.Use;

/**
 * What one search has found of a key, in a wallet's book and in the folder. The transfers are fetched
 * when they are awaited, together with those of other searches.
 */
final class Sighting {
  /** Begins the memo of a note that stands for another transfer's answer. */
  static final String CARRIED = "carried ";

  private static final Pattern CARRIED_ID = Pattern.compile(CARRIED + "([0-9a-f]{64})");
  /** Ranks for what the folder has, and for an old outbox's debits. Other entries rank by position. */
  private static final long FILED = Long.MIN_VALUE, TOLD = FILED + 1, BY_OLD_OUTBOX = TOLD + 1;

  private static final long UNENTERED = Long.MAX_VALUE;

  final Reference key;
  private final Client client;
  private final Book book;
  private final List<Entered> entries = new ArrayList<>();
  private Optional<OldOrders.Filed> filed = Optional.empty();
  private Optional<Bytes> told = Optional.empty();
  private List<LogRecord> seizures = List.of();

  private record Entered(BookEntry entry, BookRecords.Wanted record) {}

  private record Ranked(long rank, Candidate candidate) {}

  /** @param inHand spare calls if they are the entries' records */
  Sighting(Client client, Book book, Reference key, List<BookEntry> found, List<LogRecord> inHand) {
    this.client = client;
    this.book = book;
    this.key = key;
    for (BookEntry entry : found) {
      Optional<LogRecord> record = inHand.stream().filter(it -> it.receipt().position() == entry.position()).findAny();
      entries.add(new Entered(entry, record.isPresent() ? record::get : book.copy.records.want(entry.position())));
    }
  }

  /** Call it after the search, so that a head from after a loss is claimed for no key that it has freed. */
  Sighting withFolder() throws IOException, InterruptedException {
    filed = book.carryOver.hasOldOrders() ? book.oldOrders.latest(key) : Optional.empty();
    told = book.told.idOf(key);
    if (filed.isPresent() && entries.isEmpty() && book.oldOrders.answerOf(filed.get(), Optional.empty()).isEmpty()) {
      filed = Optional.empty();
    }
    return this;
  }

  /** Adds the seizures that no book has, as of that moment (O11). */
  Sighting withOldSeizures(long momentNanos) throws InterruptedException {
    seizures = book.oldSeizures.under(key, momentNanos);
    return this;
  }

  boolean isUsed() {
    return !entries.isEmpty() || !seizures.isEmpty() || filed.isPresent() || told.isPresent();
  }

  /** The final answer for a key of which each of these is a use. The folder has it first, if it must. */
  static Answer answer(Answer.Question question, List<Sighting> sightings) throws IOException, InterruptedException {
    List<Candidate> candidates = candidatesOf(sightings);
    Answer answer = Answer.to(question, candidates).orElseThrow();
    keep(answer, candidates, sightings);
    return answer;
  }

  static List<Candidate> candidatesOf(List<Sighting> sightings) throws InterruptedException {
    var all = new ArrayList<Ranked>();
    for (Sighting sighting : sightings) {
      sighting.addCandidates(all);
    }
    if (all.isEmpty()) {
      throw new UnavailableException("the log no longer has the transfer that used the key");
    }
    return all.stream().sorted(Comparator.comparingLong(Ranked::rank)).map(Ranked::candidate).toList();
  }

  static void keep(Answer answer, List<Candidate> candidates, List<Sighting> sightings) throws IOException {
    for (Sighting it : sightings) {
      if (candidates.stream().anyMatch(one -> one.wallet().equals(it.book.wallet) && one.use().id().equals(answer.use().id()))) {
        // Even the caller's own note, by which a gateway marks a key for good.
        it.keep(answer.use(), answer.isKept || answer.use().isNote());
      }
    }
  }

  /** Syncs what an accepted loss could undo (O3), and what a later copy could lack (O7). */
  void keep(Use use, boolean isNo) throws IOException {
    book.fences.ifPresent(it -> it.addIfLacking(key));
    if (isNo || use.record().filter(it -> it.receipt().time().isBefore(book.copy.since())).isPresent()) {
      var answers = new HashMap<>(Map.of(key, use.id().bytes()));
      if (!use.isPaid()) {
        use.record().ifPresent(it -> keysOf(it.transfer()).forEach(other -> answers.put(other, use.id().bytes())));
      }
      book.told.add(answers);
    }
  }

  private void addCandidates(List<Ranked> all) throws InterruptedException {
    var known = new HashMap<Bytes, Use>();
    for (Entered it : entries) {
      LogRecord record = checked(it);
      known.put(record.transfer().id().bytes(), new Use(record));
      var carried = CARRIED_ID.matcher(record.transfer().order().memo().toText());
      boolean isCarried = record.transfer().order().action() instanceof Action.Note && carried.matches();
      Use use = named(isCarried ? Bytes.fromHex(carried.group(1)) : record.transfer().id().bytes(), known);
      long rank = it.entry.position() + (OldClaims.hasOne(record.transfer()) ? BY_OLD_OUTBOX : 0);
      all.add(new Ranked(rank, new Candidate(book.wallet, use, isCarried)));
    }
    for (LogRecord it : seizures) {
      if (!known.containsKey(it.transfer().id().bytes())) {
        all.add(new Ranked(UNENTERED, new Candidate(book.wallet, new Use(it), false)));
      }
    }
    if (filed.isPresent()) {
      var logged = Optional.ofNullable(known.get(filed.get().transfer().id().bytes()));
      book.oldOrders.answerOf(filed.get(), logged).ifPresent(it -> all.add(new Ranked(FILED, new Candidate(book.wallet, it, true))));
    }
    if (told.isPresent()) {
      all.add(new Ranked(TOLD, new Candidate(book.wallet, named(told.get(), known), false)));
    }
  }

  private LogRecord checked(Entered it) throws InterruptedException {
    LogRecord record = it.record.await();
    boolean isEnteredAsPaid = record.receipt().isApplied() && !new Use(record).isNote();
    if (!keysOf(record.transfer()).contains(key) || isEnteredAsPaid != it.entry.isPaid()) {
      book.catchUp();
      throw new UnavailableException("the log no longer has the transfer that used " + key);
    }
    return record;
  }

  private Use named(Bytes bytes, Map<Bytes, Use> known) throws InterruptedException {
    if (!known.containsKey(bytes)) {
      var id = new TransferId(bytes, Optional.of(client.genesis().network()));
      // Whoever signs a note chooses the id in it, and may choose a deadline that never comes.
      boolean isFar = id.deadline().isAfter(client.now().plus(Answer.BEYOND_ANY_LIFETIME));
      Optional<LogRecord> record = isFar ? client.reads.loggedSoFar(id) : client.reads.loggedInTheEnd(id);
      known.put(bytes, new Use(id, record.filter(it -> !it.receipt().outcome().isAboutAClaim())));
    }
    return known.get(bytes);
  }

  private List<Reference> keysOf(Transfer transfer) {
    List<Claim> claims = transfer.order().claims();
    return claims.isEmpty()
        ? List.of(transfer.order().reference())
        : claims.stream().filter(it -> it.wallet().equals(book.wallet)).map(Claim::key).toList();
  }
}
