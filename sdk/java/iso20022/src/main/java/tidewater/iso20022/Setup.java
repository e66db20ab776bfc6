package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
record Setup(SettingsFile settings, Path base) {
  private static final String BANK_PREFIX = "bank.";
  private static final String CONNECTOR = "connector.";
  private static final String OTHER_WALLETS = "other_wallets";
  private static final String COUNT = "0*[1-9][0-9]{0,8}";
  private static final String RATE = "[0-9]*\\.?[0-9]+";
  private static final String NAMES =
      "genesis|outbox|pass|bic|key|other_wallets|salt|at_once|bank\\..+|validator\\.(url|token|member)|connector\\.(url|token)"
          + "|provider\\.(bic|key|buys|sells|rate|quote_seconds|least_rate(\\.[A-Z]{3}){2})";

  /** A wallet that a setting gives by its address or its key file. */
  private record Named(Address address, Optional<Wallet> key) {}

  /** Their paths start from {@code base}. */
  static Setup read(Path base, Path file) throws IOException {
    return new Setup(SettingsFile.read(file, it -> Part.matches(it, NAMES)), base);
  }

  /** Throws CancellationException or TidewaterException for a fault that may pass. */
  Bank bank(PrintStream log) throws IOException, InterruptedException {
    Genesis genesis = settings.get("genesis", it -> Genesis.load(base.resolve(it)));
    Wallet wallet = settings.get("key", it -> Wallet.load(base.resolve(it)));
    List<Named> others = namesOtherWallets() ? settings.get(OTHER_WALLETS, this::otherWallets) : List.of();
    var client = new Client(new Epochs(genesis), Options.DEFAULT.withEndpoints(ownValidator(genesis)));
    readAs(client, wallet);
    if (settings.has("pass")) {
      settings.get("pass", it -> {
        client.showPass(it);
        return it;
      });
    }
    // Where reads are private, each needs its key file or a pass.
    others.forEach(other -> other.key.ifPresent(it -> readAs(client, it)));
    // Gateways that all claim in its book can run side by side.
    Optional<Wallet> groupWallet = others.stream().findFirst().flatMap(Named::key);
    Path folder = settings.get("outbox", base::resolve);
    Bytes network = client.genesis().network();
    var bic = settings.optional("bic", Agent.NAME, "BANKUS33XXX").map(Bic::of);
    Optional<Exchange> exchange = exchange(client, wallet.address());
    Map<String, Address> banks = banks(exchange.map(Exchange::wallets).orElse(Map.of()));
    var names = Stream.concat(bic.stream(), banks.keySet().stream().filter(it -> banks.get(it).equals(wallet.address())));
    Path wallets = client.epochs().file().orElseThrow().resolveSibling("gateway-wallets-" + network + ".txt");
    String salt = settings.get("salt", it -> Salt.of(it, base));
    return new Bank(
        client,
        new Outbox(client, folder),
        folder,
        new RejectionFiles(folder, network),
        new Payer(client, wallet, groupWallet, exchange.isPresent() ? Optional.of(exchange.get()) : provider(client), log),
        bic,
        banks,
        new Memo(salt, Salt.isExposed(salt, genesis.endpoints().stream().map(Endpoint::url).toList())),
        new Wallets(wallets, wallet.address(), names.collect(Collectors.toSet()), others.stream().map(Named::address).collect(Collectors.toSet())));
  }

  private static void readAs(Client client, Wallet wallet) {
    try {
      client.readAs(wallet);
    } catch (UncheckedIOException signerIsDown) {
      throw new CancellationException("the signer does not sign: " + signerIsDown.getMessage());
    }
  }

  boolean namesOtherWallets() {
    return settings.has(OTHER_WALLETS);
  }

  private List<Named> otherWallets(String listed) throws IOException {
    var others = new ArrayList<Named>();
    for (String each : listed.equals("none") ? new String[0] : listed.split(",", -1)) {
      check(!each.isBlank(), "a wallet is missing beside a comma");
      others.add(walletIn(each.strip()));
    }
    return others;
  }

