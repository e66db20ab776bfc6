package tidewater;

import java.math.BigInteger;
import java.util.Arrays;
import org.bouncycastle.jcajce.provider.digest.SHA256;
import org.bouncycastle.jcajce.provider.digest.SHA512;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.BigIntegers;

/** A pass in the form that only one validator takes (docs/spec/formats.md). */
final class BoundPass {
  private static final Bytes TAG = Bytes.fromText("tidewater bound pass");
  private static final int SIZE = 32;
  private static final BigInteger GROUP_ORDER =
      new BigInteger("27742317777372353535851937790883648493").setBit(252);

  private BoundPass() {}

  /** The {@code audience} is that validator's voting key. */
  static Bytes of(Bytes pass, Bytes network, Bytes audience) {
    int cut = pass.array.length - SIZE;
    Bytes shown = Bytes.of(Arrays.copyOf(pass.array, cut));
    BigInteger secret = number(Arrays.copyOfRange(pass.array, cut, cut + SIZE));
    byte[] seed = new SHA256.Digest().digest(join(TAG, network, pass, audience).array);
    byte[] point = new byte[SIZE];
    Ed25519.generatePublicKey(seed, 0, point, 0);
    Bytes commitment = Bytes.of(point);
    BigInteger drawn = number(Arrays.copyOf(new SHA512.Digest().digest(seed), SIZE));
    BigInteger nonce = drawn.shiftRight(3).shiftLeft(3).clearBit(255).setBit(254);
    BigInteger challenge =
        number(new SHA512.Digest().digest(join(TAG, network, shown, commitment, audience).array));
    BigInteger response = nonce.add(challenge.multiply(secret)).mod(GROUP_ORDER);
    byte[] digits = reversed(BigIntegers.asUnsignedByteArray(SIZE, response));
    return join(shown, Bytes.of(digits), commitment, audience);
  }

  private static Bytes join(Bytes... parts) {
    var all = new Encoder();
    Arrays.stream(parts).forEach(all::bytes);
    return all.finish();
  }

  private static BigInteger number(byte[] littleEndian) {
    return new BigInteger(1, reversed(littleEndian));
  }

  private static byte[] reversed(byte[] digits) {
    return org.bouncycastle.util.Arrays.reverse(digits);
  }
}
