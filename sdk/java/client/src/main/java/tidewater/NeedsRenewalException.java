package tidewater;

/** A saved receipt may be genuine, but its signers have retired. {@link Client#resolve} renews it. */
public final class NeedsRenewalException extends InvalidProofException {
  NeedsRenewalException(int epoch) {
    super(
        "it is signed in epoch "
            + epoch
            + ", which has ended: retired keys prove nothing, so renew it with Client.resolve");
  }
}
