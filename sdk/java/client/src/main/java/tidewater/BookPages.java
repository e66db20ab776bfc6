package tidewater;

import static tidewater.InvalidProofException.unless;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The newest entries of a book, read back page by page from a confirmed head. Each page is proven when
 * it comes, so any validator can give the next.
 */
final class BookPages {
  /**
   * A validator that gives only a part of what was asked, and fewer entries than this in a second, goes
   * to the back. Or a liar could give short pages just in time, and set the pace of the whole reading.
   */
  private static final int LEAST_ENTRIES = 16_384;

  private final Roster roster;
  private final BookStatus status;
  private final ArrayDeque<Bytes> oldestFirst = new ArrayDeque<>();
  private long first;
  private Bytes headBefore;

  private record Page(Bytes headBefore, Bytes entries) {}

  BookPages(Roster roster, BookStatus status) {
    this.roster = roster;
    this.status = status;
    this.first = status.count();
    this.headBefore = status.head();
  }

  /** The number of the oldest entry that has been read. */
  long first() {
    return first;
  }

  Bytes headBefore() {
    return headBefore;
  }

  List<Bytes> packed() {
    return List.copyOf(oldestFirst);
  }

  /** Gives the page that was read last, and keeps no other. */
  List<BookEntry> takeOldest() {
    Bytes page = oldestFirst.getFirst();
    oldestFirst.retainAll(List.of(page));
    return BookEntry.allIn(page);
  }

  BookEntry oldest() {
    return BookEntry.allIn(oldestFirst.getFirst()).get(0);
  }

  /** Reads one more page, which has no entry with a number below {@code from}. */
  void readBack(long from) throws InterruptedException {
    String origin = oldestFirst.isEmpty() ? "&height=" + status.height() : "&position=" + oldest().position();
    String path = "wallets/" + status.wallet() + "/book/entries?from=" + from + "&end=" + first + origin;
    long wanted = first - from;
    Bytes headAfter = headBefore;
    Page page = Race.run(roster, (connection, race) -> ask(connection, path, wanted, headAfter));
    oldestFirst.addFirst(page.entries);
    first -= page.entries.size() / BookEntry.SIZE;
    headBefore = page.headBefore;
  }

  private Page ask(Connection connection, String path, long wanted, Bytes headAfter) throws InterruptedException {
    long beganNanos = System.nanoTime();
    JsonNode answer = connection.getPatiently(path);
    var page = new Page(Json.bytes(answer.path("head_before"), Claim.HEAD_SIZE), Json.bytes(answer.path("entries")));
    List<BookEntry> entries = BookEntry.allIn(page.entries);
    unless(
        page.entries.size() % BookEntry.SIZE == 0 && !entries.isEmpty() && entries.size() <= wanted,
        "a page of the book has a wrong size");
    unless(entries.size() == wanted || !entries.get(0).isOpening(), "a page ends among the opening entries");
    unless(BookEntry.headAfter(page.headBefore, entries).equals(headAfter), "a page is not of this book");
    if (entries.size() < Math.min(wanted, (System.nanoTime() - beganNanos) / 1e9 * LEAST_ENTRIES)) {
      roster.demote(connection);
    }
    return page;
  }
}
