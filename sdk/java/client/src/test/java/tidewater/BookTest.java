package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The copy of a book: what it reads, what it believes, and what it does after an accepted loss. */
class BookTest extends NetworkTest {
  private static final UnaryOperator<Transfer> NEVER = it -> fail("a second order is signed");
  private static final long TOO_MUCH = 1_000_000_000;

  private Order invoice(Client own, String name, long cents) {
    return own.order(alice, bob.address(), cents(cents)).withReference(Reference.of(name));
  }

  private Receipt pay(Outbox outbox, String name, long cents) throws Exception {
    return outbox.submit(invoice(client, name, cents), it -> it.signedBy(alice.signer()));
  }

  private Receipt payPlainly(String name) throws Exception {
    return client.submit(invoice(client, name, 1).signedBy(alice.signer()));
  }

  private Outbox outbox(String name) {
    return new Outbox(client, folder.resolve(name));
  }

  private void acceptLoss() throws Exception {
    network.acceptLoss();
    client = network.client();
  }

  /** The ledger cannot see a head that is newer than the search. */
  @Test
  void aSearchGivesNoHeadWithoutTheEntriesThatLeadToIt() throws Exception {
    pay(outbox("one"), "OPEN", 1);
    var keys = Stream.generate(Reference::random).limit(60).toList();
    var paying = new FutureTask<>(() -> {
      for (Reference key : keys) {
        client.submitAsync(client.order(alice, bob.address(), cents(1)).withReference(key).signedBy(alice.signer()));
        Thread.sleep(50);
      }
      return client.submit(aliceToBob(1));
    });
    new Thread(paying).start();
    BookCopy copy = outbox("two").book(alice.address()).copy;
    var catchingUp = new FutureTask<>(() -> {
      while (!paying.isDone()) {
        copy.catchUp(System.nanoTime());
      }
      return null;
    });
    new Thread(catchingUp).start();
    var countsByHead = new HashMap<Bytes, Integer>();
    while (!catchingUp.isDone()) {
      BookCopy.Search search = copy.search(keys);
      assertEquals(countsByHead.computeIfAbsent(search.head(), it -> search.used().size()), search.used().size());
    }
    catchingUp.get();
    copy.catchUp(System.nanoTime());
    assertEquals(keys.size(), copy.search(keys).used().size());
    assertTrue(countsByHead.size() > 1);
  }

  @Test
  void theNextProcessReadsOnlyWhatIsNew() throws Exception {
    useAWalletWithoutABook();
    payPlainly("EARLIER");
    pay(outbox("kept"), "A", 1);
    outbox("kept").book(alice.address()).catchUp();
    pay(outbox("other"), "B", 1);
    var paths = new CopyOnWriteArrayList<String>();
    try (var proxy = new Liar(network.genesis.endpoints().get(0), (path, answer) -> paths.add(path))) {
      var outbox = new Outbox(network.client(proxy.url()), folder.resolve("kept"));
      for (String name : List.of("EARLIER", "A", "B")) {
        assertTrue(outbox.submit(invoice(client, name, 1), NEVER).isApplied());
      }
    }
    assertTrue(paths.stream().filter(it -> it.contains("/entries")).allMatch(it -> it.contains("from=2&end=3")), paths::toString);
  }

