package tidewater.iso20022;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Order.Party;
import tidewater.Transfer;

/** The other firms that sign the bank's orders: a {@link Provider} whose key it has, or those of an {@link Exchange}. */
interface Firms {
  /** A firm's no. With a refusal the transaction is to be rejected, and without one it may be given again. */
  final class Declined extends RuntimeException {
    final transient Optional<Refusal> refusal;

    Declined(String message, Optional<Refusal> refusal) {
      super(message);
      this.refusal = refusal;
    }
  }

  /** What a provider gives, and from which wallet. */
  record Quote(Address provider, Amount amount) {}

  /** Throws IllegalArgumentException if nobody exchanges these currencies. */
  Quote quoteFor(Amount offered, String wanted) throws InterruptedException;

  /**
   * Throws CancellationException if the bank has not allowed this price.
   *
   * @param isBound whether the transaction itself has
   */
  void checkPrice(Money paid, Money bought, boolean isBound);

  /** For how long an order may last, if that is limited. */
  Optional<Duration> orderLife();

  /** Who signs an order that names this wallet. Empty if that is none of these firms. */
  List<Party> signersOf(Address wallet);

  /** Whether this payee is shown each payment with its details, and may refuse it. */
  boolean asks(Address payee);

  /** With their signatures and, by {@code own}, the bank's. */
  Transfer sign(Transfer unsigned, Optional<Details> details, UnaryOperator<Transfer> own);
}
