package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Reads that fail over, and that gather f+1 signatures where one validator's word is not enough. */
final class Reads {
  private static final int EXPIRED = 7;
  private static final long POLL_MS = 200;
  private static final Duration MAX_AGE = Duration.ofSeconds(20);

  private final Genesis genesis;
  private final Committee committee;
  private final Roster roster;
  private final Duration resolveTimeout;

  /** One validator's verified record, or its signature on "expired", or neither for "pending". */
  private record Word(int validator, LogRecord record, Bytes expired) {}

  Reads(Genesis genesis, Roster roster, Duration resolveTimeout) {
    this.genesis = genesis;
    this.committee = genesis.committee();
    this.roster = roster;
    this.resolveTimeout = resolveTimeout;
  }

  static Bytes expiredStatement(TransferId id) {
    return new Encoder().uint(EXPIRED, 1).bytes(id.bytes()).finish();
  }

  Optional<LogRecord> lookup(TransferId id)
      throws NoReceiptException.Expired, InterruptedException {
    var words = roster.canvass(1, connection -> askAbout(id, connection));
    Map<Integer, Bytes> signatures = new HashMap<>();
    for (int pending = 0; pending < committee.oneHonest(); ) {
      Word word = words.next();
      if (word.record != null) {
        return Optional.of(word.record);
      } else if (word.expired == null) {
        pending++;
      } else {
        signatures.put(word.validator, word.expired);
      }
      if (signatures.size() == committee.oneHonest()) {
        throw new NoReceiptException.Expired(id, signatures);
      }
    }
    return Optional.empty();
  }

  /** Asks until the answer is final, or the timeout has passed after the deadline and since. */
  Receipt resolve(TransferId id, Instant since) throws NoReceiptException, InterruptedException {
    Instant latest = since.plus(genesis.maxDeadlineAhead());
    Instant due = Collections.max(List.of(since, Collections.min(List.of(id.deadline(), latest))));
    while (Instant.now().isBefore(due.plus(resolveTimeout))) {
      try {
        Optional<LogRecord> record = lookup(id);
        if (record.isPresent()) {
          return record.get().receipt();
        }
      } catch (UnavailableException tooFewAnswers) {
        // They may be back in a moment.
      }
      Thread.sleep(POLL_MS);
    }
    throw new NoReceiptException.Unknown(id);
  }

  Balance balance(Address wallet, String currency) throws InterruptedException {
    return recent(balanceAt(wallet, currency, "height=" + recentHeight()), Balance::time);
  }

  Balance balanceAt(Address wallet, String currency, String query) throws InterruptedException {
    String path = account(wallet, currency) + "balance?" + query;
    return confirm(path, answer -> Balance.read(wallet, currency, answer), Balance::statement);
  }

  Settings settings(Address wallet, String currency) throws InterruptedException {
    String path = account(wallet, currency) + "settings?height=" + recentHeight();
    Settings settings =
        confirm(path, answer -> Settings.read(wallet, currency, answer), Settings::statement);
    return recent(settings, Settings::time);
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

  String account(Address wallet, String currency) {
    return "wallets/" + wallet + "/" + genesis.currency(currency).code() + "/";
  }

  /**
   * The middle one of the heights that a quorum has reached, which f liars can move neither into
   * the past nor into the future. It is never before a receipt that this client has seen.
   */
  private long recentHeight() throws InterruptedException {
    var answers =
        roster.canvass(
            committee.quorum(), it -> Json.number(it.get("status").path("executed_height")));
    var heights = new ArrayList<Long>();
    try {
      while (heights.size() < committee.quorum()) {
        heights.add(answers.next());
      }
    } catch (UnavailableException tooFew) {
      if (heights.size() < committee.oneHonest()) {
        throw tooFew;
      }
    }
    heights.sort(Collections.reverseOrder());
    return Math.max(heights.get(committee.oneHonest() - 1), committee.newestHeight());
  }

  /** What f+1 validators sign in answer to {@code path}. */
  private <T> T confirm(String path, Function<JsonNode, T> read, Function<T, Bytes> statement)
      throws InterruptedException {
    Roster.Question<T> question =
        connection -> {
          JsonNode answer = connection.getPatiently(path + "&signed=true");
          T value = read.apply(answer);
          committee.checkShare(statement.apply(value), connection.validator(), answer.path("share"));
          return value;
        };
    var answers = roster.canvass(committee.oneHonest(), question);
    Map<T, Integer> votes = new HashMap<>();
    while (true) {
      T value = answers.next();
      if (votes.merge(value, 1, Integer::sum) == committee.oneHonest()) {
        return value;
      }
    }
  }

  private Word askAbout(TransferId id, Connection connection) throws InterruptedException {
    JsonNode answer = connection.get("transfers/" + id);
    int validator = connection.validator();
    switch (Json.text(answer.path("status"))) {
      case "pending":
        return new Word(validator, null, null);
      case "behind":
        throw new UnavailableException("validator " + validator + " is behind");
      case "expired":
        Bytes share = committee.checkShare(expiredStatement(id), validator, answer.path("share"));
        return new Word(validator, null, share);
      default:
        LogRecord record = LogRecord.verify(answer, genesis);
        InvalidProofException.unless(
            record.transfer().id().equals(id), "the answer is about another transfer");
        return new Word(validator, record, null);
    }
  }
}
