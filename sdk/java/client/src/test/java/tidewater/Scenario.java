package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.DynamicTest;

/** Runs one scenario of sdk/once.json. A subclass is the program under test. */
public abstract class Scenario {
  /** @param signed the transfer itself, where the program shows it */
  public record Answer(String word, TransferId id, String reason, Transfer signed) {
    public static Answer of(String word) {
      return new Answer(word, null, null, null);
    }

    public static Answer of(Receipt receipt, Transfer signed) {
      String word = receipt.isApplied() ? "applied" : receipt.outcome() == Outcome.NO_HOLD ? "hold_ended" : "rejected";
      return new Answer(word, receipt.id(), receipt.outcome().name().toLowerCase(Locale.ROOT), signed);
    }
  }

  protected Localnet network;
  protected Client client;
  protected Path folder;
  protected final Map<String, Answer> named = new ConcurrentHashMap<>();
  private final Map<String, Bytes> seeds = new ConcurrentHashMap<>();

  /** For `pay`, `hold`, `settle`, `release`, `cancel` and `kill`. */
  protected abstract Answer perform(JsonNode step, Path outbox) throws Exception;

  protected abstract void stop(Path outbox);

  /** What a plain client signs for the same payment. */
  protected Order plainOrder(JsonNode step) throws Exception {
    Order order = client.order(wallet(step, "from"), wallet(step, "to").address(), cents(step));
    return order.withReference(Reference.of(step.get("key").asText()));
  }

  /** Those that need no more than the program can do. They run side by side, the slow ones first. */
  public static Stream<DynamicTest> all(Localnet network, Path folder, Set<String> abilities, Supplier<Scenario> program) throws IOException {
    var threads = Executors.newFixedThreadPool(5, Client::daemon);
    Client client = network.client();
    var tests = new ArrayList<DynamicTest>();
    JsonNode cases = Json.MAPPER.readTree(Localnet.ROOT.resolve("sdk/once.json").toFile());
    var scenarios = items(cases.get("scenarios"));
    for (JsonNode each : scenarios.sorted(Comparator.comparing(it -> !texts(it.get("needs")).contains("age"))).toList()) {
      if (abilities.containsAll(texts(each.get("needs")))) {
        Scenario scenario = program.get();
        scenario.network = network;
        scenario.client = client;
        scenario.folder = Files.createTempDirectory(folder, "scenario");
        Future<?> ended = threads.submit(() -> scenario.run(each));
        tests.add(DynamicTest.dynamicTest(each.get("name").asText(), ended::get));
      }
    }
    threads.shutdown();
    return tests.stream();
  }

  protected static Stream<JsonNode> items(JsonNode list) {
    return StreamSupport.stream(list.spliterator(), false);
  }

  protected static List<String> texts(JsonNode list) {
    return list.isTextual() ? List.of(list.asText()) : items(list).map(JsonNode::asText).toList();
  }

  protected static Amount cents(JsonNode step) {
    return new Amount("USD", step.get("amount").asLong());
  }

  protected Bytes seed(String name) {
    return seeds.computeIfAbsent(name, it -> Reference.random().bytes().sha256());
  }

  protected Wallet key(String name) {
    return Wallet.fromSeed(seed(name));
  }

  protected Wallet wallet(JsonNode step, String field) {
    return key(step.get(field).asText());
  }

  private Void run(JsonNode scenario) throws Exception {
    try {
      for (var each : scenario.get("wallets").properties()) {
        fund(key(each.getKey()), each.getValue().asLong());
      }
      for (JsonNode step : scenario.get("steps")) {
        take(step);
      }
      for (var each : scenario.get("balances").properties()) {
        assertEquals(each.getValue().asLong(), client.balance(key(each.getKey()).address(), "USD").minorUnits().longValue(), each.getKey());
      }
      return null;
    } catch (Exception | AssertionError failure) {
      throw new AssertionError(scenario.get("name") + ": " + failure, failure);
    } finally {
      scenario.findValuesAsText("outbox").forEach(name -> stop(folder.resolve(name)));
      stop(folder.resolve("main"));
    }
  }

  protected JsonNode expected(JsonNode step) {
    return step.get("expect");
  }

  private Answer take(JsonNode step) throws Exception {
    Answer answer = answerTo(step, folder.resolve(step.path("outbox").asText("main")));
    String said = step + " got " + answer;
    assertTrue(!step.has("expect") || texts(expected(step)).contains(answer.word), said);
    assertTrue(!step.has("reason") || step.get("reason").asText().equals(answer.reason), said);
    assertTrue(!step.has("same") || named.get(step.get("same").asText()).id.equals(answer.id), said);
    if (step.has("shown") && answer.signed != null) {
      assertEquals(step.get("shown").asText(), client.lookup(answer.id).orElseThrow().transfer().order().reference().toString());
    }
    if (step.has("as")) {
      named.put(step.get("as").asText(), answer);
    }
    return answer;
  }

