package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Which validators are asked in each epoch, and in what order. Whoever fails goes to the back. Only
 * the first that the caller has listed comes back by itself.
 */
final class Roster {
  /** Handovers are large, so one validator is asked at a time. After this long others are too. */
  private static final long PATIENCE_MS = 500;
  /** A quorum of retired keys could make up a chain without end. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(60);

  final Epochs epochs;
  final Passes passes;
  final Pressure pressure = new Pressure();
  final Quickest quickest = new Quickest(this);
  final Executor threads;
  final Refresher refresher;
  final LedgerClock clock;
  private final Options options;
  private final Map<Address, Endpoint> listed = new LinkedHashMap<>();
  private List<Connection> line = new ArrayList<>();
  private final Absence absence = new Absence();
  private Connection preferred;
  private Committee seated;
  private Dissent dissent;

  record Seating(List<Connection> line, Dissent dissent) {}

  interface Question<T> {
    T ask(Connection connection) throws InterruptedException;
  }

  interface Read<T> {
    T from(Committee committee) throws InterruptedException;
  }

  Roster(Epochs epochs, Options options, Executor threads, LedgerClock clock) {
    options.endpoints().forEach(endpoint -> listed.put(endpoint.member(), endpoint));
    if (listed.size() < options.endpoints().size()) {
      throw new IllegalArgumentException("list no member twice");
    }
    this.epochs = epochs;
    this.passes = new Passes(epochs, InstantSource.system());
    this.options = options;
    this.threads = threads;
    this.clock = clock;
    var seeds = options.seeds().stream().map(url -> new Endpoint(null, url, null, options.tls()));
    this.refresher = new Refresher(this, seeds.map(Connection::new).toList());
  }

  /** The members of the newest known epoch. There is at least one. */
  synchronized List<Connection> line() {
    if (seated != epochs.newest()) {
      Chain chain = epochs.chain();
      Chain outgoing = epochs.seat(chain, seated, clock.own.instant());
      if (outgoing != null) {
        List<Connection> members = lineOf(outgoing);
        refresher.compareWithOutgoing(members, new Dissent(outgoing.newest(), members.size()));
      }
      line = lineOf(chain);
      seated = chain.newest();
      dissent = new Dissent(seated, line.size());
      preferred = listed.containsKey(line.get(0).member()) ? line.get(0) : null;
    }
    if (preferred != null && absence.ends(preferred, threads)) {
      line.remove(preferred);
      line.add(0, preferred);
    }
    return new ArrayList<>(line);
  }

  synchronized Seating seating() {
    return new Seating(line(), dissent);
  }

  private List<Connection> lineOf(Chain chain) {
    var members = new ArrayList<>(listed.keySet());
    members.retainAll(chain.newest().members());
    if (members.isEmpty() || !options.onlyListed()) {
      var others = new ArrayList<>(chain.newest().members());
      others.removeAll(members);
      Collections.shuffle(others);
      members.addAll(others);
    }
    return new ArrayList<>(members.stream().map(it -> connect(it, chain)).toList());
  }

  synchronized void demote(Connection connection) {
    if (line.remove(connection)) {
      line.add(connection);
    }
    if (connection == preferred) {
      absence.begin();
    }
  }

  /** Starts again if a newer epoch becomes known, since two epochs' shares do not add up. */
  <T> T inNewestEpoch(Read<T> read) throws InterruptedException {
    while (true) {
      refresher.stayCurrent();
      Committee committee = epochs.newest();
      try {
        T result = read.from(committee);
        epochs.checkNoForgery();
        if (committee == epochs.newest()) {
          return result;
        }
      } catch (UnavailableException error) {
        epochs.checkNoForgery();
        epochs.checkSaved();
        if (committee == epochs.newest()) {
          throw error;
        }
      }
    }
  }

  /** Fetches the handovers up to an epoch that this validator has named, if any are lacking. */
  void reach(Connection connection, int epoch) throws InterruptedException {
    if (epochs.hasReached(epoch)) {
      return;
    }
    boolean hasTurn = epochs.fetching.tryLock(PATIENCE_MS, TimeUnit.MILLISECONDS);
    try {
      Instant due = Instant.now().plus(FETCH_TIMEOUT);
      for (Chain chain = epochs.chain(); !epochs.hasReached(epoch); ) {
        InvalidProofException.unless(Instant.now().isBefore(due), "its handovers have no end");
        chain = fetchPage(connection, chain);
      }
    } finally {
      if (hasTurn) {
        epochs.fetching.unlock();
      }
      line(); // This may be the client's last call, so the comparison begins now (K6).
    }
  }

