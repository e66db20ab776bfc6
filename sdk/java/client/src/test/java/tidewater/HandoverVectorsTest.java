package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The chain of handovers that the Rust and the Python code are pinned by. */
class HandoverVectorsTest {
  private Instant now = Instant.now();
  private final JsonNode all =
      Json.MAPPER.readTree(Localnet.ROOT.resolve("docs/vectors.json").toFile());
  private final JsonNode vectors = all.get("epochs");
  private final Genesis genesis = new Genesis(all.get("genesis"));
  private final TransferId id = new TransferId(Json.bytes(vectors.get("id")));
  private final ArrayNode handovers =
      Json.MAPPER.createArrayNode().addAll(vectors.get("handovers").findValues("handover"));

  HandoverVectorsTest() throws IOException {}

  private String withChain(JsonNode receipt) {
    return receipt.<ObjectNode>deepCopy().set("handovers", handovers).toString();
  }

  @Test
  void eachHandoverHasItsBytesAndItsHash() {
    Chain chain = new Chain(genesis.committee()).extended(handovers);
    for (int epoch = 0; epoch < 2; epoch++) {
      JsonNode vector = vectors.get("handovers").get(epoch);
      Bytes statement = Chain.statement(Chain.encode(vector.at("/handover/statement")));
      Committee ending = chain.committees().get(epoch);
      assertEquals(Json.bytes(vector.get("message")), ending.message(statement));
      assertEquals(Json.bytes(vector.get("hash")), chain.hashes().get(epoch));
    }
    assertEquals(4, chain.newest().quorum());
  }

  @Test
  void aTrustedHandoverRulesOutAForgedPast() throws IOException {
    JsonNode past = vectors.get("forged_past");
    ObjectNode receipt = past.get("receipt").deepCopy();
    String saved = receipt.set("handovers", past.get("handovers")).toString();
    var late = new TransferId(Json.bytes(past.get("id")));
    assertEquals(0, Receipt.verify(saved, late, genesis).epoch(), "genesis alone cannot tell");
    Chain truth = new Chain(genesis.committee()).extended(handovers);
    Epochs sure = Epochs.open(genesis, null, truth.hashes().get(1));
    assertThrows(InvalidProofException.class, () -> Receipt.verify(saved, late, sure));
  }

  @Test
  void aTrueReceiptIsNotCalledInvalidByAHolderOfALostHandover() throws IOException {
    Chain lost = new Chain(genesis.committee()).extended(vectors.get("rival_handovers"));
    Epochs misled = Epochs.open(genesis, null, null);
    Epochs sure = Epochs.open(genesis, null, lost.hashes().get(0));
    misled.adopt(lost);
    sure.adopt(lost);
    for (JsonNode receipt : vectors.get("saved_receipts")) {
      String saved = withChain(receipt);
      assertThrows(ForgeryException.class, () -> Receipt.verify(saved, id, misled));
      assertThrows(InvalidProofException.class, () -> Receipt.verify(saved, id, sure));
    }
    misled.checkNoForgery();
  }

  /** A hash table of them takes half a minute of CPU, and an answer holds four times more. */
  @Test
  void signersWhoseHashesCollideCostNoTime() {
    ArrayNode signers = ((ObjectNode) handovers.get(0)).putArray("signers");
    LongStream.range(1, 60_000).forEach(number -> signers.add(number << 32 | number));
    var chain = new Chain(genesis.committee());
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    assertThrows(InvalidProofException.class, () -> chain.extended(handovers));
    long spent = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
    assertEquals(0, Duration.ofNanos(spent).dividedBy(Duration.ofSeconds(5)));
  }

  @Test
  void noForgedHandoverFollowsTheFirst() {
    ObjectNode padded = handovers.get(1).deepCopy();
    padded.withObject("/statement/last").put("padding", 0);
    var forgeries = vectors.get("forged_second_handovers").findValues("handover");
    forgeries.add(padded);
    for (JsonNode forged : forgeries) {
      handovers.set(1, forged);
      var chain = new Chain(genesis.committee());
      assertThrows(InvalidProofException.class, () -> chain.extended(handovers));
    }
  }

