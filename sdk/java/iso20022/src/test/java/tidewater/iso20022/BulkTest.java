package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewater.Endpoint;
import tidewater.Liar;
import tidewater.Outbox;

class BulkTest extends GatewayFixture {
  /** The orders that a kill leaves behind may have expired, or are alive when the copies meet them. */
  @ParameterizedTest
  @ValueSource(strings = {"", "\nprovider.quote_seconds = 55"})
  @ResourceLock(CORES)
  void eachOfThousandsIsPaidOnceAcrossKillsALostOutboxAndSeveralCopies(String quotes) throws Exception {
    var uetrs = Stream.generate(() -> UUID.randomUUID().toString()).limit(3000).toList();
    var transactions = new ArrayList<String>();
    for (String uetr : uetrs) {
      transactions.add(transaction(uetr).replace("25.00", "2.00"));
    }
    long before = balance(alice, "USD");
    for (String settings : List.of("17.10\noutbox = lost", "17.05")) {
      Process gateway = start(settings + quotes, transactions);
      var signed = gateway.errorReader().lines().filter(it -> it.endsWith("by the provider"));
      assertEquals(1100, signed.limit(1100).count(), "it ended too soon");
      assertEquals(KILLED, gateway.destroyForcibly().waitFor());
    }
    var copies = new ArrayList<Callable<List<String>>>();
    for (String settings : List.of("17.05", "17.05", "17.20\noutbox = rival")) {
      String output = "out-" + copies.size();
      copies.add(() -> run(settings + quotes, output, "in.xml"));
    }
    for (List<String> statuses : together(copies)) {
      assertTrue(statuses.stream().noneMatch(it -> it.startsWith("RJCT")));
    }
    assertEquals(Collections.nCopies(uetrs.size(), "ACSC NARR"), run("17.05" + quotes, transactions));

    var paid = pesos().lines().stream().map(it -> it.record().transfer().order().reference());
    assertEquals(uetrs.stream().sorted().toList(), paid.map(Object::toString).sorted().toList());
    assertEquals(before - 2_00L * uetrs.size(), balance(alice, "USD"));
  }

  @Test
  void invalidTransactionsShareTheirReadingOfTheBook() throws Exception {
    var reads = new AtomicInteger();
    Endpoint own = network.genesis.endpoints().get(0);
    int count = 200;
    var invalid = new ArrayList<String>();
    while (invalid.size() < count) {
      invalid.add(another().replace("SLEV", ""));
    }
    try (var proxy = new Liar(own, (path, answer) -> reads.incrementAndGet())) {
      String settings = "17.05\nvalidator.token = t\nvalidator.url = %s\nvalidator.member = %s";
      var statuses = run(settings.formatted(proxy.url(), own.member()), invalid);
      assertEquals(Collections.nCopies(count, "RJCT NARR"), statuses);
    }
    assertTrue(0 < reads.get() && reads.get() < count, reads + " reads");
  }

  @Test
  void aPayrollWhoseAliasesAreAllTakenSharesItsReadingOfTheBook() throws Exception {
    var reads = new AtomicInteger();
    Endpoint own = network.genesis.endpoints().get(0);
    int count = 256;
    try (var proxy = new Liar(own, (path, answer) -> reads.addAndGet(path.contains("/records") ? 1 : 0))) {
      String settings = "17.05\nvalidator.token = t\nvalidator.url = %s\nvalidator.member = %s";
      for (int month = 0; month < 2; month++) {
        var wages = new ArrayList<String>();
        while (wages.size() < count) {
          wages.add(inDollars().replace("INV-42", "WAGES-" + wages.size()));
        }
        assertEquals(Collections.nCopies(count, "ACSC NARR"), run(settings.formatted(proxy.url(), own.member()), wages));
      }
    }
    assertTrue(reads.get() < count / 8, reads + " reads");
  }

  @Test
  void aSignerThatHasDiedIsNotAskedForEveryTransaction() throws Exception {
    var calls = new AtomicInteger();
    Batch.Starter<Integer> failing =
        (item, group) -> {
          calls.incrementAndGet();
          throw new UncheckedIOException(new IOException("the signer failed"));
        };
    List<Integer> items = IntStream.range(0, 10_000).boxed().toList();
    var statuses = new Batch(128).settle(new Outbox(client, folder), items, it -> it, it -> List.of(), failing);
    assertEquals(items.size(), statuses.stream().filter(Status::isPending).count());
    assertTrue(calls.get() <= 256, calls + " calls");
  }
}
