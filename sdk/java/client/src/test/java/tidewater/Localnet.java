package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Four real validators, from the binary that {@code cargo build} made. */
public final class Localnet implements AutoCloseable {
  public static final Path ROOT = Path.of(System.getProperty("tidewater.root")).normalize();
  public static final String BINARY = ROOT.resolve("target/debug/tidewater").toString();

  public final Genesis genesis;
  private final Path folder;
  private final DatagramSocket claim;
  private Process process;
  private final List<ProcessHandle> validators = new ArrayList<>();
  private final List<Process> nodes = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private int amendments;

  public Localnet(Path folder, String... options) throws IOException {
    this(folder, claimPorts(), true, options);
  }

  /** One that a release has stored, with the ports in its genesis. `localnet` raises its protocol version. */
  public static Localnet ofSample(Path folder, String name, int firstPort) throws IOException, InterruptedException {
    return ofSample(folder, name, firstPort, true);
  }

  /** Unless it {@code raises} the version, its four validators run by themselves, and may not be ready yet. */
  public static Localnet ofSample(Path folder, String name, int firstPort, boolean raises) throws IOException, InterruptedException {
    String archive = ROOT.resolve("samples/old/" + name + ".tar.xz").toString();
    run(new ProcessBuilder("tar", "--no-same-owner", "-xf", archive, "-C", folder.toString()));
    while (true) {
      try {
        return new Localnet(folder, new DatagramSocket(firstPort, InetAddress.getByName("127.0.0.1")), raises);
      } catch (BindException taken) {
        Thread.sleep(500);
      }
    }
  }

  private Localnet(Path folder, DatagramSocket claim, boolean raises, String... options) throws IOException {
    this.folder = folder;
    this.claim = claim;
    if (raises) {
      start(options);
    }
    for (int index = 0; !raises && index < 4; index++) {
      String config = "localnet/validator-" + index + "/node.toml";
      var node = tidewater("node", "--exit-with-stdin", "--confirm-date", "--config", config);
      node.environment().put("RUST_LOG", "warn");
      nodes.add(node.redirectOutput(ProcessBuilder.Redirect.DISCARD).start());
    }
    genesis = Genesis.load(folder.resolve("localnet/genesis.json"));
  }

  /** Undoes all that has been paid. */
  public void acceptLoss() throws IOException, InterruptedException {
    validators.forEach(ProcessHandle::destroyForcibly);
    validators.clear();
    process.destroy();
    process.waitFor();
    String hash = Json.MAPPER.readTree(run("--json", "genesis", "check", "localnet/genesis.json")).get("hash").asText();
    for (int index = 0; index < genesis.endpoints().size(); index++) {
      String validator = "localnet/validator-" + index;
      Files.move(folder.resolve(validator + "/data"), folder.resolve("lost-" + index));
      run("signer", "give-up-mark", "--dir", "localnet/signer-" + index);
      run("accept-loss", "--config", validator + "/node.toml", "--newest-handover", hash);
    }
    start();
  }

  private void start(String... options) throws IOException {
    String port = "--first-port=" + claim.getLocalPort();
    ProcessBuilder command = tidewater("--json", "localnet", port);
    command.command().addAll(List.of(options));
    process = command.start();
    var welcome = Json.MAPPER.readTree(process.inputReader().readLine());
    for (var validator : welcome.get("validators")) {
      validators.add(ProcessHandle.of(validator.get("process").asLong()).orElseThrow());
    }
  }

  /** Keeps other tests off 16 TCP ports by holding the first for UDP, as the Rust tests do. */
  public static DatagramSocket claimPorts() throws IOException {
    while (true) {
      // Below the ports that any usual system gives to outgoing connections.
      int port = 10_000 + 16 * ThreadLocalRandom.current().nextInt(1375);
      try {
        return new DatagramSocket(port, InetAddress.getByName("127.0.0.1"));
      } catch (BindException taken) {
        continue;
      }
    }
  }

  public Wallet wallet(String name) throws IOException {
    return Wallet.load(folder.resolve("localnet/wallets/" + name + ".key"));
  }

  /** A key in SoftHSM. The options are for {@code tidewater wallet new}. */
  public Wallet hsmKey(String name, String... options) throws IOException, InterruptedException {
    String script = ROOT.resolve("scripts/ci/soft-hsm").toString();
    String line = run(new ProcessBuilder(script, folder.resolve(name).toString(), BINARY)).strip();
    String key = run(new ProcessBuilder("sh", "-c", line + " --public-key")).strip();
    var command = tidewater("wallet", "new", name + ".key", "--signer", line, "--public-key", key);
    command.command().addAll(List.of(options));
    run(command);
    return Wallet.load(folder.resolve(name + ".key"));
  }

  /** A client that prefers validator 0. */
  public Client client() {
    return client(genesis.endpoints().get(0).url());
  }

  /** A client that prefers whatever stands in the place of validator 0. */
  Client client(URI first) {
    var endpoints = new ArrayList<>(genesis.endpoints());
    endpoints.set(0, new Endpoint(endpoints.get(0).member(), first));
    clients.add(new Client(new Epochs(genesis), Options.DEFAULT.withEndpoints(endpoints)));
    return clients.get(clients.size() - 1);
  }

  public Client client(InstantSource clock) {
    clients.add(new Client(new Epochs(genesis), Options.DEFAULT, clock));
    return clients.get(clients.size() - 1);
  }

  /** Has three validators sign this amendment, and waits until it is in force. */
  public void amend(String... changes) throws IOException, InterruptedException {
    String name = "amendment-" + ++amendments;
    var draft = new ArrayList<>(List.of("governance", "draft", "--out", name));
    draft.addAll(List.of(changes));
    run(draft.toArray(String[]::new));
    for (int index = 1; index < 4; index++) {
      String key = "localnet/validator-" + index + "/governance.key";
      run("governance", "sign", name, "--key", key, "--out", name + "." + index);
    }
    run("governance", "submit", name, name + ".1", name + ".2", name + ".3");
    run("governance", "wait", name);
  }

  public void signal(String name, int validator) throws IOException, InterruptedException {
    String command = "kill -s " + name + " " + validators.get(validator).pid();
    assertEquals(0, new ProcessBuilder("sh", "-c", command).start().waitFor());
  }

  /** What the command prints. */
  public String run(String... arguments) throws IOException, InterruptedException {
    return run(tidewater(arguments));
  }

  private static String run(ProcessBuilder builder) throws IOException, InterruptedException {
    Process command = builder.start();
    String output = new String(command.getInputStream().readAllBytes());
    assertEquals(0, command.waitFor(), output);
    return output;
  }

  private ProcessBuilder tidewater(String... arguments) {
    var command = new ArrayList<>(List.of(BINARY));
    command.addAll(List.of(arguments));
    var builder = new ProcessBuilder(command).directory(folder.toFile());
    return builder.redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  @Override
  public void close() {
    clients.forEach(Client::close);
    List<Process> all = process == null ? nodes : List.of(process);
    all.forEach(Process::destroy);
    all.forEach(it -> it.onExit().join());
    claim.close();
  }
}
