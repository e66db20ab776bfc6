package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The scenarios that every program which pays once must pass. */
class OnceTest extends NetworkTest {
  @TestFactory
  Stream<DynamicTest> scenarios() throws IOException {
    return Scenario.all(network, folder, Set.of("holds", "legs", "cancel", "rekey", "policy", "cut_off", "age"), Sdk::new);
  }

  private static final class Sdk extends Scenario {
    private record Copy(Client client, Outbox outbox) {}

    private final Map<Path, Copy> copies = new ConcurrentHashMap<>();

    @Override
    protected Answer perform(JsonNode step, Path folder) throws Exception {
      Copy copy = copies.computeIfAbsent(folder, it -> start(it, new Client(network.genesis)));
      Reference key = Reference.of(step.get("key").asText());
      var signed = new AtomicReference<Transfer>();
      try {
        if (step.get("do").asText().equals("cancel")) {
          Book.Use use = copy.outbox.cancel(wallet(step, "from"), key);
          return use.isNote() ? new Answer("cancelled", use.id(), null, null) : Answer.of(use.record().orElseThrow().receipt(), null);
        }
        Order order = orderOf(step, copy.client).withReference(key).withMemo(Bytes.fromText(step.path("memo").asText()));
        order = step.has("cut_off_ms") ? order.withDeadline(copy.client.now().plusMillis(step.get("cut_off_ms").asLong())) : order;
        Receipt receipt =
            copy.outbox.submit(
                order,
                it -> {
                  signed.set(signedByAll(it));
                  if (step.get("do").asText().equals("kill")) {
                    throw new CancellationException();
                  }
                  return signed.get();
                });
        return Answer.of(receipt, signed.get());
      } catch (CancellationException killed) {
        return new Answer("killed", signed.get().id(), null, signed.get());
      } catch (NoReceiptException.ReferenceInUse conflict) {
        return Answer.of("conflict");
      } catch (NoReceiptException.Refused refused) {
        return Answer.of(refused.reason().equals("no_hold") ? "hold_ended" : "unpaid");
      } catch (NoReceiptException.Unknown unknown) {
        return Answer.of(unknown.getMessage().contains("without an outbox") ? "unclear" : "error");
      } catch (NoReceiptException.Expired notSoFar) {
        return Answer.of("unpaid");
      }
    }

    private static Copy start(Path folder, Client client) {
      return new Copy(client, new Outbox(client, folder));
    }

    private Order orderOf(JsonNode step, Client own) throws Exception {
      if (step.has("hold")) {
        Transfer hold = own.lookup(named.get(step.get("hold").asText()).id()).orElseThrow().transfer();
        Wallet resolver = wallet(step, "by");
        var amounts = List.of(BigInteger.valueOf(step.path("amount").asLong()));
        return step.has("amount") ? own.settle(resolver, hold, amounts, Optional.empty()) : own.release(resolver, hold);
      }
      var legs = (step.has("legs") ? items(step.get("legs")) : Stream.of(step)).map(this::legOf).toList();
      texts(step.has("legs") ? step.get("payers") : step.get("from")).forEach(it -> own.payAs(key(it).address()));
      Order order =
          step.has("resolver")
              ? own.hold(new HoldTerms(legs, wallet(step, "resolver").address(), own.now().plusSeconds(step.get("life_s").asLong())))
              : own.draft(legs);
      var keys = texts(step.path("with")).stream().map(it -> key(it).address()).toArray(Address[]::new);
      return keys.length == 0 ? order : order.withKeys(legs.get(0).from(), keys);
    }

    private Leg legOf(JsonNode it) {
      return new Leg(wallet(it, "from").address(), wallet(it, "to").address(), cents(it));
    }

    @Override
    protected void stop(Path folder) {
      Optional.ofNullable(copies.remove(folder)).ifPresent(it -> it.client.close());
    }
  }
}
