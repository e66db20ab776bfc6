package tidewater;

import java.util.Map;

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

  /** Final: it never took effect and never will. */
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
   */
  public static final class Refused extends NoReceiptException {
    private static final String ASK_ITS_OWN =
        ": it is for another, and only that one can tell its outcome; check the genesis";

    private final String reason;

    Refused(TransferId id, String reason) {
      super(id, "refused as " + reason + (reason.equals("wrong_network") ? ASK_ITS_OWN : ""));
      this.reason = reason;
    }

    /** One of the names in docs/api.md. */
    public String reason() {
      return reason;
    }
  }

  /** This other transfer holds the same reference. Nothing more was paid. */
  public static final class ReferenceInUse extends NoReceiptException {
    ReferenceInUse(TransferId id) {
      super(id, "it has the same reference, and other contents");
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
