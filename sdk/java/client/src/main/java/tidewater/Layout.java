package tidewater;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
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

  private static final int PAY = 0;
  private static final int CHANGE = 1;
  private static final int FREEZE = 2;
  private static final int SIGNING_KEY = 0;
  private static final int RECOVERY_KEY = 1;
  private static final int CONSENT = 2;

  private Layout() {}

  /** In the shorter layout where that will do, and with zeros in place of the signatures. */
  static Bytes encode(Order order) {
    List<Leg> legs = order.action().legs();
    boolean isPlain = legs.size() == 1 && order.signers().equals(firstKeyOf(legs.get(0)));
    return finish(isPlain ? plain(order, legs.get(0)) : general(order), order);
  }

  /** Unsigned, in the form in which a payment claims its reference for these payers. */
  static Transfer claiming(Order order, List<Address> payers) {
    long signNanos = 1000L * (CLAIMING_MICROS + payers.size());
    Instant second = order.deadline().minusNanos(signNanos).truncatedTo(ChronoUnit.SECONDS);
    var signers = new ArrayList<>(order.signers());
    signers.sort(Comparator.comparing(it -> !payers.contains(it.wallet())));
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

  /** Those whose reference it uses up: the payers that it names, or else every debited wallet. */
  static List<Address> payersOf(Order order) {
    List<Address> debited = debitedBy(order);
    int count = payerCount(order.deadline());
    var first = order.signers().stream().limit(Math.max(count, 0)).map(Order.Party::wallet);
    List<Address> named = first.filter(debited::contains).toList();
    return count > 0 && named.size() == count ? named : debited;
  }

  static List<Address> debitedBy(Order order) {
    return order.action().legs().stream().map(Leg::from).distinct().toList();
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
    Leg plain = tag.equals(PLAIN_TAG) ? leg(in) : null;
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
      action = action(in.bytes(actionSize));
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
    return terms(leg(new Encoder().bytes(PLAIN_TAG).bytes(order.network()), leg), order);
  }

  private static Encoder general(Order order) {
    Bytes action = action(order.action());
    Encoder out = terms(new Encoder().bytes(ORDER_TAG).bytes(order.network()), order);
    out.uint(action.size(), 2).uint(order.signers().size(), 1);
    order.signers().forEach(party -> out.address(party.wallet()).address(party.key()));
    return out.bytes(action);
  }

  private static Encoder terms(Encoder out, Order order) {
    out.bytes(order.reference().bytes()).uint(Micros.of(order.deadline()), 8);
    return out.uint(order.memo().size(), 2);
  }

  private static Encoder leg(Encoder out, Leg leg) {
    out.address(leg.from()).address(leg.to()).currency(leg.amount().currency());
    return out.uint(leg.amount().minorUnits().longValue(), 8);
  }

  private static Leg leg(Decoder in) {
    return new Leg(in.address(), in.address(), new Amount(in.currency(), in.amount()));
  }

  private static Bytes action(Action action) {
    var out = new Encoder();
    if (action instanceof Action.Pay pay) {
      out.uint(PAY, 1).uint(pay.legs().size(), 4);
      pay.legs().forEach(leg -> leg(out, leg));
    } else if (action instanceof Action.Change it) {
      out.uint(CHANGE, 1).address(it.wallet()).currency(it.currency()).uint(it.sequence(), 8);
      setting(out, it.setting());
    } else if (action instanceof Action.Freeze it) {
      out.uint(FREEZE, 1).address(it.wallet()).currency(it.currency()).uint(it.sequence(), 8);
      out.bool(it.frozen());
    } else {
      out.bytes(((Action.Other) action).bytes());
    }
    return out.finish();
  }

  private static Action action(Bytes bytes) {
    var in = new Decoder(bytes);
    Action action =
        switch ((int) in.uint(1)) {
          case PAY -> new Action.Pay(legs(in));
          case CHANGE -> new Action.Change(in.address(), in.currency(), in.uint(8), setting(in));
          case FREEZE -> new Action.Freeze(in.address(), in.currency(), in.uint(8), in.bool());
          default -> new Action.Other(bytes);
        };
    if (!(action instanceof Action.Other)) {
      in.end();
    }
    return action;
  }

  private static List<Leg> legs(Decoder in) {
    var legs = new ArrayList<Leg>();
    for (long left = in.uint(4); left > 0; left--) {
      legs.add(leg(in));
    }
    return legs;
  }

  private static void setting(Encoder out, Setting setting) {
    if (setting instanceof Setting.SigningKey it) {
      out.uint(SIGNING_KEY, 1).address(it.key());
    } else if (setting instanceof Setting.RecoveryKey it) {
      out.uint(RECOVERY_KEY, 1).address(it.key());
    } else {
      out.uint(CONSENT, 1).bool(((Setting.Consent) setting).isRequired());
    }
  }

  private static Setting setting(Decoder in) {
    return switch ((int) in.uint(1)) {
      case SIGNING_KEY -> new Setting.SigningKey(in.address());
      case RECOVERY_KEY -> new Setting.RecoveryKey(in.address());
      case CONSENT -> new Setting.Consent(in.bool());
      default -> throw new IllegalArgumentException("an unknown setting");
    };
  }
}
