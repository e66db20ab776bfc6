package tidewater;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/**
 * Everything that the parties of a transfer sign. {@link Client} makes orders.
 *
 * @param deadline the latest time of a block in which it can take effect
 * @param memo public, and kept for ever: put no personal data here
 * @param claims the keys that it uses up. An {@link Outbox} adds them. A co-signer should look for any
 *     of its own wallet
 */
public record Order(
    Bytes network,
    Reference reference,
    Instant deadline,
    Bytes memo,
    List<Party> signers,
    Action action,
    List<Claim> claims) {
  public static final int MAX_MEMO_BYTES = 4096;
  public static final int MAX_SIGNERS = 16;
  static final int NETWORK_SIZE = 16;

  /** A wallet that must sign, and the key that it signs with. */
  public record Party(Address wallet, Address key) {}

  public Order {
    network.sized(NETWORK_SIZE);
    deadline = deadline.truncatedTo(ChronoUnit.MICROS);
    signers = List.copyOf(signers);
    claims = List.copyOf(claims);
    if (claims.size() > Claim.MOST_IN_AN_ORDER) {
      throw new IllegalArgumentException("an order has at most " + Claim.MOST_IN_AN_ORDER + " claims");
    }
    if (memo.size() > MAX_MEMO_BYTES) {
      throw new IllegalArgumentException("a memo has at most " + MAX_MEMO_BYTES + " bytes");
    }
    if (signers.isEmpty() || signers.size() > MAX_SIGNERS) {
      throw new IllegalArgumentException("an order has from 1 to " + MAX_SIGNERS + " signers");
    }
  }

  /** Without claims. */
  public Order(
      Bytes network, Reference reference, Instant deadline, Bytes memo, List<Party> signers, Action action) {
    this(network, reference, deadline, memo, signers, action, List.of());
  }

  Order withClaims(List<Claim> claims) {
    return new Order(network, reference, deadline, memo, signers, action, claims);
  }

  public Order withReference(Reference reference) {
    return new Order(network, reference, deadline, memo, signers, action, claims);
  }

  public Order withDeadline(Instant deadline) {
    return new Order(network, reference, deadline, memo, signers, action, claims);
  }

  public Order withMemo(Bytes memo) {
    return new Order(network, reference, deadline, memo, signers, action, claims);
  }

  /** With these keys of its policy to sign for {@code wallet}, in place of those that it lists. */
  public Order withKeys(Address wallet, Address... keys) {
    var parties = new ArrayList<Party>();
    List.of(keys).stream().distinct().forEach(key -> parties.add(new Party(wallet, key)));
    signers.stream().filter(it -> !it.wallet.equals(wallet)).forEach(parties::add);
    if (action instanceof Action.Change it
        && (it.setting() instanceof Setting.SigningKey
            || it.setting() instanceof Setting.RecoveryKey)) {
      parties.add(signers.get(signers.size() - 1)); // A new key stays last.
    }
    return new Order(network, reference, deadline, memo, parties, action, claims);
  }

  /** With the signatures of these keys. Any others can be added to the result later. */
  public Transfer signedBy(Signer... keys) {
    Transfer transfer = new Transfer(this, Layout.encode(this));
    for (Signer key : keys) {
      transfer = transfer.signedBy(key);
    }
    return transfer;
  }
}
