package tidewater.iso20022;

import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import tidewater.Balance;
import tidewater.Client;

/** This machine's clock may be wrong, so a time has come only if the validators agree. */
final class Clocks {
  private final Client client;
  /** One reading serves a message. */
  private final FutureTask<Instant> signedDate;

  Clocks(Bank bank) {
    this.client = bank.client();
    this.signedDate = new FutureTask<>(() -> readLedger(bank).date());
  }

  /** An answer that has the ledger's time. */
  static Balance readLedger(Bank bank) throws InterruptedException {
    return bank.client().balance(bank.payer().address(), bank.client().currencies().get(0).code());
  }

  boolean havePassed(Instant time) throws InterruptedException {
    if (Instant.now().isBefore(time)) {
      return false;
    } else if (time.equals(Instant.MIN)) {
      return true;
    }
    signedDate.run();
    return !Batch.resultOf(signedDate).isBefore(time);
  }

  /** Why no order can be made now. */
  Optional<String> objectionTo(Conditions conditions) throws InterruptedException {
    if (!havePassed(conditions.earliest())) {
      return Optional.of("it is not due until " + conditions.earliest() + "; give it again then");
    }
    return client.now().isBefore(conditions.latest())
        ? Optional.empty()
        : Optional.of("its time has passed by this machine's clock or the ledger's, but not yet by both");
  }
}
