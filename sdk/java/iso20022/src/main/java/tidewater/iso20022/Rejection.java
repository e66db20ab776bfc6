package tidewater.iso20022;

import java.util.Optional;
import java.util.regex.Pattern;
import tidewater.Bytes;
import tidewater.Order;

/**
 * The memo of a note by which the gateway rejects a transaction. The note uses up the transaction's key,
 * so no gateway can pay it. Releases without books put the same memo on a payment from the bank to itself.
 *
 * @param terms the memo that the payment would have had, or for an invalid transaction only its {@link Ids}
 */
record Rejection(String reason, Bytes terms) {
  private static final Pattern MEMO = Pattern.compile("RJCT ([A-Z0-9]{4}) ((?:[0-9a-f]{2}){1,128})");

  static Optional<Rejection> of(Order order) {
    var match = MEMO.matcher(order.memo().toText());
    boolean movesNothing = order.action().legs().stream().allMatch(it -> it.from().equals(it.to()));
    return movesNothing && match.matches()
        ? Optional.of(new Rejection(match.group(1), Bytes.fromHex(match.group(2))))
        : Optional.empty();
  }

  boolean isOfAnInvalidOne() {
    return terms.size() == Ids.BYTES;
  }

  Bytes memo() {
    return Bytes.fromText("RJCT " + reason + " " + terms);
  }
}
