package tidewater;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.bouncycastle.crypto.bls.BLS12_381G1;
import org.bouncycastle.crypto.bls.BLS12_381G2;
import org.bouncycastle.crypto.bls.BLS12_381G2Point;
import org.bouncycastle.crypto.bls.BLS12_381Pairing;
import org.bouncycastle.crypto.bls.BLS12_381Serialization;
import org.bouncycastle.crypto.bls.BLS12_381SubgroupCheck;
import org.bouncycastle.crypto.bls.Fp12Element;
import org.bouncycastle.crypto.hash2curve.HashToCurveProfile;
import org.bouncycastle.crypto.hash2curve.HashToEllipticCurve;
import org.bouncycastle.math.ec.ECCurve;
import org.bouncycastle.math.ec.ECPoint;

/** BLS12-381 with signatures in G1. Bouncy Castle's own signer has them in G2. */
final class Bls {
  static final String SIGNATURE_SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
  static final String POSSESSION_SUITE = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
  /** The time that this thread has spent in {@link #verify}. */
  static final ThreadLocal<Long> SPENT_NS = ThreadLocal.withInitial(() -> 0L);

  private static final ECCurve CURVE = BLS12_381G1.createCurve();
  private static final int COORDINATE_BYTES = 48;

  private Bls() {}

  /** Throws IllegalArgumentException unless this is a point of the group, other than zero. */
  static BLS12_381G2Point publicKey(Bytes compressed) {
    BLS12_381G2Point key = BLS12_381Serialization.decompressG2(compressed.array);
    if (key.isInfinity() || !BLS12_381SubgroupCheck.isInG2Subgroup(key)) {
      throw new IllegalArgumentException("not a public key");
    }
    return key;
  }

  /** Whether {@code signature} is the sum of these keys' signatures on {@code message}. */
  static boolean verify(List<BLS12_381G2Point> keys, Bytes message, Bytes signature, String suite) {
    long began = System.nanoTime();
    ECPoint point;
    try {
      point = CURVE.validatePoint(coordinate(signature, 0), coordinate(signature, 1));
    } catch (IllegalArgumentException notOnTheCurve) {
      return false;
    }
    BLS12_381G2Point joint = keys.stream().reduce(BLS12_381G2Point.INFINITY, BLS12_381G2Point::add);
    if (joint.isInfinity() || !BLS12_381SubgroupCheck.isInG1Subgroup(point)) {
      return false;
    }
    var profile = HashToCurveProfile.BLS12_381_G1_XMD_SHA_256_SSWU_RO;
    ECPoint hashed = HashToEllipticCurve.getInstance(profile, suite).hashToCurve(message.array);
    ECPoint[] left = {point, hashed.negate()};
    BLS12_381G2Point[] right = {BLS12_381G2.getGenerator(), joint};
    boolean isSigned = BLS12_381Pairing.multiPair(left, right).equals(Fp12Element.ONE);
    SPENT_NS.set(SPENT_NS.get() + System.nanoTime() - began);
    return isSigned;
  }

  /** The sum of signatures that have been verified. */
  static Bytes aggregate(Collection<Bytes> signatures) {
    var points = signatures.stream().map(it -> CURVE.createPoint(coordinate(it, 0), coordinate(it, 1)));
    byte[] tagged = points.reduce(CURVE.getInfinity(), ECPoint::add).getEncoded(false);
    return new Bytes(Arrays.copyOfRange(tagged, 1, tagged.length));
  }

  private static BigInteger coordinate(Bytes point, int index) {
    return new BigInteger(1, point.array, index * COORDINATE_BYTES, COORDINATE_BYTES);
  }
}
