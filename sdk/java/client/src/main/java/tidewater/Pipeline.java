package tidewater;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import tidewater.Submission.Item;

/**
 * Gathers the transfers of all callers into requests. While every call is taken, transfers queue,
 * so requests grow with the load and their number does not.
 */
final class Pipeline {
  /** A validator gives a stranger 16 open calls, and reads need some. */
  static final int GROUPS_AT_ONCE = 12;
  private static final int GROUP_TRANSFERS = 1024;
  /** Enough to fill the next calls. Any more would only use up their deadlines in the queue. */
  static final int MAX_IN_FLIGHT = (GROUPS_AT_ONCE + 2) * GROUP_TRANSFERS;
  private static final int GROUP_BYTES = 1 << 20;
  /** Lets the rest of a burst join its first transfer. */
  private static final long GATHER_MS = 2;

  private final Roster roster;
  private final Reads reads;
  private final BlockingQueue<Item> queue = new LinkedBlockingQueue<>(MAX_IN_FLIGHT);
  private final Semaphore room = new Semaphore(MAX_IN_FLIGHT);
  private final Semaphore groups = new Semaphore(GROUPS_AT_ONCE);
  private volatile boolean isClosed;
  volatile long lingerMs;

  Pipeline(Roster roster, Reads reads) {
    this.roster = roster;
    this.reads = reads;
    roster.threads.execute(this::gather);
  }

  CompletableFuture<Receipt> submit(Transfer transfer, boolean isBulk) throws InterruptedException {
    room.acquire();
    var item = new Item(transfer, new CompletableFuture<>(), roster.pressure.handIn(isBulk));
    item.ending().whenComplete((receipt, error) -> room.release());
    queue.add(item);
    if (isClosed) {
      abandon(queue);
    }
    // A copy, so that a caller who cancels it does not end the item.
    return item.ending().copy();
  }

  private void gather() {
    var group = new ArrayList<Item>();
    try {
      while (true) {
        groups.acquire();
        group.add(queue.take());
        Thread.sleep(GATHER_MS + (queue.size() < GROUP_TRANSFERS ? lingerMs : 0));
        int size = group.get(0).transfer().bytes().size();
        while (group.size() < GROUP_TRANSFERS && !queue.isEmpty()) {
          size += queue.element().transfer().bytes().size();
          if (size > GROUP_BYTES) {
            break;
          }
          group.add(queue.remove());
        }
        List<Item> full = List.copyOf(group);
        roster.threads.execute(() -> send(full));
        group.clear();
      }
    } catch (InterruptedException | RejectedExecutionException closed) {
      isClosed = true;
      abandon(group);
      abandon(queue);
    }
  }

  private void send(List<Item> group) {
    try {
      List<Item> unanswered;
      try {
        unanswered = new Submission(group, roster, reads).run();
      } finally {
        groups.release();
      }
      // The time runs anew after each outcome, or a slow validator could use it up for the rest.
      Instant since = Instant.now();
      for (Item item : unanswered) {
        try {
          item.ending().complete(reads.resolve(item.transfer().id(), since));
        } catch (NoReceiptException.Unknown doubt) {
          item.ending().completeExceptionally(doubt);
          continue;
        } catch (NoReceiptException expired) {
          item.ending().completeExceptionally(expired);
        }
        since = Instant.now();
      }
    } catch (InterruptedException | RejectedExecutionException closed) {
      // What is still open ends below.
    } finally {
      abandon(group);
    }
  }

  private static void abandon(Iterable<Item> items) {
    for (Item item : items) {
      if (!item.ending().isDone()) {
        item.ending().completeExceptionally(new NoReceiptException.Unknown(item.transfer().id()));
      }
    }
  }
}
