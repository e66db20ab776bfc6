package tidewater;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import tidewater.Order.Party;

/** The layouts of a transfer's bytes (docs/spec/formats.md). */
final class Layout {
  static final int SIGNATURE_SIZE = 64;

  private static final Bytes PLAIN_TAG = Bytes.fromHex("1154");
  private static final Bytes ORDER_TAG = Bytes.fromHex("114f");
  private static final Bytes CLAIMING_PLAIN_TAG = Bytes.fromHex("1143");
  private static final Bytes CLAIMING_ORDER_TAG = Bytes.fromHex("1142");

  private Layout() {}

  /** In the shorter layout where that will do, and with zeros in place of the signatures. */
  static Bytes encode(Order order) {
    List<Leg> legs = order.action() instanceof Action.Pay pay ? pay.legs() : List.of();
    boolean isPlain = legs.size() == 1 && order.signers().equals(firstKeyOf(legs.get(0)));
    List<Claim> claims = order.claims();
    if (claims.isEmpty()) {
      return finish(isPlain ? plain(PLAIN_TAG, order, legs.get(0)) : general(ORDER_TAG, order), order);
    } else if (isPlain && claims.equals(ownClaim(legs.get(0), claims.get(0).head(), order.reference()))) {
      return finish(text(plain(CLAIMING_PLAIN_TAG, order, legs.get(0)).bytes(claims.get(0).head()), order), order);
    }
    Encoder out = text(general(CLAIMING_ORDER_TAG, order), order).uint(claims.size(), 1);
    List<Address> wallets = order.signers().stream().map(Party::wallet).toList();
    for (Claim claim : claims) {
      if (!wallets.contains(claim.wallet())) {
        throw new IllegalArgumentException("only a signer can claim a key, and " + claim.wallet() + " is none");
      }
      out.uint(wallets.indexOf(claim.wallet()), 1).bytes(claim.head()).bytes(claim.key().bytes());
    }
    return finish(out, order);
  }

  static boolean isOrderWithoutClaims(Bytes transfer) {
    return transfer.first(ORDER_TAG.size()).equals(ORDER_TAG);
  }

  private static Bytes finish(Encoder out, Order order) {
    var blanks = new Bytes(new byte[SIGNATURE_SIZE * order.signers().size()]);
    return out.bytes(order.memo()).bytes(blanks).finish();
  }

  /** Throws IllegalArgumentException unless these are exactly the bytes of one transfer. */
  static Order decode(Bytes bytes) {
    var in = new Decoder(bytes);
    Bytes tag = in.bytes(PLAIN_TAG.size());
    boolean hasClaims = tag.equals(CLAIMING_PLAIN_TAG) || tag.equals(CLAIMING_ORDER_TAG);
    boolean isPlain = tag.equals(PLAIN_TAG) || tag.equals(CLAIMING_PLAIN_TAG);
    if (!hasClaims && !isPlain && !tag.equals(ORDER_TAG)) {
      throw new IllegalArgumentException("not a transfer");
    }
    Bytes network = in.bytes(Order.NETWORK_SIZE);
    Leg plain = isPlain ? ActionLayout.leg(in) : null;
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
    List<Claim> claims = List.of();
    if (hasClaims) {
      Bytes head = isPlain ? in.bytes(Claim.HEAD_SIZE) : null;
      reference = Reference.read(reference.bytes(), in.bytes((int) in.uint(1)));
      claims = isPlain ? ownClaim(plain, head, reference) : claims(in, signers, reference);
    }
    var order = new Order(network, reference, deadline, in.bytes(memoSize), signers, action, claims);
    in.bytes(SIGNATURE_SIZE * signers.size());
    in.end();
    return order;
  }

  private static List<Claim> claims(Decoder in, List<Party> signers, Reference reference) {
    var claims = new ArrayList<Claim>();
    for (long left = in.uint(1); left > 0; left--) {
      int signer = (int) in.uint(1);
      if (signer >= signers.size()) {
        throw new IllegalArgumentException("a claim has no signer");
      }
      Bytes head = in.bytes(Claim.HEAD_SIZE);
      var key = new Reference(in.bytes(Reference.SIZE));
      claims.add(new Claim(signers.get(signer).wallet(), head, key.equals(reference) ? reference : key));
    }
    return claims;
  }

  private static List<Claim> ownClaim(Leg leg, Bytes head, Reference reference) {
    return List.of(new Claim(leg.from(), head, reference));
  }

  private static Encoder text(Encoder out, Order order) {
    Bytes text = order.reference().carried();
    return out.uint(text.size(), 1).bytes(text);
  }

  private static List<Party> firstKeyOf(Leg leg) {
    return List.of(new Party(leg.from(), leg.from()));
  }

  private static Encoder plain(Bytes tag, Order order, Leg leg) {
    Encoder out = new Encoder().bytes(tag).bytes(order.network());
    return terms(ActionLayout.leg(out, leg), order);
  }

  private static Encoder general(Bytes tag, Order order) {
    Bytes action = ActionLayout.encode(order.action());
    Encoder out = terms(new Encoder().bytes(tag).bytes(order.network()), order);
    out.uint(action.size(), 2).uint(order.signers().size(), 1);
    order.signers().forEach(party -> out.address(party.wallet()).address(party.key()));
    return out.bytes(action);
  }

  private static Encoder terms(Encoder out, Order order) {
    out.bytes(order.reference().bytes()).uint(Micros.of(order.deadline()), 8);
    return out.uint(order.memo().size(), 2);
  }
}
