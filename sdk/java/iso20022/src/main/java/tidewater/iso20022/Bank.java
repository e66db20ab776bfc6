package tidewater.iso20022;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import tidewater.Address;
import tidewater.Client;
import tidewater.Outbox;
import tidewater.TidewaterException;

/**
 * The bank whose wallet the gateway pays from, as its settings describe it.
 *
 * @param folder that of the outbox
 * @param bic this bank's, or another of its names, if the settings give one
 * @param banks by {@link Agent#names}
 */
record Bank(
    Client client,
    Outbox outbox,
    Path folder,
    RejectionFiles rejections,
    Payer payer,
    Optional<String> bic,
    Map<String, Address> banks,
    Memo memos,
    Wallets wallets) {
  /** Pays the transactions of a pacs.008. */
  List<Status> settle(Batch batch, List<Part> transactions) throws InterruptedException {
    try {
      pairing().check();
      return new Payments(this, transactions).settle(batch);
    } catch (IOException error) {
      return Collections.nCopies(transactions.size(), Status.of(error));
    } catch (TidewaterException error) {
      return Collections.nCopies(transactions.size(), Status.of(error));
    } catch (CancellationException doubt) {
      return Collections.nCopies(transactions.size(), Status.pending(doubt.getMessage()));
    }
  }

  Status settle(Part transaction) throws InterruptedException {
    return settle(new Batch(1), List.of(transaction)).get(0);
  }

  /** Whether the settings allow that this is their own bank. */
  boolean mayBe(Agent agent) {
    Optional<Address> listed = agent.wallet(this::walletOf);
    return bic.filter(agent.names()::contains).isPresent()
        || listed.map(payer.address()::equals).orElse(bic.isEmpty());
  }

  /** Null if the settings do not list the name. */
  Address walletOf(String name) {
    return banks.getOrDefault(name, null);
  }

  Pairing pairing() {
    return new Pairing(folder, client.genesis().network(), payer.address(), memos);
  }
}