  /** Learns this validator's epoch, and whether its chain is a rival of another's (K6). */
  void compare(Connection connection, Dissent dissent) throws InterruptedException {
    JsonNode status = connection.get("status");
    try {
      accept(connection, status);
    } catch (TidewaterException failure) {
      // Its handovers may not follow ours because ours are the forged ones.
      seekRival(connection, status, dissent);
      throw failure;
    }
    seekRival(connection, status, dissent);
  }

  private void seekRival(Connection connection, JsonNode status, Dissent dissent)
      throws InterruptedException {
    Chain ours = epochs.chain();
    int epoch = Math.min(Json.epoch(status), ours.newest().epoch());
    // If the last has the same hash, all are the same.
    String theirs = status.path("handover").asText();
    boolean agrees = epoch == 0 || ours.hashes().get(epoch - 1).toString().equals(theirs);
    long due = System.nanoTime() + FETCH_TIMEOUT.toNanos();
    Endpoint given = listed.get(connection.member());
    boolean isChosen = connection.member() == null || (given != null && given.url() != null);
    int settled = isChosen ? 0 : dissent.testify(connection.member(), agrees);
    for (int after = settled; !agrees && after < epoch && System.nanoTime() - due < 0; ) {
      JsonNode answer = connection.getPatiently("handovers?after=" + after);
      JsonNode page = Json.list(answer.path("handovers"));
      InvalidProofException.unless(!page.isEmpty(), "no handover leads to the validator's epoch");
      Chain rival = ours.rivalIn(page, settled);
      if (rival != null) {
        epochs.adopt(rival);
        return;
      }
      after += page.size();
    }
  }

  private Chain fetchPage(Connection connection, Chain chain) throws InterruptedException {
    JsonNode page = connection.getPatiently("handovers?after=" + chain.newest().epoch());
    Chain longer = chain.extended(page.path("handovers"));
    InvalidProofException.unless(
        longer.newest() != chain.newest(),
        "no trusted chain of handovers leads to the validator's epoch");
    epochs.adopt(longer);
    return longer;
  }

  JsonNode status(Connection connection) throws InterruptedException {
    return accept(connection, connection.get("status"));
  }

  private JsonNode accept(Connection connection, JsonNode status) throws InterruptedException {
    reach(connection, Json.epoch(status));
    if (status.has("executed_timestamp")) {
      clock.hint(Json.time(status.get("executed_timestamp")));
    }
    return status;
  }

  /** A line of the log, if the newest committee has signed it. */
  LogRecord record(Connection connection, JsonNode logLine) throws InterruptedException {
    reach(connection, Receipt.epochOf(logLine.path("receipt")));
    return LogRecord.answered(logLine, epochs);
  }

  /** The signature in {@code share}, if it is this validator's in the newest epoch. */
  Bytes share(Connection connection, Bytes statement, JsonNode share) throws InterruptedException {
    reach(connection, Json.epoch(share));
    return epochs.judgeOf(Json.epoch(share)).checkShare(statement, connection.member(), share);
  }

  private Connection connect(Address member, Chain chain) {
    Committee newest = chain.newest();
    Endpoint given = listed.getOrDefault(member, new Endpoint(member, null));
    URI url = given.url() == null ? parse(newest.urlOf(member)) : given.url();
    var tls = given.tls() == null ? options.tls() : given.tls();
    var endpoint = new Endpoint(member, url, given.token(), tls);
    List<Committee> earlier = chain.committees().subList(0, newest.epoch());
    List<String> former = given.url() == null ? newest.formerUrlsOf(member, earlier) : List.of();
    return line.stream()
        .filter(it -> it.endpoint.equals(endpoint) && it.formerUrls.equals(former))
        .findAny()
        .orElseGet(
            () -> {
              var connection = new Connection(endpoint, former);
              connection.passFor = path -> passes.shownTo(member, path);
              connection.canDeny = passes::isFormKnown;
              return connection;
            });
  }

  private static URI parse(String published) {
    try {
      return URI.create(published);
    } catch (IllegalArgumentException countsAsDown) {
      return null;
    }
  }

  <T> Canvass<T> canvass(int wanted, Question<T> question) {
    return canvass(wanted, question, Optional.empty());
  }

  <T> Canvass<T> canvass(int wanted, Question<T> question, Optional<Connection> first) {
    List<Connection> order = line();
    first.filter(order::remove).ifPresent(it -> order.add(0, it));
    return new Canvass<>(order, threads, wanted, demoting(question), this::passOver);
  }

  /** Whoever has no answer to it, or a false one, goes to the back. */
  <T> Question<T> demoting(Question<T> question) {
    return connection -> {
      try {
        return question.ask(connection);
      } catch (TidewaterException error) {
        demote(connection);
        throw error;
      }
    };
  }

  /** The preferred one may only be busy with this client's transfers, so it stays until it fails. */
  private synchronized void passOver(Connection silent) {
    if (silent != preferred) {
      demote(silent);
    }
  }
}
