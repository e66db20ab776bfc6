package tidewater;

import java.math.BigInteger;
import java.util.Set;
import java.util.stream.Stream;
import org.bouncycastle.util.Arrays;

/** The faults that a transfer's signed bytes show. A caller may sign anew after one, so no validator's word is enough. */
final class Faults {
  /** They hold for that transfer for ever. */
  static final Set<String> PERMANENT = Set.of("memo_too_long", "too_many_legs", "wrong_network", "zero_amount", "weak_key");

  private static final BigInteger FIELD_SIZE = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger ORDER_EIGHT_Y = new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);
  private static final Set<BigInteger> SMALL_ORDER_Y =
      Set.of(BigInteger.ZERO, BigInteger.ONE, FIELD_SIZE.subtract(BigInteger.ONE), ORDER_EIGHT_Y, FIELD_SIZE.subtract(ORDER_EIGHT_Y));

  private Faults() {}

  /** No {@link Order} has too long a memo or too many legs, and none is sent to another network. */
  static boolean mayBeTrue(String reason, Order order) {
    return switch (reason) {
      case "zero_amount" -> order.action().legs().stream().anyMatch(it -> it.amount().minorUnits().signum() == 0);
      case "weak_key" -> keysOf(order).anyMatch(Faults::isWeak);
      default -> !PERMANENT.contains(reason);
    };
  }

  private static Stream<Address> keysOf(Order order) {
    var signers = order.signers().stream().flatMap(it -> Stream.of(it.wallet(), it.key()));
    var parties = order.action().legs().stream().flatMap(it -> Stream.of(it.from(), it.to()));
    var frozen = order.action() instanceof Action.Freeze it ? Stream.of(it.wallet()) : Stream.<Address>empty();
    return Stream.of(signers, parties, frozen).flatMap(it -> it);
  }

  private static boolean isWeak(Address key) {
    return SMALL_ORDER_Y.contains(new BigInteger(1, Arrays.reverse(key.bytes().array)).clearBit(255).mod(FIELD_SIZE));
  }
}
