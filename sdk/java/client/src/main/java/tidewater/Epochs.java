package tidewater;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static tidewater.InvalidProofException.unless;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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
  /** A committee is asked for this long after the first client has replaced it. */
  private static final Duration OUTGOING_TIME = Duration.ofSeconds(60);

  private static final System.Logger LOG = System.getLogger("tidewater");

  /** Held while handovers are fetched, since they are large. */
  final Lock fetching = new ReentrantLock();

  final NewestHeight newestHeight = new NewestHeight();

  private final Genesis genesis;
  private final List<Path> files;
  private final Path file;
  final SentIds sentIds;
  private final Bytes trusted;
  private volatile Chain chain;
  private volatile boolean isSaved = true;
  /** Null unless two valid handovers for one epoch have been met. */
  private volatile JsonNode evidence;
  /** The handovers up to the newest committee that any client has seated, or null. */
  private Chain seated;
  /** Oldest first. Its lock also guards {@link #seated}. */
  private final List<Replaced> replaced = new ArrayList<>();

  /** The handovers up to a committee, and when the first client replaced it. */
  private record Replaced(Chain chain, Instant at) {}

  /**
   * Keeps the handovers beside the file from which {@code genesis} was loaded, or in {@code
   * ~/.local/state/tidewater} if that folder is read-only.
   */
  public Epochs(Genesis genesis) {
    this(genesis, genesis.handoversFiles(), null);
    try {
      load();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private Epochs(Genesis genesis, List<Path> files, Bytes trusted) {
    this.genesis = genesis;
    this.files = files;
    this.file = files.isEmpty() ? null : files.get(files.size() - 1);
    this.sentIds = new SentIds(file);
    this.trusted = trusted;
    this.chain = new Chain(genesis.committee());
  }

  /**
   * @param file keeps the handovers between runs, and may be shared with the other SDKs; or null
   * @param trustedHandover the hash of a recent handover, or null. Nothing is believed until a
   *     chain that includes it has been fetched, so the keys that retired before can forge nothing.
   */
  public static Epochs open(Genesis genesis, Path file, Bytes trustedHandover) throws IOException {
    var epochs = new Epochs(genesis, file == null ? List.of() : List.of(file), trustedHandover);
    epochs.load();
    return epochs;
  }

  private void load() throws IOException {
    for (Path each : files) {
      if (Files.exists(evidenceBeside(each))) {
        throw new ForgeryException(Json.parse(Files.readAllBytes(evidenceBeside(each))));
      }
      chain = chain.extended(saved(each));
    }
  }

  /** A client checks this at its start. The first handover may come years later. */
  void checkCanSave() {
    try {
      if (file != null) {
        Files.delete(scratchBeside(file));
      }
    } catch (IOException error) {
      throw new HandoversNotSavedException(file, error);
    }
  }

  /** Where it keeps new handovers. */
  public Optional<Path> file() {
    return Optional.ofNullable(file);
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

  /**
   * Notes that a client has seated this chain's committee in place of its {@code own}, if it had one.
   * Gives the chain up to the committee that it must ask, or null. That is the oldest from its own on
   * that was not replaced long ago, since retired keys may be anybody's (K6).
   */
  Chain seat(Chain newer, Committee own, Instant now) {
    synchronized (replaced) {
      Chain last = seated == null ? newer : seated;
      boolean isFirst = last.newest().epoch() < newer.newest().epoch();
      seated = isFirst ? newer : last;
      // The clock may have been set back.
      replaced.removeIf(it -> Duration.between(it.at, now).abs().compareTo(OUTGOING_TIME) >= 0);
      if (isFirst) {
        replaced.add(new Replaced(last, now));
      }
      int epoch = (own == null ? last.newest() : own).epoch();
      var chains = replaced.stream().map(Replaced::chain);
      return chains.filter(it -> it.newest().epoch() >= epoch).findFirst().orElse(null);
    }
  }

  boolean isTrusted(Chain it) {
    return trusted == null || it.hashes().contains(trusted);
  }

  /** Our chain with a saved proof's. A stranger's file changes nothing here. */
  Chain extendedByFile(JsonNode handovers) {
    Chain ours = chain;
    Chain rival = ours.rivalIn(Json.list(handovers), 0);
    if (rival == null) {
      return ours.extended(handovers);
    }
    Chain theirs = rival.extended(handovers);
    unless(isTrusted(theirs) || !isTrusted(ours), "the handovers do not include the trusted one");
    throw new ForgeryException(evidenceOf(rival.newest().epoch(), ours, theirs));
  }

  private static JsonNode evidenceOf(int epoch, Chain one, Chain other) {
    var found = Json.MAPPER.createObjectNode().put("epoch", epoch);
    found.putArray("chains").add(document(one)).add(document(other));
    return found;
  }

  void checkNoForgery() {
    if (evidence != null) {
      throw new ForgeryException(evidence);
    }
  }

  /** Tries again to save a handover that could not be saved. */
  void checkSaved() {
    if (!isSaved) {
      synchronized (this) {
        saveOrThrow(chain);
      }
    }
  }

  private void saveOrThrow(Chain longer) {
    try {
      save(longer);
      isSaved = true;
    } catch (IOException | InvalidProofException error) {
      isSaved = false;
      throw new HandoversNotSavedException(file, error);
    }
  }

  /** Every answer passes through here, so this is where a forgery stops the client. */
  boolean hasReached(int epoch) {
    Chain known = chain;
    checkSaved();
    checkNoForgery();
    return isTrusted(known) && known.newest().epoch() >= epoch;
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
    if (isTrusted(longer)
        && !stopIfRivals(chain, longer)
        && longer.hashes().size() > chain.hashes().size()) {
      try {
        saveOrThrow(longer);
      } catch (HandoversNotSavedException error) {
        LOG.log(Level.ERROR, error.getMessage());
      }
      // Only now: another thread's call may return as soon as it sees the new chain.
      chain = longer;
    }
    checkNoForgery();
  }

  /** Whether they disagree. That is the end, unless the trusted handover rules one out. */
  private boolean stopIfRivals(Chain one, Chain other) {
    int shared = Arrays.mismatch(one.hashes().toArray(), other.hashes().toArray());
    if (shared < 0 || shared == Math.min(one.hashes().size(), other.hashes().size())) {
      return false;
    }
    LOG.log(Level.ERROR, "two valid handovers begin epoch " + (shared + 1) + ": one is forged");
    if (isTrusted(one) && isTrusted(other) && evidence == null) {
      evidence = evidenceOf(shared + 1, one, other);
      try {
        if (file != null && !Files.exists(evidenceBeside(file))) {
          write(evidenceBeside(file), evidence);
        }
      } catch (IOException error) {
        LOG.log(Level.ERROR, "cannot save the evidence", error);
      }
    }
    return true;
  }

  private static Path evidenceBeside(Path file) {
    return file.resolveSibling(file.getFileName() + ".forgery");
  }

  /** Throws if the file holds anything else, such as a key, so that is never replaced. */
  private static JsonNode saved(Path file) throws IOException {
    if (file == null || !Files.exists(file)) {
      return Json.MAPPER.createArrayNode();
    }
    return Json.list(Json.exactly(1, Json.parse(Files.readAllBytes(file))).path("handovers"));
  }

  /** Another process may have saved a longer chain, or a rival one. Neither is replaced. */
  private void save(Chain longer) throws IOException {
    JsonNode saved = saved(file);
    for (int index = 0; index < Math.min(saved.size(), longer.handovers().size()); index++) {
      Bytes ours = Chain.encode(longer.handovers().get(index).path("statement"));
      if (!Chain.encode(saved.get(index).path("statement")).equals(ours)) {
        stopIfRivals(new Chain(genesis.committee()).extended(saved), longer);
        return;
      }
    }
    if (file != null && saved.size() < longer.handovers().size()) {
      write(file, document(longer));
    }
  }

  private static JsonNode document(Chain chain) {
    var document = Json.MAPPER.createObjectNode();
    document.putArray("handovers").addAll(chain.handovers());
    return document;
  }

  private static Path scratchBeside(Path path) throws IOException {
    Path folder = path.toAbsolutePath().getParent();
    // Java 17 refuses to "create" a link to a folder.
    Path made = Files.isDirectory(folder) ? folder : Files.createDirectories(folder);
    return Files.createTempFile(made, "handovers", null);
  }

  /** Replaces the file at once, and for good. */
  private static void write(Path path, JsonNode contents) throws IOException {
    Path scratch = scratchBeside(path);
    Files.writeString(scratch, contents.toString(), WRITE, SYNC);
    Files.move(scratch, path, ATOMIC_MOVE);
    try (var folder = FileChannel.open(scratch.getParent())) {
      folder.force(true);
    }
  }
}
