package tidewater;

import static tidewater.Pressure.clockMs;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Gets a group of transfers into the log, through one validator after another.
 *
 * <p>No validator can hold up the next: each is called on a thread of its own, and is waited for
 * only so long. After the preferred one the order is random, since neighbours tend to fail together.
 * One that has said "busy" to any group is left out for as long as it asked.
 */
final class Submission {
  // Every repeat of a transfer is copied to every validator, so repeats grow rarer.
  private static final long FIRST_WAIT_MS = 2000;
  private static final long LONGEST_WAIT_MS = 8000;
  /** An answer is due this long after the wait that the validator was given. */
  private static final long WAY_BACK_MS = 500;
  /** Each time that this much has been spent waiting, twice as many are called at once. */
  private static final long WIDEN_AFTER_MS = 5000;
  private static final int MOST_WIDENINGS = 2;
  private static final long FIRST_PAUSE_MS = 50;
  /** A sound transfer may hear these, even one that has been applied. */
  private static final Set<String> ABOUT_TIMING =
      Set.of("busy", "over_limit", "behind", "deadline_passed");
  /** Reasons are kept until the transfer ends, so a liar's must be short. */
  private static final String REASON = "[a-z0-9_]{1,64}";

  /** A transfer, and where its ending goes. */
  record Item(Transfer transfer, CompletableFuture<Receipt> ending, Pressure.Arrival arrival) {}

  /** Anybody may answer at a former URL, so a refusal from there is not the member's (K4). */
  private record Call(
      Connection connection,
      List<Item> items,
      long waitMs,
      long dueMs,
      boolean mayBeDetour,
      boolean isRepeat) {}

  /** With no {@code answer} if the call failed. */
  private record Ended(Call call, JsonNode answer, Duration retryAfter) {}

  /** By reason, or liars could add theirs to an honest validator's milder one. */
  private record Objection(Item item, String reason) {}

  private record Proven(Item item, Receipt receipt) {}

  private final Roster roster;
  private final Reads reads;
  private final List<Item> items;
  private final Map<Objection, Set<Address>> objectors = new HashMap<>();
  private final List<Proven> proven = new ArrayList<>();
  /** They are sent no more, but only signatures can say that they have expired. */
  private final Set<Item> tooLate = new HashSet<>();
  /** The validators whose last answer was to come back later. */
  private final Set<Address> full = new HashSet<>();
  /** Each call puts one item here, however late. */
  private final BlockingQueue<Ended> ended = new LinkedBlockingQueue<>();

  private long waitMs = FIRST_WAIT_MS;
  private long pauseMs = FIRST_PAUSE_MS;
  private long waitedMs;
  private int callCount;
  private List<Item> open;
  private Committee committee;
  private int enoughObjectors;

  Submission(List<Item> items, Roster roster, Reads reads) {
    this.roster = roster;
    this.reads = reads;
    this.items = items;
    this.open = items;
  }

  /** Ends what it can, and returns those that had no answer by their deadline. */
  List<Item> run() throws InterruptedException {
    while (true) {
      roster.refresher.stayCurrent();
      if (isOutdated()) {
        committee = roster.epochs.newest();
        objectors.clear();
      }
      List<Connection> line = roster.line();
      enoughObjectors = Math.min(committee.oneHonest(), line.size());
      Collections.shuffle(line.subList(1, line.size()));
      int callsBefore = callCount;
      callEach(new ArrayDeque<>(line));
      if (open.isEmpty()) {
        return items.stream().filter(item -> !item.ending.isDone()).toList();
      } else if (isOutdated()) {
        continue;
      }
      reads.now(); // The deadlines may have passed by the ledger's time.
      if (callCount > callsBefore) {
        Thread.sleep(pauseMs);
        pauseMs = Math.min(2 * pauseMs, Pressure.LONGEST_PAUSE_MS);
      } else {
        Thread.sleep(FIRST_PAUSE_MS);
        dropEnded();
      }
    }
  }

  private void dropEnded() {
    Instant now = roster.clock.estimate();
    boolean isExcess = roster.pressure.isOverloaded(enoughObjectors) && full.size() == callCount;
    for (Item it : open) {
      boolean isPassedOver = full.size() >= enoughObjectors && roster.pressure.isOutOfPatience(it.arrival);
      if (isOpen(it, now) && (isPassedOver || isExcess && !it.arrival.isBulk())) {
        it.ending.completeExceptionally(new NoReceiptException.Refused(it.transfer.id(), "busy"));
      }
    }
    open = open.stream().filter(item -> isOpen(item, now) && !tooLate.contains(item)).toList();
  }

  private boolean isOutdated() {
    return committee != roster.epochs.newest();
  }