  @Test
  void aSavedReceiptNeedsItsHandoversAndAForgedOneFailsWithThem() throws IOException {
    Epochs trusting = Epochs.open(genesis, null, Json.bytes(vectors.at("/handovers/1/hash")));
    Epochs misled = Epochs.open(genesis, null, genesis.hash());
    for (JsonNode receipt : vectors.get("saved_receipts")) {
      String saved = withChain(receipt);
      assertEquals(Receipt.epochOf(receipt), Receipt.verify(saved, id, trusting).epoch());
      assertThrows(InvalidProofException.class, () -> Receipt.verify(saved, id, misled));
      assertThrows(InvalidProofException.class, () -> Receipt.verify("" + receipt, id, genesis));
    }
    for (JsonNode vector : vectors.get("forged_receipts")) {
      String forged = withChain(vector.get("receipt"));
      var named = new TransferId(Json.bytes(vector.get("id")));
      assertThrows(InvalidProofException.class, () -> Receipt.verify(forged, named, genesis));
    }
  }

  @Test
  void onlyTheNewestCommitteeIsBelieved() {
    var epochs = new Epochs(genesis);
    epochs.adopt(epochs.chain().extended(handovers));
    assertEquals(2, Receipt.answered(vectors.at("/saved_receipts/1"), id, epochs).epoch());
    JsonNode older = vectors.at("/saved_receipts/0");
    assertThrows(InvalidProofException.class, () -> Receipt.answered(older, id, epochs));
  }

  /** Saving begins by reading the file. A named pipe in its place holds the saver there. */
  @Test
  void aHandoverIsSavedBeforeOtherThreadsSeeIt(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("handovers.json");
    Epochs epochs = Epochs.open(genesis, file, null);
    Chain longer = epochs.chain().extended(handovers);
    assertEquals(0, new ProcessBuilder("mkfifo", file.toString()).start().waitFor());
    var adopting = CompletableFuture.runAsync(() -> epochs.adopt(longer));
    try (var pipe = Files.newBufferedWriter(file)) {
      pipe.write("{\"handovers\": []}");
      assertEquals(0, epochs.newestEpoch());
    }
    adopting.get();
    assertEquals(2, epochs.newestEpoch());
    assertEquals(2, Epochs.open(genesis, file, null).newestEpoch());
  }

  /** The file is made after the client has started, as by a command with a mistyped name. */
  @Test
  void theHandoversNeverReplaceAKey(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("alice.key");
    Epochs epochs = Epochs.open(genesis, file, null);
    Files.writeString(file, "{\"seed\": \"secret\"}");
    epochs.adopt(epochs.chain().extended(handovers));
    assertEquals("{\"seed\": \"secret\"}", Files.readString(file));
  }

  @Test
  void twoValidHandoversForOneEpochStopTheClientAndAreKept(@TempDir Path folder) throws Exception {
    Chain truth = new Chain(genesis.committee()).extended(handovers);
    Chain fork = new Chain(genesis.committee()).extended(vectors.get("rival_handovers"));
    Epochs sure = Epochs.open(genesis, null, truth.hashes().get(1));
    sure.adopt(truth);
    sure.adopt(fork);
    assertEquals(2, sure.judgeOf(2).epoch());
    for (boolean isOneProcess : new boolean[] {true, false}) {
      Path file = folder.resolve("handovers-" + isOneProcess);
      Epochs first = Epochs.open(genesis, file, null);
      Epochs second = isOneProcess ? first : Epochs.open(genesis, file, null);
      first.adopt(truth);
      assertThrows(ForgeryException.class, () -> second.adopt(fork));
      assertThrows(ForgeryException.class, () -> second.judgeOf(second.newestEpoch()));
      String saved = vectors.at("/saved_receipts/0").toString();
      assertThrows(ForgeryException.class, () -> Receipt.verify(saved, id, second));
      var kept = assertThrows(ForgeryException.class, () -> Epochs.open(genesis, file, null));
      JsonNode chains = Json.MAPPER.readTree(kept.evidence()).get("chains");
      assertEquals(handovers, chains.at("/0/handovers"));
      assertEquals(vectors.get("rival_handovers"), chains.at("/1/handovers"));
    }
  }

