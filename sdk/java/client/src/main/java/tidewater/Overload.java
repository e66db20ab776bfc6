package tidewater;

/** Whether callers keep handing in more than the network has lately carried for them (F16). */
final class Overload {
  /** So many seconds of excess make an overload. One burst can fall into two. */
  private static final int SECONDS_TO_OVERLOAD = 3;

  private static final double EXCESS = 1.25;
  /** A lower capacity is believed after about 15 s. */
  private static final double FADING = 63.0 / 64;

  int handedIn;
  int receipts;
  long beganAtMs;
  /** The most receipts that a second without a crowd has lately brought. */
  private double carried;

  private long strain;

  Overload(long nowMs) {
    beganAtMs = nowMs;
  }

  boolean isOn() {
    return strain >= SECONDS_TO_OVERLOAD;
  }

  /** It was longer if the client was idle. In a crowd, f+1 validators have said "busy". */
  void endSecond(long nowMs, boolean isCrowded) {
    double seconds = (nowMs - beganAtMs) / 1000.0;
    if (!isCrowded) {
      carried = Math.max(carried, receipts / seconds);
    }
    // A stall shows nothing of the capacity.
    carried *= receipts > 0 ? FADING : 1;
    if (isCrowded && handedIn > EXCESS * Math.max(carried * seconds, receipts)) {
      strain = Math.min(strain + Math.min(receipts, 1), 2 * SECONDS_TO_OVERLOAD);
    } else {
      strain = Math.max(strain - (long) seconds, 0);
    }
    handedIn = 0;
    receipts = 0;
    beganAtMs = nowMs;
  }
}
