package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.io.IOException;
import java.io.PrintStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Endpoint;
import tidewater.Epochs;
import tidewater.Genesis;
import tidewater.Options;
import tidewater.Outbox;
import tidewater.Wallet;

/** The gateway's settings. One that is missing or cannot be read is an IllegalArgumentException. */
record Setup(Properties settings, Path base) {
  private static final String BANK_PREFIX = "bank.";
  private static final String CONNECTOR = "connector.";
  private static final String OTHER_WALLETS = "other_wallets";
  private static final String COUNT = "0*[1-9][0-9]{0,8}";

  /** Their paths start from {@code base}. */
  static Setup read(Path base, Path file) throws IOException {
    var settings = new Properties();
    // Some editors put a byte order mark in front.
    settings.load(new StringReader(Files.readString(file).replaceFirst("^\ufeff", "")));
    return new Setup(settings, base);
  }

  /** Throws CancellationException or TidewaterException for a fault that may pass. */
  Bank bank(PrintStream log) throws IOException, InterruptedException {
    var genesis = Genesis.load(base.resolve(get("genesis")));
    var client = new Client(new Epochs(genesis), Options.DEFAULT.withEndpoints(ownValidator(genesis)));
    var wallet = Wallet.load(base.resolve(get("key")));
    readAs(client, wallet);
    if (settings.containsKey("pass")) {
      client.showPass(get("pass"));
    }
    Path folder = base.resolve(get("outbox"));
    Bytes network = client.genesis().network();
    var bic = Optional.of("bic").filter(settings::containsKey).map(it -> Bic.of(get(it, Agent.NAME, "BANKUS33XXX")));
    Optional<Exchange> exchange = exchange(client, wallet.address());
    Map<String, Address> banks = banks(exchange.map(Exchange::wallets).orElse(Map.of()));
    var names = Stream.concat(bic.stream(), banks.keySet().stream().filter(it -> banks.get(it).equals(wallet.address())));
    Path wallets = client.epochs().file().orElseThrow().resolveSibling("gateway-wallets-" + network + ".txt");
    return new Bank(
        client,
        new Outbox(client, folder),
        folder,
        new RejectionFiles(folder, network),
        new Payer(client, wallet, groupWallet(), exchange.isPresent() ? Optional.of(exchange.get()) : provider(client), log),
        bic,
        banks,
        new Memo(get("salt")),
        new Wallets(wallets, wallet.address(), names.collect(Collectors.toSet()), otherWallets(client)));
  }

  private static void readAs(Client client, Wallet wallet) {
    try {
      client.readAs(wallet);
    } catch (UncheckedIOException signerIsDown) {
      throw new CancellationException("the signer does not sign: " + signerIsDown.getMessage());
    }
  }

  boolean namesOtherWallets() {
    return settings.containsKey(OTHER_WALLETS);
  }

  private List<String> otherWallets() {
    String listed = settings.getProperty(OTHER_WALLETS, "").strip();
    return Stream.of(listed.split(",")).map(String::strip).filter(it -> !it.isEmpty() && !listed.equals("none")).toList();
  }

  /** Where reads are private, each needs its key file or a pass. */
  private Set<Address> otherWallets(Client client) throws IOException {
    var others = new HashSet<Address>();
    for (String each : otherWallets()) {
      Optional<Wallet> other = keyIn(each);
      other.ifPresent(it -> readAs(client, it));
      others.add(other.isPresent() ? other.get().address() : Address.parse(each));
    }
    return others;
  }

  private Optional<Wallet> keyIn(String name) throws IOException {
    return Files.isRegularFile(base.resolve(name)) ? Optional.of(Wallet.load(base.resolve(name))) : Optional.empty();
  }

  /** The first of the other wallets, if its key is given. Gateways that all claim in its book can run side by side. */
  private Optional<Wallet> groupWallet() throws IOException {
    return otherWallets().isEmpty() ? Optional.empty() : keyIn(otherWallets().get(0));
  }

  Batch batch() {
    boolean isSet = settings.containsKey("at_once");
    return new Batch(isSet ? Integer.parseInt(get("at_once", COUNT, "100")) : Batch.DEFAULT_AT_ONCE, hasAny(CONNECTOR));
  }

  private List<Endpoint> ownValidator(Genesis genesis) {
    if (!hasAny("validator.")) {
      return List.of();
    }
    var url = URI.create(get("validator.url"));
    var founder = genesis.endpoints().stream().filter(it -> url.equals(it.url())).findAny();
    boolean isFounder = founder.isPresent() && !settings.containsKey("validator.member");
    Address member = isFounder ? founder.get().member() : Address.parse(get("validator.member"));
    return List.of(new Endpoint(member, url, get("validator.token"), null));
  }

  /** For a statement, which needs no other firm. */
  Setup alone() {
    var rest = (Properties) settings.clone();
    rest.keySet().removeIf(it -> it.toString().matches("(connector|provider)\\..*"));
    return new Setup(rest, base);
  }

  private Optional<Exchange> exchange(Client client, Address own) throws InterruptedException {
    var provider = Optional.of("provider.bic").filter(settings::containsKey).map(it -> Bic.of(get(it, Bic.PATTERN, "FXPRGB22XXX")));
    if (!hasAny(CONNECTOR) && provider.isEmpty()) {
      return Optional.empty();
    }
    check(!settings.containsKey("provider.key"), "with a connector, name the provider by provider.bic, and leave out provider.key");
    return Optional.of(new Exchange(client, own, URI.create(get(CONNECTOR + "url")), get(CONNECTOR + "token"), provider));
  }

  private Optional<Firms> provider(Client client) throws IOException, InterruptedException {
    if (!hasAny("provider.")) {
      return Optional.empty();
    }
    return Optional.of(
        new Provider(
            Wallet.load(base.resolve(get("provider.key"))),
            client.currency(get("provider.buys")),
            client.currency(get("provider.sells")),
            new BigDecimal(get("provider.rate", "[0-9]*\\.?[0-9]+", "17.05")),
            Duration.ofSeconds(Long.parseLong(get("provider.quote_seconds", COUNT, "15"))),
            client::now));
  }

  private Map<String, Address> banks(Map<String, Address> directory) throws IOException {
    var banks = new HashMap<>(directory);
    for (String name : settings.stringPropertyNames()) {
      if (name.startsWith(BANK_PREFIX)) {
        String value = get(name);
        boolean isFile = Files.exists(base.resolve(value));
        Address address = isFile ? Wallet.load(base.resolve(value)).address() : Address.parse(value);
        String bank = Bic.of(name.substring(BANK_PREFIX.length()));
        check(bank.matches(Agent.NAME), "the setting " + name + " does not end in a BIC, or in SCHEME.ID");
        check(banks.computeIfAbsent(bank, it -> address).equals(address), "they give two wallets for " + bank);
      }
    }
    return banks;
  }

  private boolean hasAny(String prefix) {
    return settings.stringPropertyNames().stream().anyMatch(it -> it.startsWith(prefix));
  }

  private String get(String name) {
    check(settings.containsKey(name), "the setting " + name + " is missing");
    return settings.getProperty(name).strip();
  }

  private String get(String name, String pattern, String example) {
    String value = get(name);
    check(value.matches(pattern), "the setting " + name + " is " + value + ", and must be written like " + example);
    return value;
  }
}
