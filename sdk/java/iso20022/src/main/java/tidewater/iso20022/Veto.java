package tidewater.iso20022;

import java.util.Optional;
import java.util.regex.Pattern;
import tidewater.Bytes;
import tidewater.Order;

/**
 * A rejection, as the memo of a payment from the bank to itself. That uses up the UETR in the ledger,
 * so no other gateway can pay it, nor can this one after it has lost its outbox.
 *
 * @param terms the memo that the payment would have had
 */
record Veto(String reason, Bytes terms) {
  private static final Pattern MEMO = Pattern.compile("RJCT ([A-Z0-9]{4}) ((?:[0-9a-f]{2}){1,128})");

  static Optional<Veto> of(Order order) {
    var match = MEMO.matcher(order.memo().toText());
    boolean movesNothing = order.action().legs().stream().allMatch(it -> it.from().equals(it.to()));
    return movesNothing && match.matches()
        ? Optional.of(new Veto(match.group(1), Bytes.fromHex(match.group(2))))
        : Optional.empty();
  }

  Bytes memo() {
    return Bytes.fromText("RJCT " + reason + " " + terms);
  }
}