  private void callEach(ArrayDeque<Connection> unasked) throws InterruptedException {
    List<Call> calls = new ArrayList<>();
    while (!open.isEmpty() && !(unasked.isEmpty() && calls.isEmpty()) && !isOutdated()) {
      int atOnce = 1 << Math.min(waitedMs / WIDEN_AFTER_MS, MOST_WIDENINGS);
      while (!unasked.isEmpty() && calls.size() < Math.min(atOnce, enoughObjectors)) {
        Connection next = unasked.remove();
        if (!roster.pressure.isBusy(next)) {
          calls.add(start(next));
        }
      }
      if (calls.isEmpty()) {
        return;
      }
      Call call = awaitOne(calls.get(0));
      if (call.isRepeat && !proven.isEmpty()) {
        roster.pressure.refundRepeat();
      }
      // Only now, so that the callers go on without the answer's JSON, which a liar may have padded.
      proven.forEach(it -> it.item.ending.complete(it.receipt));
      proven.clear();
      calls.removeIf(each -> each == call);
      dropEnded();
      if (!open.isEmpty()) {
        roster.demote(call.connection);
      }
    }
  }

  private static boolean isOpen(Item item, Instant now) {
    return !item.ending.isDone() && item.transfer.id().deadline().isAfter(now);
  }

  private Call start(Connection connection) throws InterruptedException {
    boolean isRepeat = callCount++ > 0;
    if (isRepeat) {
      Thread.sleep(roster.pressure.spendRepeat());
    }
    long dueMs = clockMs() + waitMs + WAY_BACK_MS;
    var call = new Call(connection, open, waitMs, dueMs, connection.mayBeDetour(), isRepeat);
    var body = Json.MAPPER.createObjectNode().put("wait_ms", call.waitMs);
    var transfers = body.putArray("transfers");
    call.items.forEach(item -> transfers.add(item.transfer.bytes().toString()));
    roster.threads.execute(() -> ended.add(make(call, body)));
    return call;
  }

  private Ended make(Call call, JsonNode body) {
    try {
      JsonNode answer = call.connection.post("transfers", body, Duration.ofMillis(call.waitMs));
      // Refusals are not signed, so they too count only once the trusted handover is reached.
      roster.reach(call.connection, 0);
      for (JsonNode each : answer.path("answers")) {
        if (each.has("receipt")) {
          roster.reach(call.connection, Receipt.epochOf(each.get("receipt")));
        }
      }
      return new Ended(call, answer, null);
    } catch (UnavailableException error) {
      return new Ended(call, null, error.retryAfter);
    } catch (TidewaterException | InterruptedException error) {
      return new Ended(call, null, null);
    }
  }

  /** The next call to be answered, or {@code oldest} if its time runs out. */
  private Call awaitOne(Call oldest) throws InterruptedException {
    long began = clockMs();
    Ended next = ended.poll(oldest.dueMs - began, TimeUnit.MILLISECONDS);
    waitedMs += clockMs() - began;
    if (next == null) {
      return oldest;
    }
    full.remove(next.call.connection.member());
    if (next.retryAfter != null) {
      full.add(next.call.connection.member());
      roster.pressure.stayAway(next.call.connection, next.retryAfter.toMillis());
    }
    try {
      for (int index = 0; next.answer != null && index < next.call.items.size(); index++) {
        take(next.call.items.get(index), next.answer.path("answers").path(index), next.call);
      }
    } catch (TidewaterException lie) {
      // The next validator gets what is still open.
    }
    return next.call;
  }

  private void take(Item item, JsonNode answer, Call call) {
    TransferId id = item.transfer.id();
    JsonNode refusal = answer.path("refusal");
    if (answer.has("receipt")) {
      proven.add(new Proven(item, Receipt.answered(answer.get("receipt"), id, roster.epochs)));
      roster.pressure.noteReceipt();
    } else if (refusal.isMissingNode()) {
      waitMs = Math.max(waitMs, Math.min(call.waitMs * 3 / 2, LONGEST_WAIT_MS));
    } else if (ABOUT_TIMING.contains(Json.text(refusal.path("reason")))) {
      roster.pressure.stayAway(call.connection, refusal.path("retry_after_ms").asLong());
      if (Json.text(refusal.path("reason")).equals("deadline_passed")) {
        roster.clock.hint(id.deadline());
        if (agree(new Objection(item, "deadline_passed"), call)) {
          tooLate.add(item);
        }
      } else {
        full.add(call.connection.member());
      }
    } else {
      var objection = new Objection(item, Json.text(refusal.path("reason")));
      if (Faults.mayBeTrue(objection.reason, item.transfer.order()) && agree(objection, call)) {
        item.ending.completeExceptionally(new NoReceiptException.Refused(id, objection.reason));
      }
    }
  }

  /** Whether enough members have made this objection, now that the called validator has. */
  private boolean agree(Objection objection, Call call) {
    if (call.mayBeDetour || isOutdated() || committee.urlOf(call.connection.member()) == null) {
      return false;
    }
    InvalidProofException.unless(objection.reason.matches(REASON), "the reason is no name");
    Set<Address> validators = objectors.computeIfAbsent(objection, it -> new HashSet<>());
    validators.add(call.connection.member());
    return validators.size() >= enoughObjectors;
  }
}
