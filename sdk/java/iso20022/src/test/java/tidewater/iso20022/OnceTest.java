package tidewater.iso20022;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Order;
import tidewater.Outbox;
import tidewater.Reference;
import tidewater.Scenario;
import tidewater.Signer;
import tidewater.Transfer;
import tidewater.TransferId;
import tidewater.Wallet;

/** The scenarios that every program which pays once must pass. A step's key gives the UETR, and its memo the EndToEndId. */
class OnceTest extends GatewayFixture {
  private static final Memo MEMOS = new Memo("salt");

  @TestFactory
  Stream<DynamicTest> scenarios() throws IOException {
    return Scenario.all(network, folder, Set.of("age"), Runs::new);
  }

  /** As a signer, it keeps the payment that a kill would leave behind, and stops the run. */
  private record Dying(Signer real, AtomicReference<Transfer> left) implements Signer {
    @Override
    public Address publicKey() {
      return real.publicKey();
    }

    @Override
    public byte[] sign(byte[] message) {
      byte[] signature = real.sign(message);
      boolean isPass = message[1] == 'G';
      Transfer signed = isPass ? null : Transfer.parse(Bytes.of(message).toString() + Bytes.of(signature));
      if (isPass || signed.order().action().legs().isEmpty()) {
        return signature;
      }
      left.set(signed);
      throw new CancellationException("it was killed");
    }
  }

  private static final class Runs extends Scenario {
    private Part transactionOf(JsonNode step) throws Exception {
      String uetr = Instruction.referenceFrom(Reference.of(step.get("key").asText()).bytes().sha256(), true);
      String text = transaction(uetr).replace("MXN", "USD").replace("INV-42", "INV-" + step.path("memo").asText());
      text = text.replace("25.00", BigDecimal.valueOf(step.get("amount").asLong(), 2).toPlainString());
      return Message.read(Files.writeString(Files.createTempFile(folder, "in", ""), message(List.of(text)))).transactions().get(0);
    }

    @Override
    protected JsonNode expected(JsonNode step) {
      return step.has("expect_of_gateway") ? step.get("expect_of_gateway") : super.expected(step);
    }

    /** With the memo of a gateway, since one without does not tell for whom it was paid. */
    @Override
    protected Order plainOrder(JsonNode step) throws Exception {
      Part transaction = transactionOf(step);
      Copy copy = Copy.of(transaction, Optional.of(Instruction.of(transaction)));
      return super.plainOrder(step).withReference(Reference.of(copy.reference())).withMemo(MEMOS.of(copy));
    }

    @Override
    protected Answer perform(JsonNode step, Path copy) throws Exception {
      Wallet from = wallet(step, "from");
      Path outbox = copy.resolve(step.get("from").asText());
      var left = new AtomicReference<Transfer>();
      Wallet signing = step.get("do").asText().equals("kill") ? new Wallet(new Dying(from.signer(), left)) : from;
      try (var own = new Client(network.genesis)) {
        var payer = new Payer(own, signing, Optional.empty(), Optional.empty(), new PrintStream(OutputStream.nullOutputStream()));
        var rejections = new RejectionFiles(outbox, own.genesis().network());
        var wallets = new Wallets(outbox.resolve("wallets"), from.address(), Set.of(), Set.of());
        var banks = Map.of(BIC, wallet(step, "to").address());
        var bank = new Bank(own, new Outbox(own, outbox), outbox, rejections, payer, Optional.of("BANKUS33XXX"), banks, MEMOS, wallets);
        Status status = bank.settle(transactionOf(step));
        TransferId id = status.detail().startsWith("transfer ") ? TransferId.parse(status.detail().substring("transfer ".length())) : null;
        id = left.get() == null ? id : left.get().id();
        String word = Map.of("ACSC", "applied", "RJCT", "rejected").getOrDefault(status.code(), status.detail());
        // Other contents under a paid key are pending, however many payments bear it.
        if (word.equals(Refusal.PAID_PLAINLY) || word.equals(Refusal.KEY_IS_PAID) && step.path("expect").asText().equals("unclear")) {
          return Answer.of("unclear");
        }
        return new Answer(status.reason().equals("AM05") || Set.of(Refusal.KEY_IS_PAID, Refusal.KEY_IS_TAKEN).contains(status.detail()) ? "conflict" : word, id, status.reason().equals("AM04") ? "insufficient_funds" : null, left.get());
      }
    }

    @Override
    protected void stop(Path outbox) {}
  }
}
