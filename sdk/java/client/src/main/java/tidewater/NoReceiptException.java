package tidewater;

import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** A transfer ended without a receipt. Only {@link Expired} makes it safe to sign anew. */
public abstract sealed class NoReceiptException extends Exception {
  private final TransferId id;

  private NoReceiptException(TransferId id, String why) {
    super("transfer " + id + ": " + why);
    this.id = id;
  }

  public TransferId id() {
    return id;
  }

  /**
   * Final for this transfer: it never took effect and never will. An order that a killed run has signed
   * under the same reference still can, until you {@link Outbox#cancel} that.
   */
  public static final class Expired extends NoReceiptException {
    private final int epoch;
    private final Map<Integer, Bytes> signatures;

    Expired(TransferId id, int epoch, Map<Integer, Bytes> signatures) {
      super(id, "expired without taking effect; it is safe to sign it anew");
      this.epoch = epoch;
      this.signatures = Map.copyOf(signatures);
    }

    public int epoch() {
      return epoch;
    }

    /** The proof: f+1 validators' verified signatures, by their index in that epoch. */
    public Map<Integer, Bytes> signatures() {
      return signatures;
    }
  }

  /**
   * f+1 validators call it invalid, or all that the client may ask. That is not signed, and some
   * faults can heal, so {@link Client#resolve} the id before signing anew. After {@code
   * wrong_network}, do that on the network for which it was signed: it may have been paid there.
   *
   * <p>The reason is {@code busy} if it has found no room for 15 s while others have, or at once in
   * a lasting overload. It may still be paid. Send the same transfer again, and fewer at once.
   *
   * <p>An {@link Outbox} also throws it for a rejection that has left the reference free.
   * Correct the cause, and use the same reference again.
   */
  public static final class Refused extends NoReceiptException {
    private static final Map<String, String> ADVICE =
        Map.of(
            "wrong_network", ": it is for another, and only that one can tell its outcome; check the genesis",
            "no_account", ": the wallet has no account in that currency, so fund it first",
            "upgrading", ": the members must first raise the protocol version");

    private final String reason;
    private final transient Receipt receipt;

    Refused(TransferId id, String reason) {
      this(id, reason, null);
    }

    Refused(Receipt rejected) {
      this(rejected.id(), rejected.outcome().name().toLowerCase(Locale.ROOT), rejected);
    }

    private Refused(TransferId id, String reason, Receipt receipt) {
      super(id, "refused as " + reason + ADVICE.getOrDefault(reason, ""));
      this.reason = reason;
      this.receipt = receipt;
    }

    /** That of a rejection which has left the reference free. */
    public Optional<Receipt> receipt() {
      return Optional.ofNullable(receipt);
    }

    /** One of the names in docs/spec/api.md. */
    public String reason() {
      return reason;
    }
  }

  /** Final: this other transfer has used up the reference. Nothing more was paid. */
  public static sealed class ReferenceInUse extends NoReceiptException {
    ReferenceInUse(TransferId id) {
      this(id, "it has the same reference, and other contents");
    }

    ReferenceInUse(TransferId id, String why) {
      super(id, why);
    }
  }

  /** Final: this note has used up the reference, so nothing is paid under it. */
  public static final class Cancelled extends ReferenceInUse {
    Cancelled(TransferId id) {
      super(id, "this note has used up the reference; to pay, use a new one");
    }
  }

  /** It may have taken effect. Do not sign anew: submit or resolve it again. */
  public static final class Unknown extends NoReceiptException {
    Unknown(TransferId id) {
      this(id, "the outcome is not known yet; ask again before signing anew");
    }

    Unknown(TransferId id, String why) {
      super(id, why);
    }
  }
}