  private Answer answerTo(JsonNode step, Path outbox) throws Exception {
    Path backup = outbox.resolveSibling(outbox.getFileName() + "-backup");
    switch (step.get("do").asText()) {
      case "plain":
        return sendPlain(step);
      case "submit":
        Transfer late = named.get(step.get("order").asText()).signed;
        return Answer.of(client.submit(late), late);
      case "race":
        race(step);
        break;
      case "fund":
        fund(wallet(step, "wallet"), step.get("amount").asLong());
        break;
      case "rekey":
        change(step, new Setting.SigningKey(wallet(step, "key").address()));
        break;
      case "policy":
        var keys = texts(step.get("keys")).stream().map(it -> key(it).address()).toList();
        change(step, keys.isEmpty() ? new Setting.NoPolicy() : new Setting.Policy(keys, step.get("threshold").asInt(), List.of()));
        break;
      case "age":
        Instant forgotten = client.now().plus(client.maxDeadlineAhead()).plusSeconds(31);
        while (client.reads.blockTime().isBefore(forgotten)) {
          Thread.sleep(1000);
        }
        break;
      case "backup":
        stop(outbox);
        copy(outbox, backup, 1);
        break;
      case "restore":
        damage(outbox, "delete");
        copy(backup, outbox, 1);
        break;
      case "damage":
        damage(outbox, step.get("how").asText());
        if (step.get("how").asText().equals("mix")) {
          copy(backup, outbox, 2);
        }
        break;
      default:
        return perform(step, outbox);
    }
    return Answer.of("done");
  }

  private void fund(Wallet wallet, long cents) throws Exception {
    Wallet issuer = network.wallet("issuer");
    if (cents > 0) {
      assertTrue(client.submit(client.order(issuer, wallet.address(), new Amount("USD", cents)).signedBy(issuer.signer())).isApplied());
    }
  }

  private Answer sendPlain(JsonNode step) throws Exception {
    var endings = new ArrayList<CompletableFuture<Receipt>>();
    for (int count = 0; count < step.path("times").asInt(1); count++, Thread.sleep(10)) {
      endings.add(client.submitAsync(plainOrder(step).signedBy(wallet(step, "from").signer())));
    }
    endings.forEach(it -> assertTrue(it.join().isApplied(), step::toString));
    return Answer.of(endings.get(0).join(), null);
  }

  private void race(JsonNode race) throws Exception {
    List<JsonNode> steps = items(race.get("steps")).toList();
    var threads = Executors.newCachedThreadPool();
    var words = new ArrayList<String>();
    var idsByKey = new ConcurrentHashMap<String, TransferId>();
    for (Future<Answer> each : threads.invokeAll(steps.stream().map(it -> (Callable<Answer>) () -> take(it)).toList())) {
      Answer answer = each.get();
      String key = steps.get(words.size()).path("key").asText(race.findPath("key").asText());
      words.add(answer.word);
      assertTrue(!answer.word.equals("applied") || idsByKey.computeIfAbsent(key, it -> answer.id).equals(answer.id), race::toString);
    }
    threads.shutdown();
    assertTrue(items(race.get("one_of")).map(Scenario::texts).anyMatch(words.stream().sorted().toList()::equals), race + " got " + words);
  }

  private void change(JsonNode step, Setting setting) throws Exception {
    Address wallet = wallet(step, "wallet").address();
    List<Address> with = texts(step.path("with")).stream().map(it -> key(it).address()).toList();
    Wallet first = with.isEmpty() ? wallet(step, "wallet") : key(step.get("with").get(0).asText());
    Order order = client.change(new Wallet(wallet, first.signer()), "USD", setting);
    assertTrue(client.submit(signedByAll((with.isEmpty() ? order : order.withKeys(wallet, with.toArray(Address[]::new))).signedBy())).isApplied());
  }

  protected Transfer signedByAll(Transfer transfer) {
    for (String name : seeds.keySet()) {
      Wallet key = key(name);
      transfer = transfer.missing().stream().anyMatch(it -> it.key().equals(key.address())) ? transfer.signedBy(key.signer()) : transfer;
    }
    return transfer;
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (var all = Files.walk(Files.createDirectories(folder))) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static void copy(Path from, Path to, int stride) throws IOException {
    List<Path> files = filesIn(from);
    for (int at = 0; at < files.size(); at += stride) {
      Path target = to.resolve(from.relativize(files.get(at)));
      Files.createDirectories(target.getParent());
      Files.copy(files.get(at), target, StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private void damage(Path outbox, String how) throws IOException {
    stop(outbox);
    for (Path file : filesIn(outbox)) {
      byte[] bytes = Files.readAllBytes(file);
      if (how.equals("flip") && bytes.length > 0) {
        bytes[bytes.length / 2] ^= 1;
      }
      int kept = Map.of("empty", 0, "truncate", Math.max(bytes.length - 1, 0), "halve", bytes.length / 2).getOrDefault(how, bytes.length);
      Files.write(file, Arrays.copyOf(bytes, kept));
      if (how.equals("delete")) {
        Files.delete(file);
      }
    }
  }
}
