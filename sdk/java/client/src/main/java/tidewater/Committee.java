package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.bouncycastle.crypto.bls.BLS12_381G2Point;

/** The one place that knows which keys verify an answer, and how many must sign it. */
final class Committee {
  static final int SIGNATURE_SIZE = 96;
  static final int KEY_SIZE = 96;

  private static final int EPOCH = 0;
  private static final int REMEMBERED_RESULTS = 1024;

  private final Bytes network;
  private final List<BLS12_381G2Point> keys;
  private final List<Slot> verified = Stream.generate(Slot::new).limit(REMEMBERED_RESULTS).toList();
  private final AtomicLong newestHeight = new AtomicLong();

  private static final class Slot {
    Bytes statement;
    JsonNode certified;
  }

  /** Checks that each member of genesis has a key of its own, and holds it. */
  Committee(Bytes network, JsonNode members) {
    var all = new ArrayList<JsonNode>();
    members.forEach(all::add);
    this.network = network;
    this.keys = all.parallelStream().map(Committee::provenKey).toList();
    long distinct = all.stream().map(it -> Json.bytes(it.path("public_key"))).distinct().count();
    InvalidProofException.unless(
        !keys.isEmpty() && distinct == keys.size(),
        "genesis must list validators, each with a key of its own");
  }

  /** f+1: the fewest validators among which one is sure to be honest. */
  int oneHonest() {
    return (keys.size() - 1) / 3 + 1;
  }

  /** 2f+1 of 3f+1: the fewest of which any two sets share an honest validator. */
  int quorum() {
    return (keys.size() + oneHonest() - 1) / 2 + 1;
  }

  /** The greatest height in any receipt that has been verified. */
  long newestHeight() {
    return newestHeight.get();
  }

  /** The bytes that a validator signs to make a statement, which begins with its kind. */
  Bytes message(Bytes statement) {
    return new Encoder().bytes(network).uint(EPOCH, 4).bytes(statement).finish();
  }

  /** The signature in {@code share}, if it is that validator's on the statement. */
  Bytes checkShare(Bytes statement, int validator, JsonNode share) {
    Bytes signature = Json.bytes(share.path("signature"), SIGNATURE_SIZE);
    check(statement, List.of((long) validator), signature);
    return signature;
  }

  /** Checks the {@code signers} and the {@code signature} that come with a statement. */
  void checkCertificate(Bytes statement, JsonNode certified, int requiredSigners) {
    Set<Long> signers = new HashSet<>();
    Json.list(certified.path("signers")).forEach(signer -> signers.add(Json.number(signer)));
    InvalidProofException.unless(signers.size() >= requiredSigners, "too few validators signed");
    check(statement, signers, Json.bytes(certified.path("signature"), SIGNATURE_SIZE));
  }

  /**
   * Checks a block's results once, for all of its receipts: that takes tens of milliseconds.
   *
   * <p>Returns the certificate that was really checked. A true statement may come again with a
   * forged signature, and a receipt must convince whoever sees it next.
   */
  JsonNode checkResults(Bytes statement, long height, boolean isCommitted, JsonNode certified) {
    Slot slot = verified.get(Math.floorMod(2 * height + (isCommitted ? 0 : 1), verified.size()));
    synchronized (slot) {
      if (!statement.equals(slot.statement)) {
        // One honest validator can say that a block is final, but it takes a quorum to make it so.
        checkCertificate(statement, certified, isCommitted ? oneHonest() : quorum());
        slot.statement = statement;
        slot.certified = certified.deepCopy();
        newestHeight.accumulateAndGet(height, Math::max);
      }
      return slot.certified;
    }
  }

  private void check(Bytes statement, Collection<Long> signers, Bytes signature) {
    InvalidProofException.unless(
        signers.stream().allMatch(signer -> 0 <= signer && signer < keys.size()),
        "a signer is not a validator");
    var theirKeys = signers.stream().map(signer -> keys.get(signer.intValue())).toList();
    InvalidProofException.unless(
        Bls.verify(theirKeys, message(statement), signature, Bls.SIGNATURE_SUITE),
        "the signature is not that of this network's validators");
  }

  private static BLS12_381G2Point provenKey(JsonNode member) {
    Bytes bytes = Json.bytes(member.path("public_key"), KEY_SIZE);
    Bytes proof = Json.bytes(member.path("proof_of_possession"), SIGNATURE_SIZE);
    String name = Json.text(member.path("name"));
    try {
      BLS12_381G2Point key = Bls.publicKey(bytes);
      InvalidProofException.unless(
          Bls.verify(List.of(key), bytes, proof, Bls.POSSESSION_SUITE),
          name + " has not proven that it holds its key");
      return key;
    } catch (IllegalArgumentException error) {
      throw new InvalidProofException("the public key of " + name + " is not valid");
    }
  }
}
