package tidewater;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** A reference is paid once, whatever becomes of the folder that remembers it. */
class OutboxTest extends NetworkTest {
  private static final UnaryOperator<Transfer> NEVER = it -> fail("a second order is signed");

  /** Each order gets an earlier deadline than the last, so that no two are one transfer. */
  private int seconds = 60;

  private Receipt pay(String outbox, String name, Amount amount, UnaryOperator<Transfer> sign)
      throws Exception {
    seconds -= 8;
    Order order = client.order(alice, bob.address(), amount).withReference(Reference.of(name));
    order = order.withDeadline(client.now().plusSeconds(seconds));
    return new Outbox(client, folder.resolve(outbox)).submit(order, sign);
  }

  private UnaryOperator<Transfer> signingAfter(Executable meanwhile) {
    return it -> {
      assertDoesNotThrow(meanwhile);
      return it.signedBy(alice.signer());
    };
  }

  @Test
  void aReferenceIsPaidOnceAfterItsOutboxIsRestoredOrLost() throws Exception {
    String send = "send --from localnet/wallets/alice.key --to " + bob.address() + " --amount 0.07";
    network.run((send + " --reference INV-41 --outbox backup").split(" "));
    TransferId paid = pay("lost", "INV-42", cents(7), signingAfter(() -> {})).id();
    network.run((send + " --reference INV-42 --outbox read").split(" "));
    for (String outbox : new String[] {"backup", "new"}) {
      Executable pesos = () -> pay(outbox, "INV-42", new Amount("MXN", 7), NEVER);
      assertThrows(NoReceiptException.ReferenceInUse.class, pesos);
      assertEquals(paid, pay(outbox, "INV-42", cents(7), NEVER).id());
    }
    assertEquals(paid, new Outbox(client, folder.resolve("read")).find(alice.address(), Reference.of("INV-42")).orElseThrow().id());
  }

  @Test
  void aReferenceIsItsCustomersOwnInAnExchange() throws Exception {
    Wallet provider = network.wallet("provider");
    assertTrue(exchange(alice, provider).isApplied());
    assertTrue(exchange(bob, provider).isApplied());
    Wallet another = network.wallet("carol");
    assertThrows(NoReceiptException.ReferenceInUse.class, () -> exchange(alice, another));
  }

  @Test
  void aProvidersPassDoesNotMakeTheReferenceTheProviders() throws Exception {
    assertTrue(exchangeWithPass(alice, "provider", false).isApplied());
    assertThrows(NoReceiptException.ReferenceInUse.class, () -> exchangeWithPass(alice, "carol", false));
    assertTrue(exchangeWithPass(bob, "provider", true).isApplied());
  }

  private Receipt exchangeWithPass(Wallet customer, String provider, boolean namesPayer) throws Exception {
    Client own = network.client();
    own.showPass(network.run("pass", "--wallet", "localnet/wallets/" + provider + ".key"));
    if (namesPayer) {
      own.payAs(customer.address());
    }
    return exchange(own, customer, network.wallet(provider));
  }

  private Receipt exchange(Wallet customer, Wallet provider) throws Exception {
    Client own = network.client();
    own.readAs(customer);
    return exchange(own, customer, provider);
  }

  /** It lists the credit first, and uses a new folder. */
  private Receipt exchange(Client own, Wallet customer, Wallet provider) throws Exception {
    var credit = new Leg(provider.address(), customer.address(), cents(2));
    var debit = new Leg(customer.address(), network.wallet("maria").address(), cents(300));
    Order order = own.draft(List.of(credit, debit)).withReference(Reference.of("R"));
    var outbox = new Outbox(own, folder.resolve(customer.address() + "-" + provider.address()));
    return outbox.submit(order, it -> it.signedBy(customer.signer()).signedBy(provider.signer()));
  }

  @Test
  void anOrderOfOneSecondKeepsMostOfItsLife() throws Exception {
    for (int count = 0; count < 3; count++, Thread.sleep(300)) {
      Order order = client.order(alice, bob.address(), cents(1)).withDeadline(client.deadlineIn(Duration.ofSeconds(1)));
      UnaryOperator<Transfer> stop =
          it -> {
            assertTrue(it.order().deadline().isAfter(order.deadline().minusMillis(251)));
            throw new CancellationException();
          };
      assertThrows(CancellationException.class, () -> new Outbox(client, folder).submit(order, stop));
    }
  }

  @Test
  void aCutOffIsNotRoundedUp() {
    Instant cutOff = Instant.ofEpochSecond(client.now().getEpochSecond()).plusMillis(1900);
    UnaryOperator<Transfer> stop =
        it -> {
          assertTrue(it.order().deadline().isBefore(cutOff));
          throw new CancellationException();
        };
    Order order = aliceToBob(1).order().withDeadline(cutOff);
    assertThrows(CancellationException.class, () -> new Outbox(client, folder).submit(order, stop));
  }

  /** Otherwise each run of a large batch would only leave another expired order behind. */
  @Test
  void aSlowReadingTakesNothingOffTheOrdersLife() throws Exception {
    Instant deadline = client.deadlineIn(Duration.ofSeconds(50));
    assertTrue(deadlineAfterASlowReading(deadline).isAfter(deadline.plusSeconds(1)));
  }

  @Test
  void aSlowReadingDoesNotMoveACutOff() throws Exception {
    Instant cutOff = client.now().plusSeconds(50);
    assertTrue(deadlineAfterASlowReading(cutOff).compareTo(cutOff) <= 0);
  }

