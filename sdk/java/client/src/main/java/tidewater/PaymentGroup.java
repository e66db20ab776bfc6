package tidewater;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Payments that are sent together. Whoever awaits them one by one must not sign them again one by one. */
final class PaymentGroup {
  private final List<Payment> payments = new CopyOnWriteArrayList<>();

  void add(Payment payment) {
    payment.isBulk = true;
    payments.add(payment);
  }

  /** It gives up at an unknown outcome, or each of the rest would wait out a dead network in its turn. */
  void start() throws InterruptedException {
    Payment.fence(payments);
    for (Payment payment : payments) {
      if (!payment.start()) {
        return;
      }
    }
  }

  void signAgainWhatIsStale() throws InterruptedException {
    for (Payment payment : payments) {
      payment.signAgainIfStale();
    }
  }
}
