package tidewater;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static tidewater.InvalidProofException.unless;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The handovers that a client knows, which carry the trust in genesis over to the newest committee.
 * Threads and clients may share one.
 *
 * <p>Only the newest committee is believed. The keys of earlier ones may have leaked: with four
 * validators, one retired key and one liar are f+1.
 */
public final class Epochs {
  /** Held while handovers are fetched, since they are large. */
  final Lock fetching = new ReentrantLock();
  /** The greatest height in any answer that has been verified. */
  final AtomicLong newestHeight = new AtomicLong();

  private final Genesis genesis;
  private final Path file;
  private final Bytes trusted;
  private volatile Chain chain;

  /** Starts from genesis, and keeps the handovers in memory only. */
  public Epochs(Genesis genesis) {
    this(genesis, null, null);
  }

  private Epochs(Genesis genesis, Path file, Bytes trusted) {
    this.genesis = genesis;
    this.file = file;
    this.trusted = trusted;
    this.chain = new Chain(genesis.committee());
  }

  /**
   * @param file keeps the handovers between runs, and may be shared with the other SDKs; or null
   * @param trustedHandover the hash of a recent handover, or null. Nothing is believed until a
   *     chain that includes it has been fetched, so the keys that retired before can forge nothing.
   */
  public static Epochs open(Genesis genesis, Path file, Bytes trustedHandover) throws IOException {
    var epochs = new Epochs(genesis, file, trustedHandover);
    epochs.chain = epochs.chain.extended(epochs.saved());
    return epochs;
  }

  public Genesis genesis() {
    return genesis;
  }

  /** The newest epoch that is known. Genesis is epoch 0. */
  public int newestEpoch() {
    return newest().epoch();
  }

  Chain chain() {
    return chain;
  }

  Committee newest() {
    return chain.newest();
  }

  boolean isTrusted(Chain it) {
    return trusted == null || it.hashes().contains(trusted);
  }

  boolean hasReached(int epoch) {
    return isTrusted(chain) && newest().epoch() >= epoch;
  }

  /** The committee that judges a new answer which names {@code epoch}. */
  Committee judgeOf(int epoch) {
    unless(hasReached(epoch), "no trusted chain of handovers leads to the answer's epoch");
    Committee newest = newest();
    unless(newest.epoch() == epoch, "the answer is from an epoch that has ended");
    return newest;
  }

  /** Takes a chain if it carries ours further, and includes the trusted handover. */
  synchronized void adopt(Chain longer) {
    List<Bytes> ours = chain.hashes();
    List<Bytes> theirs = longer.hashes();
    if (theirs.size() > ours.size()
        && theirs.subList(0, ours.size()).equals(ours)
        && isTrusted(longer)) {
      try {
        save(longer);
      } catch (IOException | InvalidProofException error) {
        System.getLogger("tidewater")
            .log(System.Logger.Level.WARNING, "cannot save the handovers in " + file, error);
      }
      // Only now: another thread's call may return as soon as it sees the new chain.
      chain = longer;
    }
  }

  /** Throws if the file holds anything else, such as a key, so that is never replaced. */
  private JsonNode saved() throws IOException {
    if (file == null || !Files.exists(file)) {
      return Json.MAPPER.createArrayNode();
    }
    return Json.list(Json.exactly(1, Json.parse(Files.readAllBytes(file))).path("handovers"));
  }

  /** Replaces the file at once, unless another process has saved a longer chain. */
  private void save(Chain longer) throws IOException {
    if (file == null || saved().size() >= longer.handovers().size()) {
      return;
    }
    var document = Json.MAPPER.createObjectNode();
    document.putArray("handovers").addAll(longer.handovers());
    Path scratch = Files.createTempFile(file.toAbsolutePath().getParent(), "handovers", null);
    Files.writeString(scratch, document.toString(), WRITE, SYNC);
    Files.move(scratch, file, ATOMIC_MOVE);
  }
}
