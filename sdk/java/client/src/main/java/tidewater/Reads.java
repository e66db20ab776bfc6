package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Reads that fail over, and that gather f+1 signatures where one validator's word is not enough. */
final class Reads {
  private static final int EXPIRED = 7;
  private static final int LATEST_HEIGHT = 17;
  private static final String ABSENT =
      "it is not in this network's log, but it may have been paid on another;"
          + " ask by its full id, ID@NETWORK, before signing anew";
  private static final long POLL_MS = 200;
  static final Duration MAX_AGE = Duration.ofSeconds(20);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Thousands may expire at once, and their proofs must leave new orders time to get receipts. */
  final Semaphore expiryChecks = new Semaphore(Runtime.getRuntime().availableProcessors(), true);

  private final Roster roster;
  final Duration resolveTimeout;
  /** Takes each confirmed answer, with its signatures by member. */
  private final BiConsumer<Object, Map<Address, Bytes>> confirmed;

  private record Vote<T>(T value, Address member, Bytes signature) {}

  /** One member's verified record, or its signature on "expired", or neither for "pending". */
  private record Word(Address member, LogRecord record, Bytes expired) {}

  /** With neither if nothing is certain yet. */
  private record Found(LogRecord record, NoReceiptException.Expired expired) {}

  Reads(Roster roster, Duration resolveTimeout) {
    this(roster, resolveTimeout, (answer, signatures) -> {});
  }

  Reads(Roster roster, Duration resolveTimeout, BiConsumer<Object, Map<Address, Bytes>> confirmed) {
    this.confirmed = confirmed;
    this.roster = roster;
    this.resolveTimeout = resolveTimeout;
  }

  static Bytes expiredStatement(TransferId id) {
    return new Encoder().uint(EXPIRED, 1).bytes(id.bytes()).finish();
  }

  Currency currency(String code) throws InterruptedException {
    roster.refresher.stayCurrent();
    if (!roster.epochs.newest().currencies().containsKey(code)) {
      roster.refresher.refresh();
    }
    if (!roster.epochs.newest().currencies().containsKey(code)) {
      blockTime(); // Only its signers show that this epoch is the present one.
    }
    Map<String, Currency> currencies = roster.epochs.newest().currencies();
    if (!currencies.containsKey(code)) {
      throw new IllegalArgumentException(
          "this network has no currency " + code + ", only " + currencies.keySet());
    }
    return currencies.get(code);
  }

  Optional<LogRecord> lookup(TransferId id)
      throws NoReceiptException.Expired, InterruptedException {
    Found found = isForeign(id) ? new Found(null, null) : find(id);
    if (found.expired != null && isKnownAsOurs(id)) {
      throw found.expired;
    }
    return Optional.ofNullable(found.record);
  }

  /** Empty if it is proven not to be in the log. Throws UnavailableException if nothing is certain. */
  Optional<LogRecord> logged(Bytes id) throws InterruptedException {
    Found found = find(new TransferId(id));
    if (found.record == null && found.expired == null) {
      throw new UnavailableException("no validator shows the transfer " + id);
    }
    return Optional.ofNullable(found.record);
  }

  /** The same, but it waits while the transfer may still take effect. */
  Optional<LogRecord> loggedInTheEnd(TransferId id) throws InterruptedException {
    Found found = find(id);
    if (found.record != null || found.expired != null) {
      return Optional.ofNullable(found.record);
    }
    try {
      resolve(id, Instant.now());
    } catch (NoReceiptException saidBelow) {
      // The look-up tells an expiry from a doubt.
    }
    return logged(id.bytes());
  }

  /** Empty also if it may still take effect. */
  Optional<LogRecord> loggedSoFar(TransferId id) throws InterruptedException {
    return Optional.ofNullable(find(id).record);
  }

  /** Validators sign "expired" for any id that is not in their log, even another network's. */
  private boolean isForeign(TransferId id) {
    return id.network().filter(it -> !it.equals(roster.epochs.genesis().network())).isPresent();
  }

