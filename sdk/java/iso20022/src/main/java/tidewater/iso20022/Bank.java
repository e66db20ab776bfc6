package tidewater.iso20022;

import java.io.IOException;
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
 * @param bic this bank's, or another of its names, if the settings give one
 * @param banks by {@link Agent#names}
 */
record Bank(
    Client client,
    Outbox outbox,
    Rejections rejections,
    Payer payer,
    Optional<String> bic,
    Map<String, Address> banks,
    Memo memos,
    Wallets wallets) {
  /** Pays the transactions of a pacs.008. */
  List<Status> settle(Batch batch, List<Part> transactions) throws InterruptedException {
    try {
      pairing().check();
      try (var index = new PaymentIndex(client, rejections.folder(), wallets)) {
        return new Payments(this, new Twins(this, index, transactions)).settle(batch, transactions);
      }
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
    return new Pairing(rejections.folder(), rejections.network(), payer.address(), memos);
  }
}
