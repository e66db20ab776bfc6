package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A liar gives true pages of a book, which are short and just in time. */
class ShortPagesTest extends NetworkTest {
  private static final int PAGE = 1024;

  private static void shorten(String path, ObjectNode page) {
    if (path.contains("/book/entries")) {
      List<BookEntry> all = BookEntry.allIn(Json.bytes(page.path("entries")));
      int leftOut = Math.max(all.size() - PAGE, 0);
      page.put("head_before", BookEntry.headAfter(Json.bytes(page.path("head_before")), all.subList(0, leftOut)).toString());
      page.put("entries", page.path("entries").asText().substring(2 * BookEntry.SIZE * leftOut));
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
  }

  @Test
  void itDoesNotGetToGiveTheWholeBook() throws Exception {
    var receipts = new ArrayList<CompletableFuture<Receipt>>();
    for (int count = 0; count < 3 * PAGE + 10; count++) {
      receipts.add(client.submitAsync(aliceToBob(1)));
    }
    Reference last = aliceToBob(1).order().reference();
    receipts.forEach(CompletableFuture::join);
    client.submit(client.order(alice, bob.address(), cents(1)).withReference(last).signedBy(alice.signer()));
    try (var liar = new Liar(network.genesis.endpoints().get(0), ShortPagesTest::shorten)) {
      Book book = new Outbox(network.client(liar.url()), folder.resolve("outbox")).book(alice.address());
      assertEquals(true, book.hasEntry(last));
      assertTrue(liar.lies.get() < 3, "it has given every page");
    }
  }
}
