package tidewater;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tidewater.InvalidProofException.unless;
import static tidewater.Merkle.HASH_SIZE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;

/** A transfer's final outcome. There is no way to make one but to verify it. */
public final class Receipt {
  private static final int RESULTS = 6;
  private static final int LEAF = 0;
  private static final int CODES_PER_LEG = 32;

  private final TransferId id;
  private final long position;
  private final Outcome outcome;
  private final int leg;
  private final ObjectNode inclusion;
  private final JsonNode results;
  private final Chain chain;

  private Receipt(JsonNode proof, TransferId id, Committee committee, Chain chain) {
    this.chain = chain;
    this.id = id;
    JsonNode entry = proof.path("inclusion").path("entry");
    JsonNode path = proof.path("inclusion").path("path");
    unless(Json.bytes(entry.path("id")).equals(id.bytes()), "the receipt is for another transfer");
    position = Json.number(entry.path("position"));
    JsonNode said = entry.path("outcome");
    boolean isApplied = "applied".equals(said.textValue());
    outcome = isApplied ? Outcome.APPLIED : Outcome.rejection(Json.text(said.path("rejected")));
    leg = isApplied ? 0 : Json.unsigned(said.path("leg"), 3).intValue();

    JsonNode block = proof.path("results").path("statement");
    long offset = position - Json.number(block.path("first_position"));
    boolean isInBlock = 0 <= offset && offset < Json.number(block.path("entry_count"));
    unless(
        isInBlock && Merkle.root(leaf(), path).equals(Json.bytes(block.path("root"))),
        "the entry is not among the signed results");
    long height = Json.number(block.path("height"));
    JsonNode certified = proof.path("results");
    results =
        certified.has("anchor")
            ? Anchor.check(certified, committee, chain)
            : committee.checkResults(statement(block), height, isCommitted(block), certified);

    var kept = Json.only(entry, "id", "position");
    kept.set("outcome", isApplied ? said : Json.only(said, "rejected", "leg"));
    inclusion = Json.MAPPER.createObjectNode().set("entry", kept);
    inclusion.set("path", Json.only(path, "siblings", "left_sides"));
  }

  /**
   * Checks that {@code json} proves the outcome of the transfer {@code id}. It needs no network.
   *
   * <p>It reads the handovers that clients of {@code genesis} have kept. If one with a results root
   * comes after the receipt's signers, this throws {@link NeedsRenewalException}. If the proof has
   * another valid handover than a known one, this throws {@link ForgeryException}: either may be true.
   */
  public static Receipt verify(String json, TransferId id, Genesis genesis) {
    return verify(json, id, new Epochs(genesis));
  }

  /** The same, but the handovers that are known come before the receipt's own. */
  public static Receipt verify(String json, TransferId id, Epochs known) {
    known.checkNoForgery();
    JsonNode proof = Json.parse(json.getBytes(UTF_8));
    Chain chain = proof.has("handovers") ? known.extendedByFile(proof.get("handovers")) : known.chain();
    unless(known.isTrusted(chain), "the handovers do not include the trusted one");
    Committee committee = chain.signersOf(proof.at("/results/statement"), id);
    var receipt = new Receipt(proof, id, committee, chain);
    var later = chain.handovers().stream().skip(committee.epoch());
    boolean isRetired = later.anyMatch(it -> it.get("statement").has("results_root"));
    if (isRetired && !Anchor.isUnderHandover(receipt.results)) {
      throw new NeedsRenewalException(committee.epoch());
    }
    return receipt;
  }

  /** A validator's new answer, which the newest committee must have signed. */
  static Receipt answered(JsonNode proof, TransferId id, Epochs epochs) {
    var receipt = new Receipt(proof, id, epochs.judgeOf(epochOf(proof)), epochs.chain());
    epochs.newestHeight.note(receipt.height());
    return receipt;
  }

  /** The epoch that an unverified receipt names. */
  static int epochOf(JsonNode proof) {
    return Json.epoch(proof.path("results").path("statement"));
  }

  public TransferId id() {
    return id;
  }

  /** Its place in the log. */
  public long position() {
    return position;
  }

  public Outcome outcome() {
    return outcome;
  }

  public boolean isApplied() {
    return outcome == Outcome.APPLIED;
  }

  /** For a rejection, the first leg that failed, counted from 0. */
  public int leg() {
    return leg;
  }

  public long height() {
    return Json.number(results.path("statement").path("height"));
  }

  /** When it took effect, by the validators' clocks. */
  public Instant date() {
    return Json.date(results.path("statement"));
  }

  /** The ledger's time, which judges deadlines. To show people, use {@link #date}. */
  public Instant time() {
    return Json.time(results.path("statement").path("timestamp"));
  }

  /** The epoch in which this proof was given. */
  public int epoch() {
    return Json.epoch(results.path("statement"));
  }

  /** Whether this proof outlasts every handover. Otherwise, renew it after the next. */
  public boolean isLasting() {
    return Anchor.isUnderHandover(results);
  }

  /** The proof with its handovers, to store or to show to anyone who has genesis. */
  public String toJson() {
    ObjectNode proof = withoutHandovers();
    // It must verify with these alone, even if its signers have handed over just now.
    int end = Anchor.isUnderHandover(results) ? chain.handovers().size() : epoch();
    proof.putArray("handovers").addAll(chain.handovers().subList(0, end));
    return proof.toString();
  }

  @Override
  public String toString() {
    return outcome + " at position " + position;
  }

  ObjectNode withoutHandovers() {
    ObjectNode proof = Json.MAPPER.createObjectNode().set("inclusion", inclusion);
    return proof.set("results", results);
  }

  Bytes leaf() {
    var out = new Encoder().uint(LEAF, 1).bytes(id.bytes()).uint(position, 8);
    return out.uint(outcome.ordinal() + CODES_PER_LEG * leg, 1).finish().sha256();
  }

  static Bytes statement(JsonNode block) {
    var out = new Encoder().uint(RESULTS, 1).bytes(encodeResults(block));
    return out.bool(!isCommitted(block)).uint(Json.epoch(block), 4).finish();
  }

  static Bytes encodeResults(JsonNode block) {
    return new Encoder()
        .uint(Json.number(block.path("height")), 8)
        .bytes(Json.bytes(block.path("block"), HASH_SIZE))
        .times(Json.time(block.path("timestamp")), Json.date(block))
        .uint(Json.number(block.path("first_position")), 8)
        .uint(Json.unsigned(block.path("entry_count"), 32).longValue(), 4)
        .bytes(Json.bytes(block.path("root"), HASH_SIZE))
        .finish();
  }

  private static boolean isCommitted(JsonNode block) {
    String basis = Json.text(block.path("basis"));
    unless(basis.equals("committed") || basis.equals("commit_voted"), "an unknown basis");
    return basis.equals("committed");
  }
}
