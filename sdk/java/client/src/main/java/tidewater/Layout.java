package tidewater;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import tidewater.Order.Party;

/** The two layouts of a transfer's bytes (docs/formats.md). */
final class Layout {
  static final int SIGNATURE_SIZE = 64;

  private static final Bytes PLAIN_TAG = Bytes.fromHex("1154");
  private static final Bytes ORDER_TAG = Bytes.fromHex("114f");
  /**
   * A payment whose deadline has this fraction of a second claims its reference (E22). Each further
   * microsecond names one more of its first signers as a payer.
   */
  private static final int CLAIMING_MICROS = 999_983;

  private Layout() {}

  /** In the shorter layout where that will do, and with zeros in place of the signatures. */
  static Bytes encode(Order order) {
    List<Leg> legs = order.action() instanceof Action.Pay pay ? pay.legs() : List.of();
    boolean isPlain = legs.size() == 1 && order.signers().equals(firstKeyOf(legs.get(0)));
    return finish(isPlain ? plain(order, legs.get(0)) : general(order), order);
  }

  /** Unsigned, in the form in which a payment claims its reference for these payers. */
  static Transfer claiming(Order order, List<Address> payers) {
    long signNanos = 1000L * (CLAIMING_MICROS + payers.size());
    Instant second = order.deadline().minusNanos(signNanos).truncatedTo(ChronoUnit.SECONDS);
    var signers = new ArrayList<>(order.signers());
    var firsts = new HashMap<Address, Party>();
    signers.forEach(it -> firsts.putIfAbsent(it.wallet(), it));
    firsts.keySet().retainAll(payers);
    signers.sort(Comparator.comparing(it -> !firsts.containsValue(it)));
    Instant deadline = second.plusNanos(signNanos);
    var claiming =
        new Order(order.network(), order.reference(), deadline, order.memo(), signers, order.action());
    return new Transfer(claiming, finish(general(claiming), claiming));
  }

  /** The latest deadline up to this time with which it claims nothing. */
  static Instant notClaiming(Instant time) {
    int count = payerCount(time);
    boolean claims = 0 <= count && count <= Action.Pay.MAX_LEGS;
    return time.truncatedTo(ChronoUnit.MICROS).minus(claims ? count + 1 : 0, ChronoUnit.MICROS);
  }

  /** Whether it has the layout and the deadline that an outbox gives an order. */
  static boolean hasClaim(Transfer transfer) {
    Instant deadline = transfer.order().deadline();
    return new Decoder(transfer.bytes()).bytes(ORDER_TAG.size()).equals(ORDER_TAG)
        && !notClaiming(deadline).equals(deadline);
  }

  /** The wallets for which it claims its reference by name, if any (E22). */
  static List<Address> namedPayers(Transfer transfer) {
    Order order = transfer.order();
    int count = hasClaim(transfer) ? payerCount(order.deadline()) : 0;
    var first = order.signers().stream().limit(count).map(Order.Party::wallet);
    List<Address> named = first.filter(debitedBy(order)::contains).toList();
    return named.size() == count ? named : List.of();
  }

  /** The wallets that a payment or a hold debits. The end of a hold is no new payment. */
  static List<Address> debitedBy(Order order) {
    List<Leg> legs = order.action() instanceof Action.Ending ? List.of() : order.action().legs();
    return legs.stream().map(Leg::from).distinct().toList();
  }

  private static int payerCount(Instant deadline) {
    return deadline.getNano() / 1000 - CLAIMING_MICROS;
  }

  private static Bytes finish(Encoder out, Order order) {
    var blanks = new Bytes(new byte[SIGNATURE_SIZE * order.signers().size()]);
    return out.bytes(order.memo()).bytes(blanks).finish();
  }

  /** Throws IllegalArgumentException unless these are exactly the bytes of one transfer. */
  static Order decode(Bytes bytes) {
    var in = new Decoder(bytes);
    Bytes tag = in.bytes(PLAIN_TAG.size());
    if (!tag.equals(PLAIN_TAG) && !tag.equals(ORDER_TAG)) {
      throw new IllegalArgumentException("not a transfer");
    }
    Bytes network = in.bytes(Order.NETWORK_SIZE);
    Leg plain = tag.equals(PLAIN_TAG) ? ActionLayout.leg(in) : null;
    var reference = new Reference(in.bytes(Reference.SIZE));
    Instant deadline = Micros.instant(in.uint(8));
    int memoSize = (int) in.uint(2);
    List<Party> signers = new ArrayList<>();
    Action action;
    if (plain != null) {
      signers = firstKeyOf(plain);
      action = new Action.Pay(List.of(plain));
    } else {
      int actionSize = (int) in.uint(2);
      for (long left = in.uint(1); left > 0; left--) {
        signers.add(new Party(in.address(), in.address()));
      }
      action = ActionLayout.decode(in.bytes(actionSize));
    }
    var order = new Order(network, reference, deadline, in.bytes(memoSize), signers, action);
    in.bytes(SIGNATURE_SIZE * signers.size());
    in.end();
    return order;
  }

  private static List<Party> firstKeyOf(Leg leg) {
    return List.of(new Party(leg.from(), leg.from()));
  }

  private static Encoder plain(Order order, Leg leg) {
    Encoder out = new Encoder().bytes(PLAIN_TAG).bytes(order.network());
    return terms(ActionLayout.leg(out, leg), order);
  }

  private static Encoder general(Order order) {
    Bytes action = ActionLayout.encode(order.action());
    Encoder out = terms(new Encoder().bytes(ORDER_TAG).bytes(order.network()), order);
    out.uint(action.size(), 2).uint(order.signers().size(), 1);
    order.signers().forEach(party -> out.address(party.wallet()).address(party.key()));
    return out.bytes(action);
  }

  private static Encoder terms(Encoder out, Order order) {
    out.bytes(order.reference().bytes()).uint(Micros.of(order.deadline()), 8);
    return out.uint(order.memo().size(), 2);
  }
}