  private boolean isKnownAsOurs(TransferId id) {
    var ours = new TransferId(id.bytes(), Optional.of(roster.epochs.genesis().network()));
    return id.network().equals(ours.network()) || roster.epochs.sentIds.contains(ours);
  }

  /** Empty if nobody shows it now. */
  Optional<LogRecord> oneOfMany(TransferId id) throws InterruptedException {
    return Optional.ofNullable(roster.quickest.run(first -> find(id, Optional.of(first))).record);
  }

  private Found find(TransferId id) throws InterruptedException {
    return find(id, Optional.empty());
  }

  private Found find(TransferId id, Optional<Connection> first) throws InterruptedException {
    return roster.inNewestEpoch(
        committee -> {
          var isOver = new AtomicBoolean();
          try (var words = roster.canvass(1, connection -> askAbout(id, connection, isOver), first)) {
            return find(id, words, committee);
          } finally {
            isOver.set(true);
          }
        });
  }

  private Found find(TransferId id, Canvass<Word> words, Committee committee)
      throws InterruptedException {
    Map<Integer, Bytes> signatures = new HashMap<>();
    var copies = new HashMap<Bytes, Integer>();
    for (int pending = 0; pending < committee.oneHonest(); ) {
      Word word = words.next();
      if (word.record != null) {
        // An id leaves out the signatures. Validators admit a few that our library does not.
        Transfer shown = word.record.transfer();
        if (shown.missing().isEmpty() || copies.merge(shown.bytes(), 1, Integer::sum) == committee.oneHonest()) {
          return new Found(word.record, null);
        }
      } else if (word.expired == null) {
        pending++;
      } else {
        signatures.put(committee.members().indexOf(word.member), word.expired);
      }
      if (signatures.size() == committee.oneHonest()) {
        return new Found(null, new NoReceiptException.Expired(id, committee.epoch(), signatures));
      }
    }
    return new Found(null, null);
  }

  /** Asks until the answer is final, or the timeout has passed after the deadline and since. */
  Receipt resolve(TransferId id, Instant since) throws NoReceiptException, InterruptedException {
    if (isForeign(id)) {
      throw new NoReceiptException.Refused(id, "wrong_network");
    }
    Instant latest = since.plus(roster.epochs.newest().maxDeadlineAhead());
    Instant deadline = Instant.now().plus(Duration.between(roster.clock.estimate(), id.deadline()));
    Instant due = Collections.max(List.of(since, Collections.min(List.of(deadline, latest))));
    while (Instant.now().isBefore(due.plus(resolveTimeout))) {
      try {
        Found found = find(id);
        if (found.record != null) {
          return found.record.receipt();
        } else if (found.expired != null) {
          throw isKnownAsOurs(id) ? found.expired : new NoReceiptException.Unknown(id, ABSENT);
        }
      } catch (UnavailableException tooFewAnswers) {
        // They may be back in a moment.
      } catch (ForgeryException | HandoversNotSavedException nothingIsBelieved) {
        break;
      }
      Thread.sleep(POLL_MS);
    }
    throw new NoReceiptException.Unknown(id);
  }

  Balance balance(Address wallet, String currency) throws InterruptedException {
    return recent(balanceAt(wallet, currency, false, presentHeight(currency), ""), Balance::time);
  }

  BookStatus bookStatus(Address wallet) throws InterruptedException {
    long height = presentHeight(anyCurrency());
    String path = "wallets/" + wallet + "/book?height=" + height;
    return recent(confirm(path, height, it -> BookStatus.read(wallet, it), BookStatus::statement), BookStatus::time);
  }

  /** The time by which to choose a deadline (K7). */
  Instant now() throws InterruptedException {
    roster.refresher.stayCurrent();
    return roster.clock.now(this::blockTime);
  }

  /** Any balance shows the time of its block. */
  Instant blockTime() throws InterruptedException {
    return balance(Passes.NOBODY, anyCurrency()).time();
  }

