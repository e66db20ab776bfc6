package tidewater.iso20022;

import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import com.prowidesoftware.swift.model.mx.MxWriteConfiguration;
import com.prowidesoftware.swift.model.mx.dic.FIToFIPaymentStatusReportV10;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader91;
import com.prowidesoftware.swift.model.mx.dic.OriginalGroupHeader17;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import tidewater.Address;
import tidewater.Client;
import tidewater.Genesis;
import tidewater.Outbox;
import tidewater.Reference;
import tidewater.Wallet;

/**
 * Reads a pacs.008, makes each of its payments, and prints a pacs.002.
 *
 * <p>Kill it at any moment, and run it again with the same message: nobody is paid twice.
 */
public final class Gateway {
  /** The same as the {@code tidewater} command's for an outcome that is not known yet. */
  static final int EXIT_PENDING = 6;
  static final int EXIT_USAGE = 2;

  private static final String BANK_PREFIX = "bank.";
  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  private Gateway() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 2) {
      exit("usage: java -jar gateway.jar SETTINGS PACS008 > PACS002");
    }
    Message message;
    try {
      message = Message.read(Path.of(arguments[1]));
    } catch (IllegalArgumentException error) {
      exit(arguments[1] + " is not a pacs.008.001.08 that can be paid: " + error.getMessage());
      return;
    }
    Bank bank;
    try {
      bank = open(Path.of(arguments[0]));
    } catch (IllegalArgumentException | IOException error) {
      exit("the settings in " + arguments[0] + " cannot be used: " + error);
      return;
    }
    List<Status> statuses = settle(bank, message.transactions());
    var report = report(message.id());
    for (int index = 0; index < statuses.size(); index++) {
      Status status = statuses.get(index);
      System.err.println(status.code() + " " + status.detail());
      report.addTxInfAndSts(status.about(message.transactions().get(index)));
    }
    var style = new MxWriteConfiguration();
    style.documentPrefix = null;
    style.escapeHandler = (text, isAttribute) -> escaped(new String(text));
    System.out.println(new MxPacs00200110().setFIToFIPmtStsRpt(report).message(style));
    // A report that could not be written, as on a full disk, must be asked for again too.
    boolean isOpen = System.out.checkError() || statuses.stream().anyMatch(Status::isPending);
    System.exit(isOpen ? EXIT_PENDING : 0);
  }

  private static List<Status> settle(Bank bank, List<Part> transactions)
      throws InterruptedException {
    var statuses = new ArrayList<Status>();
    for (Part transaction : transactions) {
      statuses.add(bank.settle(transaction));
    }
    // A later transaction may have paid the UETR of an invalid one.
    for (int index = 0; index < statuses.size(); index++) {
      if (statuses.get(index).isInvalid()) {
        statuses.set(index, bank.settle(transactions.get(index)));
      }
    }
    return statuses;
  }

  private static FIToFIPaymentStatusReportV10 report(String originalId) {
    var header = new GroupHeader91().setMsgId(Reference.random().bytes().toString());
    var original = new OriginalGroupHeader17().setOrgnlMsgId(originalId);
    return new FIToFIPaymentStatusReportV10()
        .setGrpHdr(header.setCreDtTm(OffsetDateTime.now(ZoneOffset.UTC)))
        .addOrgnlGrpInfAndSts(original.setOrgnlMsgNmId("pacs.008.001.08"));
  }

  /** Prowide escapes each half of a surrogate pair alone, and no XML parser would read that. */
  private static String escaped(String text) {
    return text.codePoints().mapToObj(Gateway::escaped).collect(Collectors.joining());
  }

  private static String escaped(int character) {
    if (' ' <= character && character <= '~' && "<>&\"".indexOf(character) < 0) {
      return Character.toString(character);
    }
    boolean isControl = character < ' ' && "\t\n\r".indexOf(character) < 0;
    boolean isInXml = !isControl && Character.getType(character) != Character.SURROGATE;
    return "&#" + (isInXml ? character : REPLACEMENT_CHARACTER) + ";";
  }

  private static Bank open(Path settingsFile) throws IOException, InterruptedException {
    var settings = new Properties();
    // Some editors put a byte order mark in front.
    settings.load(new StringReader(Files.readString(settingsFile).replaceFirst("^\ufeff", "")));
    var client = new Client(Genesis.load(Path.of(get(settings, "genesis"))));
    String quoteSeconds = get(settings, "provider.quote_seconds", "[0-9]{1,9}", "15");
    var provider =
        new Provider(
            Wallet.load(Path.of(get(settings, "provider.key"))),
            client.currency(get(settings, "provider.buys")),
            client.currency(get(settings, "provider.sells")),
            new BigDecimal(get(settings, "provider.rate", "[0-9]*\\.?[0-9]+", "17.05")),
            Duration.ofSeconds(Long.parseLong(quoteSeconds)),
            client::now);
    Path folder = Path.of(get(settings, "outbox"));
    var outbox = new Outbox(client, folder);
    var rejections = new Rejections(folder, client.genesis().network());
    var wallet = Wallet.load(Path.of(get(settings, "key")));
    client.readAs(wallet);
    if (settings.containsKey("pass")) {
      client.showPass(get(settings, "pass"));
    }
    var memos = new Memo(get(settings, "salt"));
    var vetoes = new Outbox(client, folder.resolve("vetoes"));
    var bic =
        Optional.of("bic")
            .filter(settings::containsKey)
            .map(name -> Bic.of(get(settings, name, Bic.PATTERN, "BANKUS33XXX")));
    var banks = banks(settings);
    return new Bank(client, outbox, vetoes, rejections, wallet, bic, provider, banks, memos);
  }

  private static Map<String, Address> banks(Properties settings) throws IOException {
    var banks = new HashMap<String, Address>();
    for (String name : settings.stringPropertyNames()) {
      if (name.startsWith(BANK_PREFIX)) {
        String value = get(settings, name);
        boolean isFile = Files.exists(Path.of(value));
        Address address = isFile ? Wallet.load(Path.of(value)).address() : Address.parse(value);
        String bic = Bic.of(name.substring(BANK_PREFIX.length()));
        if (!bic.matches(Bic.PATTERN)) {
          exit("the setting " + name + " does not end in a BIC");
        } else if (!banks.computeIfAbsent(bic, it -> address).equals(address)) {
          exit("the settings give two wallets for " + bic);
        }
      }
    }
    return banks;
  }

  private static String get(Properties settings, String name) {
    if (!settings.containsKey(name)) {
      exit("the setting " + name + " is missing");
    }
    return settings.getProperty(name).strip();
  }

  private static String get(Properties settings, String name, String pattern, String example) {
    String value = get(settings, name);
    if (!value.matches(pattern)) {
      exit("the setting " + name + " is " + value + ", and must be written like " + example);
    }
    return value;
  }

  private static void exit(String message) {
    System.err.println(message);
    System.exit(EXIT_USAGE);
  }
}
