package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.bouncycastle.crypto.bls.BLS12_381G2Point;

/**
 * One epoch's validators and rules: the one place that knows which keys verify an answer, and how
 * many must sign it.
 */
final class Committee {
  static final int SIGNATURE_SIZE = 96;
  static final int KEY_SIZE = 96;

  private static final String[] RESULTS_FIELDS = {
    "height", "block", "timestamp", "date",
    "first_position", "entry_count", "root", "basis", "epoch"
  };
  /** A member may have corrected a mistake or two before it moves. */
  private static final int FORMER_URLS = 3;

  private static final int REMEMBERED_RESULTS = 1024;
  private static final int REMEMBERED_KEYS = 4096;
  /** Decoding a key takes milliseconds, and most keys last for many epochs. */
  private static final Map<Bytes, BLS12_381G2Point> DECODED = new ConcurrentHashMap<>();

  private final Bytes network;
  private final int epoch;
  /** The time of the last block of the epoch before, or 0. */
  final long beganMicros;

  private final boolean hasSeals;
  final boolean hasBooks;
  final boolean entersSeizures;
  final boolean keepsRejections;
  final boolean hasBoundPasses;
  private final List<Bytes> keys = new ArrayList<>();
  private final Map<Address, String> urls = new LinkedHashMap<>();
  private final Map<String, Currency> currencies = new LinkedHashMap<>();
  private final List<Currency> unenteredSeizures = new ArrayList<>();
  private final Duration maxDeadlineAhead;
  private final List<Slot> verified = Stream.generate(Slot::new).limit(REMEMBERED_RESULTS).toList();

  /** The statement, the signers and the signature of the seal that was verified last. */
  private volatile List<?> sealed = List.of();

  private static final class Slot {
    Bytes statement;
    JsonNode certified;
  }

  /** From genesis, or from a handover that has been verified. */
  Committee(Bytes network, int epoch, JsonNode configuration, long beganMicros) {
    this.beganMicros = beganMicros;
    this.network = network;
    this.epoch = epoch;
    hasSeals = Json.number(configuration.path("version")) > 1;
    hasBooks = Json.number(configuration.path("version")) > 6;
    entersSeizures = Json.number(configuration.path("version")) > 7;
    keepsRejections = Json.number(configuration.path("version")) > 5;
    hasBoundPasses = Json.number(configuration.path("version")) > 5;
    for (JsonNode member : configuration.path("validators")) {
      keys.add(Json.bytes(member.path("public_key"), KEY_SIZE));
      urls.put(Json.address(member.path("governance_key")), Json.text(member.path("client_url")));
    }
    InvalidProofException.unless(
        !keys.isEmpty() && Math.min(Set.copyOf(keys).size(), urls.size()) == keys.size(),
        "there must be validators, each with keys of its own");
    for (JsonNode node : configuration.path("currencies")) {
      Currency currency = Configuration.currency(node);
      currencies.put(currency.code(), currency);
      if (!entersSeizures && configuration.path("parameters").path("issuer_seizes_" + currency.code()).asLong() == 1) {
        unenteredSeizures.add(currency);
      }
    }
    maxDeadlineAhead =
        Duration.ofMillis(Json.number(configuration.at("/parameters/max_deadline_ahead_ms")));
  }

  Bytes network() {
    return network;
  }

  int epoch() {
    return epoch;
  }

  /** Whether it signs seals, and a results root in its handover. */
  boolean hasSeals() {
    return hasSeals;
  }

  /** Their governance keys, in the order of their indices. */
  List<Address> members() {
    return List.copyOf(urls.keySet());
  }

  /** Null for one who is no member. */
  /** Newest first, those that it has published with its present key, and nobody has now. */
  List<String> formerUrlsOf(Address member, List<Committee> earlier) {
    Bytes key = votingKeyOf(member);
    var former = new ArrayList<String>();
    for (int epoch = earlier.size() - 1; epoch >= 0 && former.size() < FORMER_URLS; epoch--) {
      Committee then = earlier.get(epoch);
      int index = then.keys.indexOf(key);
      String url = index < 0 ? null : then.urlOf(then.members().get(index));
      if (url != null && !urls.containsValue(url) && !former.contains(url)) {
        former.add(url);
      }
    }
    return former;
  }

  Bytes votingKeyOf(Address member) {
    return keys.get(members().indexOf(member));
  }

  String urlOf(Address member) {
    return urls.get(member);
  }

  Map<String, Currency> currencies() {
    return currencies;
  }

  /** The currencies of which a seizure by this wallet may be in no book. */
  List<String> unenteredSeizuresBy(Address wallet) {
    return unenteredSeizures.stream().filter(it -> it.issuer().equals(wallet)).map(Currency::code).toList();
  }