  private Named walletIn(String name) throws IOException {
    if (Files.isRegularFile(base.resolve(name))) {
      Wallet wallet = Wallet.load(base.resolve(name));
      return new Named(wallet.address(), Optional.of(wallet));
    }
    try {
      return new Named(Address.parse(name), Optional.empty());
    } catch (IllegalArgumentException error) {
      throw new IllegalArgumentException("there is no key file " + name + ", and " + error.getMessage());
    }
  }

  Batch batch() {
    int atOnce = settings.optional("at_once", COUNT, "100").map(Integer::parseInt).orElse(Batch.DEFAULT_AT_ONCE);
    return new Batch(atOnce, hasAny(CONNECTOR));
  }

  private List<Endpoint> ownValidator(Genesis genesis) throws InterruptedException {
    if (!hasAny("validator.")) {
      return List.of();
    }
    URI url = settings.get("validator.url", URI::create);
    var founder = genesis.endpoints().stream().filter(it -> url.equals(it.url())).findAny();
    boolean isFounder = founder.isPresent() && !settings.has("validator.member");
    Address member = isFounder ? founder.get().member() : settings.get("validator.member", Address::parse);
    return List.of(new Endpoint(member, url, settings.get("validator.token", Setup::token), null));
  }

  /** The JDK would refuse it too, and show it. */
  private static String token(String text) {
    check(Part.matches(text, "[ -~]+"), "it has a stray character");
    return text;
  }

  /** For a statement, which needs no other firm. */
  Setup alone() {
    return new Setup(settings.without("(connector|provider)\\..*"), base);
  }

  private Optional<Exchange> exchange(Client client, Address own) throws InterruptedException {
    var provider = settings.optional("provider.bic", Bic.PATTERN, "FXPRGB22XXX").map(Bic::of);
    if (!hasAny(CONNECTOR) && provider.isEmpty()) {
      check(!hasAny(Exchange.LEAST_RATE), "provider.least_rate is for the provider that provider.bic names");
      return Optional.empty();
    }
    check(
        settings.namesFrom("provider.").stream().allMatch(it -> it.equals("provider.bic") || it.startsWith(Exchange.LEAST_RATE)),
        "with a connector, name the provider by provider.bic, and leave out provider.key, buys, sells, rate and quote_seconds");
    var leastRates = new HashMap<String, BigDecimal>();
    settings.namesFrom(Exchange.LEAST_RATE).forEach(it -> leastRates.put(it, new BigDecimal(settings.get(it, RATE, "16.50"))));
    URI url = settings.get(CONNECTOR + "url", URI::create);
    return Optional.of(new Exchange(client, own, url, settings.get(CONNECTOR + "token", Setup::token), provider, leastRates));
  }

  private Optional<Firms> provider(Client client) throws InterruptedException {
    if (!hasAny("provider.")) {
      return Optional.empty();
    }
    return Optional.of(
        new Provider(
            settings.get("provider.key", it -> Wallet.load(base.resolve(it))),
            settings.get("provider.buys", client::currency),
            settings.get("provider.sells", client::currency),
            new BigDecimal(settings.get("provider.rate", RATE, "17.05")),
            Duration.ofSeconds(Long.parseLong(settings.get("provider.quote_seconds", COUNT, "15"))),
            client::now));
  }

  private Map<String, Address> banks(Map<String, Address> directory) throws InterruptedException {
    var banks = new HashMap<>(directory);
    for (String name : settings.namesFrom(BANK_PREFIX)) {
      String bank = Bic.of(name.substring(BANK_PREFIX.length()));
      settings.get(name, value -> {
        check(bank.matches(Agent.NAME), "its name does not end in a BIC, or in SCHEME.ID");
        Address address = walletIn(value).address;
        check(banks.computeIfAbsent(bank, it -> address).equals(address), "they give two wallets for " + bank);
        return address;
      });
    }
    return banks;
  }

  private boolean hasAny(String prefix) {
    return !settings.namesFrom(prefix).isEmpty();
  }
}
