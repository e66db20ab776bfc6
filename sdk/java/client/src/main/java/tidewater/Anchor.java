package tidewater;

import static tidewater.InvalidProofException.unless;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.List;
import java.util.Set;

/** Old results that lie under the root of a seal or a handover. */
final class Anchor {
  private static final int RESULTS_LEAF = 2;
  private static final int SEAL = 12;
  private static final Bytes NO_SIGNATURE = Bytes.of(new byte[Committee.SIGNATURE_SIZE]);

  private Anchor() {}

  /** Only such a proof outlasts its epoch. */
  static boolean isUnderHandover(JsonNode certified) {
    return certified.has("anchor") && !certified.get("anchor").has("seal");
  }

  /** Gives {@code certified}, without anything that a liar has added. */
  static JsonNode check(JsonNode certified, Committee committee, Chain chain) {
    JsonNode block = certified.path("statement");
    JsonNode path = certified.at("/anchor/path");
    var leaf = new Encoder().uint(RESULTS_LEAF, 1).bytes(Receipt.encodeResults(block));
    Bytes root = Merkle.root(leaf.finish().sha256(), path);
    var anchor = Json.MAPPER.createObjectNode();
    anchor.set("path", Json.only(path, "siblings", "left_sides"));

    JsonNode holder;
    Set<Long> signers = Set.of();
    if (isUnderHandover(certified)) {
      int place = committee.epoch() - 1;
      holder = place < 0 ? MissingNode.getInstance() : chain.handovers().get(place).get("statement");
      unless(holder.has("results_root"), "no handover with a root began the proof's epoch");
      unless(
          Json.list(certified.path("signers")).isEmpty()
              && Json.bytes(certified.path("signature")).equals(NO_SIGNATURE),
          "a proof under a handover has no signers");
    } else {
      holder = Json.exactly(5, certified.at("/anchor/seal"));
      unless(committee.hasSeals(), "version 1 has no seals");
      signers = committee.checkSeal(seal(holder, committee), certified);
      anchor.set("seal", holder);
    }
    unless(
        Json.text(block.path("basis")).equals("committed")
            && root.equals(Json.bytes(holder.path("results_root"))),
        "the results are not under the root of the seal or the handover");
    return Committee.verifiedPart(certified, signers).set("anchor", anchor);
  }

  private static Bytes seal(JsonNode seal, Committee committee) {
    var out = new Encoder().uint(SEAL, 1);
    out.uint(Json.number(seal.path("cut")), 8).uint(Json.number(seal.path("height")), 8);
    for (String name : List.of("checkpoint", "history_root", "results_root")) {
      out.bytes(Json.bytes(seal.path(name), Merkle.HASH_SIZE));
    }
    return out.uint(committee.epoch(), 4).finish();
  }
}
