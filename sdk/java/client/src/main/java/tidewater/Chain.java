package tidewater;

import static tidewater.InvalidProofException.unless;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Verified handovers from genesis on. It never changes: {@link #extended} gives a longer one. */
record Chain(List<Committee> committees, List<JsonNode> handovers, List<Bytes> hashes) {
  private static final int HANDOVER = 11;

  Chain(Committee founders) {
    this(List.of(founders), List.of(), List.of());
  }

  Committee newest() {
    return committees.get(committees.size() - 1);
  }

  /** The one whose rules the block at this height was executed by. */
  Committee committeeAt(long height) {
    var ended = handovers.stream().filter(it -> Json.number(it.at("/statement/last/height")) < height);
    return committees.get((int) ended.count());
  }

  /** Verifies those that begin later epochs than the newest, and ignores the others. */
  Chain extended(JsonNode page) {
    var longer =
        new Chain(new ArrayList<>(committees), new ArrayList<>(handovers), new ArrayList<>(hashes));
    for (JsonNode certified : Json.list(page)) {
      if (Json.epoch(certified.path("statement")) > newest().epoch()) {
        longer.append(certified.deepCopy());
      }
    }
    return longer;
  }

  /** The verified chain up to the first of these that differs from ours for its epoch, or null. */
  Chain rivalIn(JsonNode page, int afterEpoch) {
    for (JsonNode certified : page) {
      JsonNode theirs = certified.path("statement");
      int before = Json.epoch(theirs) - 1;
      boolean isKnown = afterEpoch <= before && before < handovers.size();
      if (isKnown && !encode(theirs).equals(encode(handovers.get(before).get("statement")))) {
        var earlier = committees.subList(0, before + 1);
        var shared = new Chain(earlier, handovers.subList(0, before), hashes.subList(0, before));
        return shared.extended(Json.MAPPER.createArrayNode().add(certified));
      }
    }
    return null;
  }

  /** The committee of any known epoch, if it was in office for this block and transfer. */
  Committee signersOf(JsonNode block, TransferId id) {
    int epoch = Json.epoch(block);
    unless(epoch < committees.size(), "the handovers up to epoch " + epoch + " are missing");
    Committee committee = committees.get(epoch);
    if (epoch < handovers.size()) {
      JsonNode last = handovers.get(epoch).at("/statement/last");
      Instant end = Json.time(last.path("timestamp"));
      unless(
          Json.number(block.path("height")) <= Json.number(last.path("height"))
              && !Json.time(block.path("timestamp")).isAfter(end),
          "epoch " + epoch + " had ended before this block");
      unless(
          !id.deadline().isAfter(end.plus(committee.maxDeadlineAhead())),
          "epoch " + epoch + " had ended before this transfer was made");
    }
    return committee;
  }

  /** A handover's bytes, without the kind. */
  static Bytes encode(JsonNode handover) {
    boolean hasRoot = handover.has("results_root");
    JsonNode configuration =
        Json.exactly(4, Json.exactly(hasRoot ? 4 : 3, handover).path("configuration"));
    var out = new Encoder();
    if (hasRoot) {
      out.uint(0, 4).bytes(Json.bytes(handover.get("results_root"), Merkle.HASH_SIZE));
    }
    return out.uint(Json.epoch(handover), 4)
        .bytes(encodeLast(handover.path("last")))
        .bytes(Configuration.encodeRules(configuration))
        .bytes(Configuration.encodeMembers(configuration))
        .finish();
  }

  static Bytes statement(Bytes encoded) {
    return new Encoder().uint(HANDOVER, 1).bytes(encoded).finish();
  }

  private void append(JsonNode certified) {
    Committee ending = newest();
    JsonNode handover = Json.exactly(3, certified).path("statement");
    int epoch = ending.epoch() + 1;
    unless(Json.epoch(handover) == epoch, "the handover to epoch " + epoch + " is missing");
    unless(
        handover.has("results_root") == ending.hasSeals(),
        "the handover's results root does not fit its signers' version");
    Bytes encoded = encode(handover);
    var signers = ending.checkCertificate(statement(encoded), certified, ending.quorum());
    unless(signers.size() == certified.path("signers").size(), "a signer is listed twice");
    committees.add(new Committee(ending.network(), epoch, handover.path("configuration"), Json.number(handover.path("last").path("timestamp"))));
    handovers.add(certified);
    var named = new Encoder().text("tidewater handover").bytes(ending.network());
    Bytes previous = hashes.isEmpty() ? Bytes.of(new byte[32]) : hashes.get(hashes.size() - 1);
    hashes.add(named.bytes(previous).bytes(encoded).finish().sha256());
  }

  private static Bytes encodeLast(JsonNode last) {
    return Receipt.encodeResults(Json.exactly(last.has("date") ? 7 : 6, last));
  }
}
