package tidewater;

import static tidewater.InvalidProofException.unless;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/** Fetches a wallet's records by their positions. Whoever waits for one also fetches those that others want. */
final class BookRecords {
  /** So many positions fit into a URL. */
  private static final int MOST_IN_A_CALL = 256;
  /** A validator gives a stranger 16 open calls, and submissions take most of them. */
  private static final int CALLS_AT_ONCE = 3;

  private final Roster roster;
  private final Address wallet;
  private final TreeMap<Long, CompletableFuture<LogRecord>> wanted = new TreeMap<>();
  private final Semaphore calls = new Semaphore(CALLS_AT_ONCE);

  /** A record that has been asked for. Throws UnavailableException if nobody gives it. */
  interface Wanted {
    LogRecord await() throws InterruptedException;
  }

  BookRecords(Roster roster, Address wallet) {
    this.roster = roster;
    this.wallet = wallet;
  }

  synchronized Wanted want(long position) {
    CompletableFuture<LogRecord> record = wanted.computeIfAbsent(position, it -> new CompletableFuture<>());
    return () -> await(position, record);
  }

  private LogRecord await(long position, CompletableFuture<LogRecord> record) throws InterruptedException {
    if (isQueued(position, record)) {
      calls.acquire();
      try {
        fetch(take(position, record));
      } finally {
        calls.release();
      }
    }
    try {
      return record.get();
    } catch (ExecutionException failure) {
      throw (TidewaterException) failure.getCause();
    }
  }

  private synchronized boolean isQueued(long position, CompletableFuture<LogRecord> record) {
    return wanted.get(position) == record;
  }

  /** This one and its nearest neighbours, which share blocks and so the checks of their signatures. */
  private synchronized TreeMap<Long, CompletableFuture<LogRecord>> take(long position, CompletableFuture<LogRecord> record) {
    var taken = new TreeMap<Long, CompletableFuture<LogRecord>>();
    for (boolean isQueued = isQueued(position, record); isQueued && !wanted.isEmpty() && taken.size() < MOST_IN_A_CALL; ) {
      Long next = wanted.ceilingKey(position);
      next = next == null ? wanted.lastKey() : next;
      taken.put(next, wanted.remove(next));
    }
    return taken;
  }

  private void fetch(TreeMap<Long, CompletableFuture<LogRecord>> open) throws InterruptedException {
    TidewaterException failure = new UnavailableException("the reading of a record was interrupted");
    try {
      while (!open.isEmpty()) {
        List<Long> positions = List.copyOf(open.keySet());
        for (LogRecord record : Race.run(roster, (connection, race) -> ask(connection, race, positions))) {
          open.remove(record.receipt().position()).complete(record);
        }
      }
    } catch (TidewaterException error) {
      failure = error;
    } finally {
      for (CompletableFuture<LogRecord> record : open.values()) {
        record.completeExceptionally(failure);
      }
    }
  }

  /** A validator may give only the first few. */
  private List<LogRecord> ask(Connection connection, Race race, List<Long> positions) throws InterruptedException {
    String listed = positions.stream().map(String::valueOf).collect(Collectors.joining(","));
    JsonNode page = connection.getPatiently("wallets/" + wallet + "/records?proofs=true&positions=" + listed);
    JsonNode lines = Json.list(page.path("records"));
    unless(!lines.isEmpty() && lines.size() <= positions.size(), "these are not the records that were asked for");
    var records = new ArrayList<LogRecord>();
    for (JsonNode line : lines) {
      LogRecord record = race.verifying(connection, it -> roster.record(it, line));
      unless(record.receipt().position() == positions.get(records.size()), "a record is of another position");
      records.add(record);
    }
    if (records.size() < positions.size()) {
      roster.demote(connection);
    }
    return records;
  }
}