  @Test
  void aLiarHidesNoKey() throws Exception {
    useAWalletWithoutABook();
    List<TransferId> ids = List.of(payPlainly("FIRST").id(), payPlainly("SECOND").id(), pay(outbox("one"), "A", 1).id(), pay(outbox("one"), "B", 1).id());
    List<BiConsumer<String, ObjectNode>> lies =
        List.of(
            (path, said) -> rewriteEntries(said, it -> it.replace(Reference.of("A").bytes().toString(), "00".repeat(16))),
            (path, said) -> rewriteEntries(said, it -> it.substring(0, it.length() - 2 * BookEntry.SIZE)),
            (path, said) -> rewriteEntries(said, it -> ""),
            (path, said) -> said.put("count", said.path("count").asLong() - 1),
            (path, said) -> recordsIn(said).ifPresent(it -> it.remove(0)),
            (path, said) -> recordsIn(said).filter(it -> it.size() > 1).ifPresent(it -> it.set(1, it.get(0))));
    for (var lie : lies) {
      try (var liar = new Liar(network.genesis.endpoints().get(0), lie)) {
        while (liar.lies.get() == 0) {
          var outbox = new Outbox(network.client(liar.url()), Files.createTempDirectory(folder, "new"));
          var found = new ArrayList<TransferId>();
          for (String name : List.of("FIRST", "SECOND", "A", "B")) {
            found.add(outbox.submit(invoice(client, name, 1), NEVER).id());
          }
          assertEquals(ids, found);
        }
      }
    }
  }

  /** As a validator might that lags, or has yet to index a block. */
  @Test
  void noEarlierDebitIsLeftOutUnnoticed() throws Exception {
    useAWalletWithoutABook();
    List<TransferId> ids = List.of(payPlainly("FIRST").id(), payPlainly("SECOND").id(), payPlainly("LAST").id());
    pay(outbox("one"), "OPENS", 1);
    for (int omitted = 0; omitted <= ids.size(); omitted++) {
      int place = omitted;
      BiConsumer<String, ObjectNode> lie =
          (path, said) -> recordsIn(said).filter(it -> path.contains("debits=true")).ifPresent(it -> leaveOut(it, place));
      try (var liar = new Liar(network.genesis.endpoints().get(0), lie)) {
        while (liar.lies.get() == 0) {
          Book book = new Outbox(network.client(liar.url()), folder.resolve("one")).book(alice.address());
          var read = book.earlierDebits(it -> Optional.of(it.transfer().id()));
          assertEquals(List.of(ids.get(2), ids.get(1), ids.get(0)), read);
        }
      }
    }
  }

  private static void leaveOut(ArrayNode records, int place) {
    if (records.remove(place) == null) {
      records.removeAll();
    }
  }

  /** The gateway would answer for that key, and know nothing of its twins. */
  @Test
  void earlierDebitsThatLackAKeyOfTheCopyAreNotGiven() throws Exception {
    useAWalletWithoutABook();
    payPlainly("EARLIER");
    pay(outbox("one"), "OPENS", 1);
    Path file = folder.resolve("one/books/" + network.genesis.network() + "-" + alice.address() + ".java-earlier");
    Bytes owner = BookEntry.firstHead(network.genesis.network(), alice.address());
    EarlierKeys keys = EarlierKeys.load(file, owner);
    keys.accounts().get("USD").words().put(BookEntry.keyOf(Reference.of("UNREAD")), 0L);
    keys.save(file, owner);
    assertThrows(UnavailableException.class, () -> outbox("one").book(alice.address()).earlierDebits(Optional::of));
  }

  private static void rewriteEntries(ObjectNode page, UnaryOperator<String> change) {
    if (page.has("head_before")) {
      page.put("entries", change.apply(page.get("entries").asText()));
    }
  }

  private static Optional<ArrayNode> recordsIn(ObjectNode page) {
    return Optional.ofNullable((ArrayNode) page.get("records"));
  }