  private Instant deadlineAfterASlowReading(Instant given) throws Exception {
    var outbox = new Outbox(client, folder.resolve("outbox"));
    UnaryOperator<Transfer> sign = it -> it.signedBy(alice.signer());
    Order late = aliceToBob(1).order().withDeadline(client.now().minusSeconds(5));
    assertThrows(NoReceiptException.Expired.class, () -> outbox.submit(late, sign));

    var restarted = new Outbox(client, folder.resolve("outbox"));
    var payment = new FutureTask<>(() -> restarted.submit(late.withDeadline(given), sign));
    var thread = new Thread(payment);
    synchronized (restarted.book(alice.address()).copy) {
      thread.start();
      while (thread.getState() != Thread.State.BLOCKED && !payment.isDone()) {
        Thread.sleep(10);
      }
      Thread.sleep(2000);
    }
    Instant deadline = payment.get().id().deadline();
    assertEquals(BOBS_BALANCE + 1, balance(bob, "USD"));
    return deadline;
  }

  @Test
  void withoutAnOutboxABareIdThatWasSentFromHereIsCalledExpired() throws Exception {
    Order order = client.order(alice, bob.address(), cents(1));
    Transfer late = order.withDeadline(client.now().minusSeconds(5)).signedBy(alice.signer());
    var bare = new TransferId(late.id().bytes());
    assertThrows(NoReceiptException.Unknown.class, () -> client.resolve(bare));
    assertThrows(NoReceiptException.Expired.class, () -> client.submit(late));
    assertThrows(NoReceiptException.Expired.class, () -> network.client().resolve(bare));
  }

  @Test
  void theLoserOfARaceGetsTheWinnersReceiptOrAnError() throws Exception {
    var winner = new AtomicReference<Receipt>();
    Executable same = () -> winner.set(pay("two", "SAME", cents(1), signingAfter(() -> {})));
    assertEquals(pay("one", "SAME", cents(1), signingAfter(same)).id(), winner.get().id());

    Executable other = () -> winner.set(pay("two", "OTHER", cents(10), signingAfter(() -> {})));
    Executable loser = () -> pay("one", "OTHER", cents(20), signingAfter(other));
    var error = assertThrows(NoReceiptException.ReferenceInUse.class, loser);
    assertEquals(winner.get().id(), error.id());
    assertEquals(BOBS_BALANCE + 11, balance(bob, "USD"));
  }

  @Test
  void anOrderInFlightFromALostOutboxIsTheOnlyOnePaid() throws Exception {
    var inFlight = new AtomicReference<Transfer>();
    UnaryOperator<Transfer> crash =
        it -> {
          inFlight.set(it.signedBy(alice.signer()));
          throw new CancellationException();
        };
    assertThrows(CancellationException.class, () -> pay("lost", "R", cents(7), crash));
    Executable arrival = () -> assertTrue(client.submit(inFlight.get()).isApplied());
    assertEquals(inFlight.get().id(), pay("new", "R", cents(7), signingAfter(arrival)).id());
    assertEquals(BOBS_BALANCE + 7, balance(bob, "USD"));
  }

  @Test
  void aGroupPaysEachReferenceOnce() throws Exception {
    Path path = folder.resolve("outbox");
    var outbox = new Outbox(client, path);
    UnaryOperator<Transfer> sign = it -> it.signedBy(alice.signer());
    List<Order> orders = Stream.generate(() -> aliceToBob(1).order()).limit(150).toList();
    Outbox.Group group = outbox.group();
    var started = new ArrayList<Outbox.Started>();
    for (Order order : orders) {
      started.add(group.add(order, sign));
    }
    Outbox.Started repeat = group.add(orders.get(7), sign);
    Order other = aliceToBob(2).order().withReference(orders.get(8).reference());
    group.start();
    started.get(8).await();
    Outbox.Started conflict = outbox.group().add(other, sign);
    assertEquals(started.get(7).await().id(), repeat.await().id());
    assertThrows(NoReceiptException.ReferenceInUse.class, conflict::await);
    for (Outbox.Started each : started) {
      assertTrue(each.await().isApplied());
    }

    assertTrue(outbox.submit(aliceToBob(1).order(), sign).isApplied());
    Receipt rivals = pay("rival", "INV-1", cents(1), sign);
    assertEquals(rivals.id(), outbox.find(alice.address(), Reference.of("INV-1")).orElseThrow().id());
    assertEquals(started.get(9).await().id(), new Outbox(client, path).submit(orders.get(9), NEVER).id());
    assertEquals(BOBS_BALANCE + 152, balance(bob, "USD"));
  }

  /** A plain debit changes the head of a book that is not open yet. */
  @Test
  void aGroupThatHasGoneStaleIsSignedAgainAsAWhole() throws Exception {
    useAWalletWithoutABook();
    var outbox = new Outbox(client, folder.resolve("outbox"));
    var isFirst = new AtomicBoolean(true);
    var signatures = new AtomicInteger();
    Executable meanwhile =
        () -> {
          signatures.incrementAndGet();
          assertTrue(!isFirst.getAndSet(false) || client.submit(aliceToBob(1)).isApplied());
        };
    Outbox.Group group = outbox.group();
    var started = new ArrayList<Outbox.Started>();
    for (int count = 0; count < 20; count++) {
      started.add(group.add(aliceToBob(1).order(), signingAfter(meanwhile)));
    }
    group.start();
    client.submit(aliceToBob(1));
    assertTrue(started.get(0).await().isApplied());
    assertTrue(signatures.get() > 21, signatures + " signatures");
    for (Outbox.Started each : started) {
      assertTrue(each.await().isApplied());
    }
    assertEquals(BOBS_BALANCE + 22, balance(bob, "USD"));
  }
}
