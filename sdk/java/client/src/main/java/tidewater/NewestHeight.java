package tidewater;

/**
 * The greatest height in any receipt that has lately been verified. An answer from before an older
 * one is refused for its age, and {@code accept-loss} may have taken the log back below that.
 */
final class NewestHeight {
  private long height;
  private long seenNanos = System.nanoTime();

  synchronized long get() {
    return System.nanoTime() - seenNanos < Reads.MAX_AGE.toNanos() ? height : 0;
  }

  synchronized void note(long verified) {
    if (verified > get()) {
      height = verified;
      seenNanos = System.nanoTime();
    }
  }
}
