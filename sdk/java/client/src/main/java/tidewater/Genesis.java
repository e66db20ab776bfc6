package tidewater;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.StreamSupport;

/** The one file that a client must trust. Loading it checks every founder's key. */
public final class Genesis {
  private final Bytes hash;
  private final boolean isReadByFirstReleases;
  private final Committee committee;
  private final Path source;

  Genesis(JsonNode document) {
    this(document, null);
  }

  private Genesis(JsonNode document, Path source) {
    this.source = source;
    this.isReadByFirstReleases = Configuration.addedParameters(document).isEmpty();
    var out = new Encoder().text("tidewater genesis").text(Json.text(document.path("name")));
    out.bytes(Configuration.encodeRules(document));
    out.bytes(Json.bytes(document.path("opening_balances"), 32));
    hash = out.bytes(Configuration.encodeMembers(document)).finish().sha256();
    committee = new Committee(network(), 0, document, 0);
    var members = StreamSupport.stream(document.path("validators").spliterator(), false).toList();
    members.parallelStream().forEach(Committee::checkPossession);
  }

  public static Genesis load(Path path) throws IOException {
    return new Genesis(Json.parse(Files.readAllBytes(path)), path.toAbsolutePath());
  }

  /** What members compare. Check it against a source that you trust. */
  public Bytes hash() {
    return hash;
  }

  public Bytes network() {
    return hash.first(Order.NETWORK_SIZE);
  }

  /** Whether programs that know no books can use this network. They can read no added parameter. */
  public boolean isReadByFirstReleases() {
    return isReadByFirstReleases;
  }

  /** Every founder, in the order of genesis. */
  public List<Endpoint> endpoints() {
    var founders = committee.members().stream();
    return founders.map(it -> new Endpoint(it, URI.create(committee.urlOf(it)))).toList();
  }

  /** Where clients look for handovers by default. They keep new ones in the last. */
  List<Path> handoversFiles() {
    if (source == null) {
      return List.of();
    }
    String name = "handovers-" + network() + ".json";
    Path beside = source.resolveSibling(name);
    Path state = Path.of(System.getProperty("user.home"), ".local/state/tidewater", name);
    boolean needsState = !Files.isWritable(source.getParent()) && state.isAbsolute();
    return needsState ? List.of(beside, state) : List.of(beside);
  }

  Committee committee() {
    return committee;
  }
}
