package tidewater.iso20022;

import tidewater.LogRecord;
import tidewater.Order;
import tidewater.Receipt;

/** A payment or a return that was applied. */
record Proof(Order order, Receipt receipt) {
  Proof(LogRecord record) {
    this(record.transfer().order(), record.receipt());
  }
}