  /** The proxy gives one entry at a time, so the horizon can end the reading before the oldest. */
  @Test
  void aHorizonEndsTheReadingOnlyAtAProvenAgeAndBindsNoOtherOutbox() throws Exception {
    useAWalletWithoutABook();
    payPlainly("EARLIER");
    pay(outbox("one"), "OLD", 1);
    pay(outbox("one"), "LAST OLD", 1);
    Thread.sleep(3000);
    Instant start = Instant.now();
    pay(outbox("one"), "NEW", 1);
    Endpoint real = network.genesis.endpoints().get(0);
    BiConsumer<String, ObjectNode> lastOnly =
        (path, said) -> {
          if (said.has("head_before")) {
            List<BookEntry> entries = BookEntry.allIn(Json.bytes(said.get("entries")));
            said.put("head_before", BookEntry.headAfter(Json.bytes(said.get("head_before")), entries.subList(0, entries.size() - 1)).toString());
            said.put("entries", entries.get(entries.size() - 1).bytes().toString());
          }
        };
    var others = network.genesis.endpoints().subList(1, 4);
    try (var one = new Liar(real, lastOnly); var two = new Liar(others.get(0), lastOnly)) {
      var proxies = List.of(new Endpoint(real.member(), one.url()), new Endpoint(others.get(0).member(), two.url()));
      try (var own = new Client(new Epochs(network.genesis), new Options(proxies, true, List.of(), null, Duration.ofSeconds(30)))) {
        own.now();
        Book book = new Outbox(own, folder.resolve("short"), Duration.between(start, Instant.now()).plusSeconds(2)).book(alice.address());
        assertTrue(book.search(Reference.of("NEW")).isPresent());
        assertFalse(book.search(Reference.of("EARLIER")).isPresent());
      }
    }
    assertTrue(outbox("short").submit(invoice(client, "EARLIER", 1), NEVER).isApplied());
    assertTrue(outbox("short").submit(invoice(client, "OLD", 1), NEVER).isApplied());
  }

  /** The opening entry's cursor names the last debit of the one, and a credit after it of the other. */
  @Test
  void aHorizonAfterTheLastEarlierDebitStopsNoPayment() throws Exception {
    useAWalletWithoutABook();
    payPlainly("EARLIEST");
    payPlainly("EARLIER");
    Wallet provider = network.wallet("provider");
    assertTrue(client.submit(client.order(bob, provider.address(), cents(1)).signedBy(bob.signer())).isApplied());
    var credits = new ArrayList<CompletableFuture<Receipt>>();
    for (int count = 0; count < 300; count++) {
      credits.add(client.submitAsync(client.order(provider, bob.address(), cents(1)).signedBy(provider.signer())));
    }
    credits.forEach(it -> assertTrue(it.join().isApplied()));
    Thread.sleep(7000);
    for (Wallet payer : List.of(alice, bob)) {
      for (String name : List.of("opens", "new")) {
        Order order = client.order(payer, provider.address(), cents(1));
        var outbox = new Outbox(client, folder.resolve(name), Duration.ofSeconds(5));
        assertTrue(outbox.submit(order, it -> it.signedBy(payer.signer())).isApplied());
      }
    }
  }

  @Test
  void aRejectionThatALossHasUndoneIsNotedAgainBeforeTheNextPayment() throws Exception {
    Order doomed = invoice(client, "REJECTED", TOO_MUCH).withDeadline(client.deadlineIn(Duration.ofSeconds(8)));
    TransferId rejected = outbox("kept").submit(doomed, it -> it.signedBy(alice.signer())).id();
    assertTrue(pay(outbox("kept"), "PAID", 1).isApplied());
    acceptLoss();
    long before = balance(bob, "USD");
    assertTrue(pay(outbox("kept"), "PAID", 1).isApplied());
    assertEquals(before + 1, balance(bob, "USD"));
    for (String name : List.of("kept", "new")) {
      var error = assertThrows(NoReceiptException.ReferenceInUse.class, () -> outbox(name).submit(invoice(client, "REJECTED", 1), NEVER));
      assertEquals(rejected, error.id());
    }
  }

  /** Its own copy never had the lost entry, so that still fits. */
  @Test
  void anUndoneRejectionThatAnotherProcessToldThroughTheSameFolderIsNotedAgain() throws Exception {
    Client own = client;
    Outbox running = outbox("shared");
    assertTrue(running.book(alice.address()).search(Reference.of("REJECTED")).isEmpty());
    Order doomed = invoice(client, "REJECTED", TOO_MUCH).withDeadline(client.deadlineIn(Duration.ofSeconds(8)));
    TransferId rejected = outbox("shared").submit(doomed, it -> it.signedBy(alice.signer())).id();
    acceptLoss();
    var error = assertThrows(NoReceiptException.ReferenceInUse.class, () -> running.submit(invoice(own, "REJECTED", 1), NEVER));
    assertEquals(rejected, error.id());
  }