  /** An idle network's newest block is up to 2 s old, so a moment of the last 10 s is waited for. */
  void awaitBlockAfter(Instant moment, InstantSource clock) throws InterruptedException {
    while (!moment.isAfter(clock.instant())
        && moment.isAfter(clock.instant().minusSeconds(10))
        && Statement.provenUntil(balance(Passes.NOBODY, anyCurrency()), clock).isBefore(moment)) {
      Thread.sleep(250);
    }
  }

  private String anyCurrency() {
    for (String code : roster.epochs.newest().currencies().keySet()) {
      return code;
    }
    throw new UnavailableException("the network has no currency");
  }

  /** Whether the log has this block, by the signatures of f+1 validators. */
  boolean leadsTo(long height, Instant time, Balance present) throws InterruptedException {
    if (height >= present.height() && !time.isAfter(present.time())) {
      return height == present.height() && time.equals(present.time());
    }
    return balanceAt(Passes.NOBODY, present.currency(), false, height, "").time().equals(time);
  }

  /** With {@code debits}, it is the account's debit count. {@code more} is the rest of the query. */
  Balance balanceAt(Address wallet, String currency, boolean debits, long height, String more)
      throws InterruptedException {
    String path = account(wallet, currency) + "balance?height=" + height + more;
    return confirm(
        debits ? path + "&debits=true" : path,
        height,
        it -> Balance.read(wallet, currency, it),
        it -> it.statement(debits));
  }

  Settings settings(Address wallet, String currency) throws InterruptedException {
    return recent(settingsAt(wallet, currency, presentHeight(currency)), Settings::time);
  }

  Settings settingsAt(Address wallet, String currency, long height) throws InterruptedException {
    String path = account(wallet, currency) + "settings?height=" + height;
    return confirm(path, height, it -> Settings.read(wallet, currency, it), Settings::statement);
  }

  Balance supply(String currency) throws InterruptedException {
    return figure(currency(currency).issuer(), currency, "supply", Balance::supplyStatement);
  }

  Balance freezeStatus(Address wallet, String currency) throws InterruptedException {
    return figure(wallet, currency, "freeze", Balance::freezeStatement);
  }

  /** A statement of the present that has the fields of a balance. */
  private Balance figure(Address wallet, String currency, String kind, Function<Balance, Bytes> statement)
      throws InterruptedException {
    long height = presentHeight(currency);
    String path = account(wallet, currency) + "balance?" + kind + "=true&height=" + height;
    return recent(confirm(path, height, it -> Balance.read(wallet, currency, it), statement), Balance::time);
  }

  HoldStatus holdStatus(TransferId id, String currency) throws InterruptedException {
    long height = presentHeight(currency);
    String path = "holds/" + id + "?height=" + height;
    HoldStatus status = confirm(path, height, it -> HoldStatus.read(id, it), HoldStatus::statement);
    return recent(status, HoldStatus::time);
  }

  /** Validators that are cut off can still sign what was true long ago. */
  private static <T> T recent(T answer, Function<T, Instant> time) {
    if (time.apply(answer).isBefore(Instant.now().minus(MAX_AGE))) {
      throw new UnavailableException(
          "the newest answer is from "
              + time.apply(answer)
              + ": the network has stalled, or this machine's clock is wrong");
    }
    return answer;
  }

  String account(Address wallet, String currency) throws InterruptedException {
    return "wallets/" + wallet + "/" + currency(currency).code() + "/";
  }

  /**
   * A height at or above that of every receipt that anybody held when this was called.
   *
   * <p>An honest validator gives its latest balance only at such a height, which is not true of its
   * status. So f liars cannot move the (f+1)th lowest back, nor that of a quorum ahead.
   */
  private long presentHeight(String currency) throws InterruptedException {
    String latest = account(Passes.NOBODY, currency) + "balance";
    return roster.inNewestEpoch(
        committee -> {
          int reachable = Math.min(committee.quorum(), roster.line().size());
          int enough = Math.max(reachable, committee.oneHonest());
          var heights = new ArrayList<Long>();
          try (var answers = roster.canvass(enough, it -> heightAt(it, latest))) {
            while (heights.size() < enough) {
              heights.add(answers.next());
            }
          } catch (UnavailableException tooFew) {
            roster.refresher.refresh(); // They may have left the committee.
            throw tooFew;
          }
          Collections.sort(heights);
          return Math.max(heights.get(committee.oneHonest() - 1), roster.epochs.newestHeight.get());
        });
  }

