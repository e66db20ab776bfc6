package tidewater;

import java.util.Optional;

/** The bytes of each kind of action (docs/spec/formats.md). */
final class ActionLayout {
  private static final int PAY = 0;
  private static final int CHANGE = 1;
  private static final int FREEZE = 2;
  private static final int HOLD = 4;
  private static final int SETTLE = 5;
  private static final int RELEASE = 6;
  private static final int NOTE = 7;
  private static final int SEIZE = 8;
  private static final int SIGNING_KEY = 0;
  private static final int RECOVERY_KEY = 1;
  private static final int CONSENT = 2;
  private static final int POLICY = 3;

  private ActionLayout() {}

  static Bytes encode(Action action) {
    var out = new Encoder();
    if (action instanceof Action.Pay it) {
      out.uint(PAY, 1).list(it.legs(), ActionLayout::leg);
    } else if (action instanceof Action.Change it) {
      out.uint(CHANGE, 1).address(it.wallet()).currency(it.currency()).uint(it.sequence(), 8);
      setting(out, it.setting());
    } else if (action instanceof Action.Freeze it) {
      out.uint(FREEZE, 1).address(it.wallet()).currency(it.currency()).uint(it.sequence(), 8);
      out.bool(it.frozen());
    } else if (action instanceof Action.Hold it) {
      terms(out.uint(HOLD, 1), it.terms());
    } else if (action instanceof Action.Settle it) {
      terms(out.uint(SETTLE, 1), it.terms()).bytes(it.hold().bytes());
      out.list(it.amounts(), (to, amount) -> to.uint(amount.longValue(), 8));
      out.optional(it.secret(), Encoder::bytes);
    } else if (action instanceof Action.Release it) {
      terms(out.uint(RELEASE, 1), it.terms()).bytes(it.hold().bytes());
    } else if (action instanceof Action.Seize it) {
      leg(out.uint(SEIZE, 1), it.leg());
    } else if (action instanceof Action.Note) {
      out.uint(NOTE, 1);
    } else {
      out.bytes(((Action.Other) action).bytes());
    }
    return out.finish();
  }

  static Action decode(Bytes bytes) {
    var in = new Decoder(bytes);
    Action action =
        switch ((int) in.uint(1)) {
          case PAY -> new Action.Pay(in.list(ActionLayout::leg));
          case CHANGE -> new Action.Change(in.address(), in.currency(), in.uint(8), setting(in));
          case FREEZE -> new Action.Freeze(in.address(), in.currency(), in.uint(8), in.bool());
          case HOLD -> new Action.Hold(terms(in));
          case SETTLE -> new Action.Settle(terms(in), id(in), in.list(Decoder::amount), hash(in));
          case RELEASE -> new Action.Release(terms(in), id(in));
          case NOTE -> new Action.Note();
          case SEIZE -> new Action.Seize(leg(in));
          default -> new Action.Other(bytes);
        };
    if (!(action instanceof Action.Other)) {
      in.end();
    }
    return action;
  }

  static Encoder leg(Encoder out, Leg leg) {
    return out.address(leg.from()).address(leg.to()).amount(leg.amount());
  }

  static Leg leg(Decoder in) {
    return new Leg(in.address(), in.address(), amount(in));
  }

  static void policy(Encoder out, Setting.Policy policy) {
    out.list(policy.keys(), Encoder::address).uint(policy.threshold(), 1);
    out.list(policy.dailyLimits(), Encoder::amount);
  }

  private static Setting policy(Decoder in) {
    var keys = in.list(Decoder::address);
    return new Setting.Policy(keys, (int) in.uint(1), in.list(ActionLayout::amount));
  }

  private static Encoder terms(Encoder out, HoldTerms terms) {
    out.list(terms.legs(), ActionLayout::leg).address(terms.resolver());
    return out.uint(Micros.of(terms.expiry()), 8).optional(terms.lock(), Encoder::bytes);
  }

  private static HoldTerms terms(Decoder in) {
    return new HoldTerms(
        in.list(ActionLayout::leg), in.address(), Micros.instant(in.uint(8)), hash(in));
  }

  private static Amount amount(Decoder in) {
    return new Amount(in.currency(), in.amount());
  }

  private static TransferId id(Decoder in) {
    return new TransferId(in.bytes(TransferId.SIZE));
  }

  private static Optional<Bytes> hash(Decoder in) {
    return in.optional(it -> it.bytes(HoldTerms.SECRET_SIZE));
  }

  private static void setting(Encoder out, Setting setting) {
    if (setting instanceof Setting.SigningKey it) {
      out.uint(SIGNING_KEY, 1).address(it.key());
    } else if (setting instanceof Setting.RecoveryKey it) {
      out.uint(RECOVERY_KEY, 1).address(it.key());
    } else if (setting instanceof Setting.Consent it) {
      out.uint(CONSENT, 1).bool(it.isRequired());
    } else if (setting instanceof Setting.Policy it) {
      policy(out.uint(POLICY, 1).bool(true), it);
    } else {
      out.uint(POLICY, 1).bool(false);
    }
  }

  private static Setting setting(Decoder in) {
    return switch ((int) in.uint(1)) {
      case SIGNING_KEY -> new Setting.SigningKey(in.address());
      case RECOVERY_KEY -> new Setting.RecoveryKey(in.address());
      case CONSENT -> new Setting.Consent(in.bool());
      case POLICY -> in.bool() ? policy(in) : new Setting.NoPolicy();
      default -> throw new IllegalArgumentException("an unknown setting");
    };
  }
}