  @Test
  void aNewClientComparesTheChainsThatValidatorsShow() throws Exception {
    assertAreCompared(1, vectors.get("rival_handovers"), Duration.ZERO);
  }

  @Test
  void chainsThatEndWithTheSameHandoverAreComparedToo() throws Exception {
    assertAreCompared(2, vectors.at("/forged_past/handovers"), Duration.ZERO);
  }

  /** The liar is first, and the true second handover does not follow the one that it gives. */
  @Test
  void aForgedChainThatIsShorterThanTheTrueOneIsComparedToo() throws Exception {
    assertAreCompared(2, vectors.get("rival_handovers"), Duration.ofMillis(500));
  }

  @Test
  void aHandoverThatIsLearnedBetweenRefreshesIsComparedToo() throws Exception {
    assertARivalIsCompared(false);
  }

  @Test
  void aHandoverThatAnEarlierRunHasTakenIsComparedToo() throws Exception {
    assertARivalIsCompared(true);
  }

  private void assertARivalIsCompared(boolean isKnownAtStart) throws Exception {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    var epochs = new Epochs(genesis);
    server.createContext(
        "/",
        exchange -> {
          ObjectNode said = Json.MAPPER.createObjectNode().put("epoch", epochs.newestEpoch());
          said.putArray("handovers").add(handovers.get(0));
          exchange.sendResponseHeaders(200, 0);
          Json.MAPPER.writeValue(exchange.getResponseBody(), said);
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    var honest = List.of(new Endpoint(genesis.endpoints().get(1).member(), url));
    var options = new Options(honest, true, List.of(), null, Duration.ZERO);
    Chain rival = epochs.chain().extended(vectors.get("rival_handovers"));
    if (isKnownAtStart) {
      epochs.adopt(rival);
    }
    try (var client = new Client(epochs, options)) {
      if (!isKnownAtStart) {
        client.currency("USD");
        // As when a liar's receipt is the first news of the epoch.
        epochs.adopt(rival);
      }
      assertStops(client);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void itTakesMoreThanFMembersToDisputeTheHandoverThatNamesThem() throws Exception {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          ObjectNode said = Json.MAPPER.createObjectNode().put("epoch", 1);
          said.set("handovers", vectors.get("rival_handovers"));
          exchange.sendResponseHeaders(200, 0);
          Json.MAPPER.writeValue(exchange.getResponseBody(), said);
        });
    server.start();
    try {
      var epochs = new Epochs(genesis);
      epochs.adopt(epochs.chain().extended(handovers));
      Roster roster = seated(epochs, new ArrayList<>());
      Dissent dissent = roster.seating().dissent();
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var liars = epochs.newest().members().stream().map(it -> new Connection(new Endpoint(it, url))).toList();
      roster.compare(liars.get(0), dissent);
      roster.compare(liars.get(0), dissent);
      epochs.checkNoForgery();
      assertThrows(ForgeryException.class, () -> roster.compare(liars.get(1), dissent));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void theComparisonDoesNotWaitForTheClientsNextCall() throws Exception {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          ObjectNode said = Json.MAPPER.createObjectNode();
          said.set("handovers", vectors.get("rival_handovers"));
          exchange.sendResponseHeaders(200, 0);
          Json.MAPPER.writeValue(exchange.getResponseBody(), said);
        });
    server.start();
    var calls = new ArrayList<Runnable>();
    try {
      URI thief = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      // As for a receipt of the forged epoch, with which a submission ends.
      seated(new Epochs(genesis), calls).reach(new Connection(new Endpoint(null, thief)), 1);
    } finally {
      server.stop(0);
    }
    assertEquals(genesis.endpoints().size(), calls.size(), "each outgoing member is asked");
  }

  @Test
  void anIdleClientDoesNotAskACommitteeThatAnotherHasReplaced() {
    assertAnIdleClientAsksNobodyAfter(61);
  }

  @Test
  void anIdleClientAsksNoReplacedCommitteeIfTheClockHasBeenSetBack() {
    assertAnIdleClientAsksNobodyAfter(-3600);
  }

  private void assertAnIdleClientAsksNobodyAfter(int seconds) {
    var epochs = new Epochs(genesis);
    var calls = new ArrayList<Runnable>();
    Roster idle = seated(epochs, calls);
    Roster busy = seated(epochs, new ArrayList<>());
    epochs.adopt(epochs.chain().extended(handovers));
    busy.line();
    now = now.plusSeconds(seconds);
    idle.line();
    assertEquals(List.of(), calls);
  }

  /** The first may reach no honest member, or be closed before one answers. */
  @Test
  void aClientComparesAlthoughAnotherHasJustReplacedItsCommittee() {
    var epochs = new Epochs(genesis);
    var calls = new ArrayList<Runnable>();
    Roster first = seated(epochs, new ArrayList<>());
    Roster second = seated(epochs, calls);
    epochs.adopt(epochs.chain().extended(vectors.get("rival_handovers")));
    first.line();
    second.line();
    assertEquals(genesis.endpoints().size(), calls.size(), "each outgoing member is asked");
  }

  /** The calls that it would make in the background are only kept. */
  private Roster seated(Epochs epochs, List<Runnable> calls) {
    var clock = new LedgerClock(() -> now, System::nanoTime);
    var roster = new Roster(epochs, Options.DEFAULT, calls::add, clock);
    roster.line();
    return roster;
  }

  /** One validator shows the true chain up to {@code last} after a pause, and another the rival. */
  private void assertAreCompared(int last, JsonNode rival, Duration pause) throws Exception {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    var threads = Executors.newCachedThreadPool();
    server.setExecutor(threads);
    var endpoints = new ArrayList<Endpoint>();
    for (JsonNode shown : List.of(handovers, rival)) {
      Chain chain = new Chain(genesis.committee()).extended(shown);
      int index = endpoints.size() + 1;
      int epoch = Math.min(last, shown.size());
      server.createContext(
          "/" + index,
          exchange -> {
            if (shown == handovers && exchange.getRequestURI().getPath().endsWith("status")) {
              LockSupport.parkNanos(pause.toNanos());
            }
            ObjectNode said = Json.MAPPER.createObjectNode().put("epoch", epoch);
            said.put("handover", chain.hashes().get(epoch - 1).toString());
            int after = "after=1".equals(exchange.getRequestURI().getQuery()) ? 1 : 0;
            said.putArray("handovers").addAll(chain.handovers().subList(after, epoch));
            exchange.sendResponseHeaders(200, 0);
            Json.MAPPER.writeValue(exchange.getResponseBody(), said);
          });
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/" + index);
      endpoints.add(new Endpoint(genesis.endpoints().get(index).member(), url));
    }
    server.start();
    var options = new Options(endpoints, true, List.of(), null, Duration.ZERO);
    try (var client = new Client(new Epochs(genesis), options)) {
      assertStops(client);
    } finally {
      server.stop(0);
      threads.shutdown();
    }
  }

  /** On a busy machine the second chain may come after the first call has failed. */
  private void assertStops(Client client) throws InterruptedException {
    for (int calls = 0; calls < 100; calls++) {
      if (assertThrows(Exception.class, () -> client.lookup(id)) instanceof ForgeryException) {
        return;
      }
      Thread.sleep(100);
    }
    fail("it has not compared the chains");
  }
}
