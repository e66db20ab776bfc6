package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;

/** Paths in hash trees. */
final class Merkle {
  static final int HASH_SIZE = 32;

  private static final int INNER = 1;
  private static final int MAX_SIBLINGS = 64;

  private Merkle() {}

  static Bytes root(Bytes leaf, JsonNode path) {
    JsonNode siblings = Json.list(path.path("siblings"));
    BigInteger leftSides = Json.unsigned(path.path("left_sides"), MAX_SIBLINGS);
    InvalidProofException.unless(
        siblings.size() <= MAX_SIBLINGS && leftSides.bitLength() <= siblings.size(),
        "the path is malformed");
    Bytes node = leaf;
    for (int depth = 0; depth < siblings.size(); depth++) {
      Bytes sibling = Json.bytes(siblings.get(depth), HASH_SIZE);
      boolean isLeft = leftSides.testBit(depth);
      var pair = new Encoder().uint(INNER, 1).bytes(isLeft ? sibling : node);
      node = pair.bytes(isLeft ? node : sibling).finish().sha256();
    }
    return node;
  }
}