  private void fillTheLogUpTo(long position) throws Exception {
    while (client.submit(client.order(bob, bob.address(), cents(1)).signedBy(bob.signer())).position() < position) {
      continue;
    }
  }

  /** A quiet network uses the same positions again, so the book would open with the same entries. */
  @Test
  void earlierDebitsThatALossHasReplacedAreReadAgain() throws Exception {
    useAWalletWithoutABook();
    fillTheLogUpTo(20);
    long position = payPlainly("LOST").position();
    assertTrue(outbox("kept").find(alice.address(), Reference.of("LOST")).isPresent());
    acceptLoss();
    fillTheLogUpTo(20);
    Receipt other = payPlainly("OTHER");
    assertEquals(position, other.position());
    assertEquals(other.id(), outbox("kept").submit(invoice(client, "OTHER", 1), NEVER).id());
    assertEquals(Optional.empty(), outbox("kept").find(alice.address(), Reference.of("LOST")));
  }

  @Test
  void theCopyOfAnotherWalletIsNotBelieved() throws Exception {
    TransferId paid = pay(outbox("one"), "A", 1).id();
    Wallet carol = network.wallet("carol");
    client.submit(client.order(carol, bob.address(), cents(1)).signedBy(carol.signer()));
    outbox("mixed").cancel(carol, Reference.of("B"));
    try (var files = Files.list(folder.resolve("mixed/books"))) {
      for (Path file : files.filter(it -> it.toString().contains(".java-")).toList()) {
        Files.move(file, Path.of(file.toString().replace(carol.address().toString(), alice.address().toString())));
      }
    }
    assertEquals(paid, outbox("mixed").submit(invoice(client, "A", 1), NEVER).id());
    assertTrue(pay(outbox("mixed"), "B", 1).isApplied());
  }

  @Test
  void aNoteCannotMakeAKeyLookPaidByAnotherPayment() throws Exception {
    Bytes memo = Bytes.fromText(Sighting.CARRIED + pay(outbox("one"), "PAID", 1).id());
    Order note = client.note(alice, Reference.of("UNPAID")).withMemo(memo);
    assertThrows(NoReceiptException.ReferenceInUse.class, () -> outbox("one").submit(note, it -> it.signedBy(alice.signer())));
    assertThrows(NoReceiptException.ReferenceInUse.class, () -> outbox("two").submit(invoice(client, "UNPAID", 1), NEVER));
    assertThrows(NoReceiptException.ReferenceInUse.class, () -> outbox("two").cancel(alice, Reference.of("UNPAID")));
  }

  @Test
  void aKeyBesideTheReferenceIsUsedUpWithItAndStopsTheNextOrder() throws Exception {
    var outbox = outbox("one");
    Wallet carol = network.wallet("carol");
    var others = List.of(new Outbox.Key(alice.address(), Reference.of("ALIAS")), new Outbox.Key(carol.address(), Reference.of("HERS")));
    var started = new ArrayList<Outbox.Started>();
    for (String name : List.of("A", "B")) {
      Outbox.Group group = outbox.group();
      Order order = invoice(client, name, 1).withKeys(carol.address(), carol.address()).withKeys(alice.address(), alice.address());
      started.add(group.add(order, others, it -> it.signedBy(alice.signer()).signedBy(carol.signer())));
    }
    TransferId first = started.get(0).await().id();
    assertEquals(first, assertThrows(NoReceiptException.ReferenceInUse.class, started.get(1)::await).id());
    assertEquals(first, assertThrows(NoReceiptException.ReferenceInUse.class, () -> outbox.cancel(carol, Reference.of("HERS"))).id());
    assertEquals(Optional.empty(), outbox.find(alice.address(), Reference.of("B")));
  }
}
