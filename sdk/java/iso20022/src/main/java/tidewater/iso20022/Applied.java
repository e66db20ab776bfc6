package tidewater.iso20022;

import java.util.Optional;
import tidewater.LogRecord;
import tidewater.Order;
import tidewater.Receipt;
import tidewater.TransferId;

/**
 * A transfer whose verified receipt says "applied". It is on its payer's statement, where every gateway
 * looks before it signs. So it proves a final status, which a rejected order or a file cannot.
 */
final class Applied {
  private final Order order;
  private final TransferId id;

  private Applied(Order order, TransferId id) {
    this.order = order;
    this.id = id;
  }

  static Optional<Applied> of(LogRecord record) {
    return of(record.transfer().order(), record.receipt());
  }

  /** With the receipt that the outbox gave for this order. */
  static Optional<Applied> of(Order order, Receipt receipt) {
    return Optional.of(receipt).filter(Receipt::isApplied).map(it -> new Applied(order, it.id()));
  }

  Order order() {
    return order;
  }

  TransferId id() {
    return id;
  }
}
