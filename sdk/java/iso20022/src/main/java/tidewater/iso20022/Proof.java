package tidewater.iso20022;

import java.util.Optional;
import tidewater.Client;
import tidewater.LogRecord;
import tidewater.Order;
import tidewater.Receipt;

/**
 * A transfer that has used up its reference: it was applied, or the ledger has kept its rejection (E33).
 * It is among its payer's debits, where every gateway looks before it signs. So it proves a final status,
 * which a file or any other receipt cannot.
 */
final class Proof {
  private final Order order;
  private final Receipt receipt;

  private Proof(Order order, Receipt receipt) {
    this.order = order;
    this.receipt = receipt;
  }

  static Optional<Proof> of(Client client, LogRecord record) {
    return Optional.of(new Proof(record.transfer().order(), record.receipt()))
        .filter(it -> client.usesUpReference(record.transfer(), record.receipt()));
  }

  /** With the receipt that the outbox gave for this order. */
  static Optional<Proof> ifApplied(Order order, Receipt receipt) {
    return Optional.of(new Proof(order, receipt)).filter(it -> receipt.isApplied());
  }

  Order order() {
    return order;
  }

  Receipt receipt() {
    return receipt;
  }
}