  /** A height from which on f+1 validators know no block that is dated before {@code until}. */
  long closingHeight(String currency, Instant until) throws InterruptedException {
    long microseconds = ChronoUnit.MICROS.between(Instant.EPOCH, until.plusNanos(999));
    String path = account(Passes.NOBODY, currency) + "balance?until=" + microseconds;
    Roster.Question<Vote<Long>> question =
        connection -> {
          if (connection.isDetour()) {
            throw new UnavailableException("anybody may answer at a former URL");
          }
          long height = Json.number(connection.getPatiently(path).path("height"));
          return new Vote<>(height, connection.member(), null);
        };
    return roster.inNewestEpoch(committee -> agreed(question, committee));
  }

  /** Anybody may answer at a former URL, so there the member must sign a challenge (K4). */
  long heightAt(Connection connection, String latest) throws InterruptedException {
    if (!connection.isDetour()) {
      return Json.number(connection.getPatiently(latest, Connection.POLL_WAIT).path("height"));
    }
    byte[] random = new byte[32];
    RANDOM.nextBytes(random);
    Bytes challenge = Bytes.of(random);
    JsonNode answer = connection.getPatiently(latest + "?signed=true&challenge=" + challenge, Connection.POLL_WAIT);
    long height = Json.number(answer.path("height"));
    Bytes statement = new Encoder().uint(LATEST_HEIGHT, 1).bytes(challenge).uint(height, 8).finish();
    roster.share(connection, statement, answer.path("share"));
    return height;
  }

  /** What f+1 validators sign in answer to {@code path}. */
  private <T> T confirm(
      String path, long height, Function<JsonNode, T> read, Function<T, Bytes> statement)
      throws InterruptedException {
    Roster.Question<Vote<T>> question =
        connection -> {
          JsonNode answer = connection.getPatiently(path + "&signed=true");
          // Whoever is on the path can play back an older answer, with its true signature.
          InvalidProofException.unless(
              Json.number(answer.path("height")) == height, "the answer is for another height");
          T value = read.apply(answer);
          Bytes signature = roster.share(connection, statement.apply(value), answer.path("share"));
          return new Vote<>(value, connection.member(), signature);
        };
    return roster.inNewestEpoch(committee -> agreed(question, committee));
  }

  private <T> T agreed(Roster.Question<Vote<T>> question, Committee committee)
      throws InterruptedException {
    Map<T, Map<Address, Bytes>> votes = new HashMap<>();
    try (var answers = roster.canvass(committee.oneHonest(), question)) {
      while (true) {
        Vote<T> vote = answers.next();
        Map<Address, Bytes> signatures = votes.computeIfAbsent(vote.value, it -> new HashMap<>());
        signatures.put(vote.member, vote.signature);
        if (signatures.size() == committee.oneHonest()) {
          confirmed.accept(vote.value, signatures);
          return vote.value;
        }
      }
    }
  }

  private Word askAbout(TransferId id, Connection connection, AtomicBoolean isOver)
      throws InterruptedException {
    JsonNode answer = connection.getOfThePresent("transfers/" + id);
    Address member = connection.member();
    switch (Json.text(answer.path("status"))) {
      case "pending":
        return new Word(member, null, null);
      case "behind":
        throw new UnavailableException(connection.endpoint + " is behind");
      case "expired":
        JsonNode share = answer.path("share");
        roster.reach(connection, Json.epoch(share)); // Or a liar could hold a turn while it stalls.
        expiryChecks.acquire();
        try {
          Bytes checked = isOver.get() ? null : roster.share(connection, expiredStatement(id), share);
          return new Word(member, null, checked);
        } finally {
          expiryChecks.release();
        }
      default:
        LogRecord record = roster.record(connection, answer);
        InvalidProofException.unless(
            record.transfer().id().equals(id), "the answer is about another transfer");
        return new Word(member, record, null);
    }
  }
}