  Duration maxDeadlineAhead() {
    return maxDeadlineAhead;
  }

  /** f+1: the fewest validators among which one is sure to be honest. */
  int oneHonest() {
    return (keys.size() - 1) / 3 + 1;
  }

  /** 2f+1 of 3f+1: the fewest of which any two sets share an honest validator. */
  int quorum() {
    return (keys.size() + oneHonest() - 1) / 2 + 1;
  }

  /** The bytes that a validator signs to make a statement, which begins with its kind. */
  Bytes message(Bytes statement) {
    return new Encoder().bytes(network).uint(epoch, 4).bytes(statement).finish();
  }

  /** The signature in {@code share}, if it is that member's on the statement. */
  Bytes checkShare(Bytes statement, Address member, JsonNode share) {
    Bytes signature = Json.bytes(share.path("signature"), SIGNATURE_SIZE);
    check(statement, List.of((long) members().indexOf(member)), signature);
    return signature;
  }

  /** Checks the {@code signers} and the {@code signature} that come with a statement. */
  Set<Long> checkCertificate(Bytes statement, JsonNode certified, int requiredSigners) {
    Set<Long> signers = signersOf(certified);
    InvalidProofException.unless(signers.size() >= requiredSigners, "too few validators signed");
    check(statement, signers, Json.bytes(certified.path("signature"), SIGNATURE_SIZE));
    return signers;
  }

  /** Checks a seal once, for all the old blocks that lie under it. */
  Set<Long> checkSeal(Bytes statement, JsonNode certified) {
    Set<Long> signers = signersOf(certified);
    List<?> seal = List.of(statement, signers, Json.bytes(certified.path("signature")));
    if (!seal.equals(sealed)) {
      checkCertificate(statement, certified, quorum());
      sealed = seal;
    }
    return signers;
  }

  private static Set<Long> signersOf(JsonNode certified) {
    Set<Long> signers = new TreeSet<>();
    Json.list(certified.path("signers")).forEach(signer -> signers.add(Json.number(signer)));
    return signers;
  }

  /**
   * Checks a block's results once, for all of its receipts: that takes tens of milliseconds.
   *
   * <p>Returns the certificate that was really checked. A true statement may come again with a
   * forged signature, and a receipt must convince whoever sees it next. It holds each signer
   * once, and nothing else that a liar has added.
   */
  JsonNode checkResults(Bytes statement, long height, boolean isCommitted, JsonNode certified) {
    Slot slot = verified.get(Math.floorMod(2 * height + (isCommitted ? 0 : 1), verified.size()));
    synchronized (slot) {
      if (!statement.equals(slot.statement)) {
        // One honest validator can say that a block is final, but it takes a quorum to make it so.
        var signers = checkCertificate(statement, certified, isCommitted ? oneHonest() : quorum());
        slot.certified = verifiedPart(certified, signers);
        slot.statement = statement;
      }
      return slot.certified;
    }
  }

  static ObjectNode verifiedPart(JsonNode certified, Set<Long> signers) {
    var kept = Json.only(certified, "signature");
    kept.set("statement", Json.only(certified.path("statement"), RESULTS_FIELDS));
    signers.forEach(kept.putArray("signers")::add);
    return kept;
  }

  private void check(Bytes statement, Collection<Long> signers, Bytes signature) {
    InvalidProofException.unless(
        signers.stream().allMatch(signer -> 0 <= signer && signer < keys.size()),
        "a signer is not a validator");
    var theirKeys = signers.stream().map(signer -> decode(keys.get(signer.intValue()))).toList();
    InvalidProofException.unless(
        Bls.verify(theirKeys, message(statement), signature, Bls.SIGNATURE_SUITE),
        "the signature is not that of the validators of epoch " + epoch);
  }

  /** For a founder. The committee that admits a later member has checked its proof. */
  static void checkPossession(JsonNode member) {
    Bytes key = Json.bytes(member.path("public_key"), KEY_SIZE);
    Bytes proof = Json.bytes(member.path("proof_of_possession"), SIGNATURE_SIZE);
    InvalidProofException.unless(
        Bls.verify(List.of(decode(key)), key, proof, Bls.POSSESSION_SUITE),
        Json.text(member.path("name")) + " has not proven that it holds its key");
  }

  private static BLS12_381G2Point decode(Bytes key) {
    if (DECODED.size() >= REMEMBERED_KEYS) {
      DECODED.clear();
    }
    try {
      return DECODED.computeIfAbsent(key, Bls::publicKey);
    } catch (IllegalArgumentException error) {
      throw new InvalidProofException("the public key " + key + " is not valid");
    }
  }
}
