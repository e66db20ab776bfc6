package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.prowidesoftware.swift.model.mx.AbstractMX;
import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import tidewater.Amount;
import tidewater.Localnet;
import tidewater.NetworkTest;
import tidewater.Order;
import tidewater.Reference;
import tidewater.Statement;
import tidewater.Wallet;

/** Runs the gateway on a real network. */
abstract class GatewayFixture extends NetworkTest {
  static final Path EXAMPLE = Localnet.ROOT.resolve("sdk/java/iso20022");
  static final String UETR = "8a562c67-ca16-48ba-b074-65581be6f011";
  static final String BIC = "BANKMXMMXXX";
  /** A lock that keeps a test that loads them all from one whose orders live only seconds. */
  static final String CORES = "cores";
  /** Settings by which the same bank pays from Carol's wallet. */
  static final String CAROLS = "\nkey = localnet/wallets/carol.key";
  static final String KNOWS_ALICE = "\nother_wallets = localnet/wallets/alice.key";
  static final int KILLED = 128 + 9;

  /** A gateway that never gets its report out. So it is still there, however late its kill. */
  static final class Speechless {
    public static void main(String[] arguments) throws Exception {
      var stuck = new PrintStream(new PipedOutputStream(new PipedInputStream(1)));
      new Gateway(Path.of(""), stuck, System.err).run(List.of(arguments));
    }
  }

  static String sample() throws Exception {
    return Files.readString(EXAMPLE.resolve("pacs.008.xml"));
  }

  static String transaction(String uetr) throws Exception {
    String xml = sample().replace(UETR, uetr);
    return xml.substring(xml.indexOf("<CdtTrfTxInf>"), xml.indexOf("</FIToFICstmrCdtTrf>"));
  }

  static String message(List<String> transactions) throws Exception {
    String message = sample().replace(transaction(UETR), String.join("", transactions));
    return message.replace("<NbOfTxs>1<", "<NbOfTxs>" + transactions.size() + "<");
  }

  static String another() throws Exception {
    return transaction(UUID.randomUUID().toString());
  }

  static String uetr() {
    return "<UETR>" + UUID.randomUUID() + "</UETR>";
  }

  static String inDollars() throws Exception {
    return another().replace("<Ccy>MXN</Ccy>", "");
  }

  /** The {@code others} are elements, which take the place of its UETR. */
  static String withIds(String endToEndId, String others) throws Exception {
    return inDollars().replace("INV-42", endToEndId).replaceFirst("<UETR>.*</UETR>", others);
  }

  List<Part> parts(List<String> transactions) throws Exception {
    return Message.read(Files.writeString(folder.resolve("parts.xml"), message(transactions))).transactions();
  }

  /** The codes of a run in which {@code event} comes between the bank's first signature and its sending. */
  List<String> settleAfter(Runnable event, String rate, List<String> transactions) throws Exception {
    var isFirst = new AtomicBoolean(true);
    var log =
        new PrintStream(OutputStream.nullOutputStream()) {
          @Override
          public void println(String signed) {
            if (isFirst.getAndSet(false)) {
              event.run();
            }
          }
        };
    Bank bank = Setup.read(folder, folder.resolve(settings(rate, "held"))).bank(log);
    try {
      return bank.settle(new Batch(1), parts(transactions)).stream().map(Status::code).toList();
    } finally {
      bank.client().close();
    }
  }

  Process start(String rate, List<String> transactions) throws Exception {
    return start(rate, message(transactions));
  }

  Process start(String rate, String message) throws Exception {
    Files.writeString(folder.resolve("in.xml"), message);
    return launch(rate, "out.xml", "in.xml");
  }

  /** More settings may follow the {@code rate}, each on a line of its own. */
  String settings(String rate, String output) throws Exception {
    String settings = Files.readString(EXAMPLE.resolve("gateway.properties"));
    // As some editors save it, with a byte order mark before the first key.
    settings = "\ufeff" + lastOfEachName(settings.substring(settings.indexOf("genesis =")) + "provider.rate = " + rate);
    Files.writeString(folder.resolve(output + ".settings"), settings);
    return output + ".settings";
  }

  static String lastOfEachName(String settings) {
    var lines = new LinkedHashMap<String, String>();
    settings.lines().forEach(it -> lines.put(it.split(" = ")[0], it));
    return String.join("\n", lines.values()) + "\n";
  }

  Process launch(String rate, String output, String... arguments) throws Exception {
    return launch(Gateway.class, rate, output, arguments);
  }

  Process launch(Class<?> main, String rate, String output, String... arguments) throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classes = System.getProperty("java.class.path");
    var command = new ArrayList<>(List.of(java, "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of("-cp", classes, main.getName(), settings(rate, output)));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .directory(folder.toFile())
        .redirectOutput(folder.resolve(output).toFile())
        .start();
  }

  /** Each transaction's status and reason, from the pacs.002. */
  List<String> run(String rate, List<String> transactions) throws Exception {
    return run(rate, message(transactions));
  }

  /** Each in a message of its own, since one payment settles only one transaction of a message. */
  List<String> runApart(String rate, List<String> transactions) throws Exception {
    var statuses = new ArrayList<String>();
    for (String transaction : transactions) {
      statuses.addAll(run(rate, List.of(transaction)));
    }
    return statuses;
  }

  List<String> run(String rate, String message) throws Exception {
    Files.writeString(folder.resolve("in.xml"), message);
    return run(rate, "out.xml", "in.xml");
  }

  /** In this process, whose code is compiled already. Runs share nothing but the disk. */
  List<String> run(String rate, String output, String input) throws Exception {
    var log = new ByteArrayOutputStream();
    try (var out = new PrintStream(folder.resolve(output).toFile())) {
      int code = new Gateway(folder, out, new PrintStream(log)).run(List.of(settings(rate, output), input));
      assertEquals(log.toString().contains("PDNG") ? Gateway.EXIT_PENDING : 0, code, log::toString);
    }
    var report = MxPacs00200110.parse(Files.readString(folder.resolve(output)));
    assertSameElements(report, output);
    return report.getFIToFIPmtStsRpt().getTxInfAndSts().stream()
        .map(it -> it.getTxSts() + " " + it.getStsRsnInf().get(0).getRsn().getCd())
        .toList();
  }

  /** Prowide's classes come from the schemas. They drop an unknown element, and sort the others. */
  void assertSameElements(AbstractMX parsed, String output) throws Exception {
    var names = Pattern.compile("</(?:\\w+:)?(\\w+)>");
    assertEquals(
        names.matcher(parsed.message()).results().map(it -> it.group(1)).toList(),
        names.matcher(Files.readString(folder.resolve(output))).results().map(it -> it.group(1)).toList());
  }

  static <T> List<T> together(List<Callable<T>> tasks) throws Exception {
    var threads = Executors.newCachedThreadPool();
    var results = new ArrayList<T>();
    for (Future<T> result : threads.invokeAll(tasks)) {
      results.add(result.get());
    }
    threads.shutdown();
    return results;
  }

  /** Under the sample's UETR, and through no gateway. */
  void pay(Wallet from, Wallet to, Amount amount) throws Exception {
    Order order = client.order(from, to.address(), amount).withReference(Reference.of(UETR));
    assertTrue(client.submit(order.signedBy(from.signer())).isApplied());
  }

  /** Those of the creditor's bank, in cents. */
  long dollars() throws Exception {
    return balance(network.wallet("maria"), "USD");
  }

  Statement pesos() throws Exception {
    return client.statement(network.wallet("maria").address(), "MXN", Instant.EPOCH, Instant.MAX);
  }
}
