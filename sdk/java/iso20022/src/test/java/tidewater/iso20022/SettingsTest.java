package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.StringReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** No line of the settings is dropped, and no salt that others know hides anything. */
class SettingsTest extends GatewayFixture {
  private static final String PUBLISHED = "replace this with 32 random characters";
  private static final String CAROL = "localnet/wallets/carol.key";
  private static final String SIX_LINES =
      """
      genesis = localnet/genesis.json
      outbox = outbox
      bic = BANKUS33XXX
      key = localnet/wallets/alice.key
      salt = a salt
      bank.BANKMXMMXXX = localnet/wallets/maria.key
      """;

  /** The exit code, and the log. */
  private String give(byte[] settings) throws Exception {
    Files.write(folder.resolve("typed"), settings);
    Files.writeString(folder.resolve("in.xml"), message(List.of(inDollars())));
    var log = new ByteArrayOutputStream();
    return new Gateway(folder, new PrintStream(new ByteArrayOutputStream()), new PrintStream(log)).run(List.of("typed", "in.xml")) + " " + log;
  }

  @Test
  void aLineThatWouldBeDroppedIsRefusedByItsNumber() throws Exception {
    var slips =
        Map.ofEntries(
            Map.entry("other_wallets =\n    " + CAROL, "line 7 gives other_wallets no value"),
            Map.entry("other_wallets = " + CAROL + ",\n    localnet/wallets/bob.key", "line 8 does not begin"),
            Map.entry("other_wallets = " + CAROL + ",", "line 7, the setting other_wallets: a wallet is missing"),
            Map.entry("other_wallets = " + CAROL + "\nother_wallets = localnet/wallets/bob.key", "lines 7 and 8"),
            Map.entry("other_wallets = old.key", "line 7, the setting other_wallets: there is no key file old.key"),
            Map.entry("other_wallets = none, " + CAROL, "line 7"),
            Map.entry("other_wallets = none\nbank.BANKMXMMXXX = " + CAROL, "lines 6 and 8"),
            Map.entry("other_wallets = none\nbank.BANKMXMM = " + CAROL, "line 8"),
            Map.entry("other_wallets = none\nBank.BANKGB22XXX = " + CAROL, "line 8"),
            Map.entry("other_wallets = none\nprovider.least_rate.USD = 1", "line 8"),
            Map.entry("other_wallets = none\n= secret", "line 8"),
            Map.entry("other_wallets = none\nsecret", "line 8"),
            Map.entry("connector.url = http://127.0.0.1:1\nconnector.token = secret\u200b", "line 8, the setting connector.token"),
            Map.entry("other_wallets = C:\\users\\old.key", "line 7 has \\u"));
    for (var slip : slips.entrySet()) {
      String said = give((SIX_LINES + slip.getKey()).getBytes(UTF_8));
      assertTrue(said.startsWith("2 ") && said.contains(slip.getValue()) && !said.contains("secret"), said);
    }
    assertTrue(give(SIX_LINES.getBytes(UTF_16)).contains("line 1 is not in UTF-8"));
    assertEquals(0, dollars());
  }

  @Test
  void aFileAsEditorsSaveItIsRead() throws Exception {
    String text = "# M\u00e9xico \\\n" + SIX_LINES + "\t\nother_wallets = " + CAROL + ", \\\n    localnet/wallets/bob.key  ";
    for (byte[] saved : List.of(text.getBytes(ISO_8859_1), ("\ufeff" + text.replace("\n", "\r\n")).getBytes(UTF_8))) {
      String said = give(saved);
      assertTrue(said.startsWith("0 "), said);
    }
  }

  @Test
  void whateverIsNotRefusedReadsAsJavaPropertiesDo() throws Exception {
    var random = new Random(1);
    List<String> pieces = List.of("a", "b", "c", "u", "=", " = ", ":", " ", "\t", "\\", "\\\n", "\n", "\n", "\r\n", "\r", "#", "!", "\u00c5");
    int accepted = 0;
    for (int round = 0; round < 20_000; round++) {
      var text = new StringBuilder();
      random.ints(random.nextInt(14), 0, pieces.size()).forEach(it -> text.append(pieces.get(it)));
      Path file = Files.writeString(folder.resolve("fuzzed"), text);
      var ours = new HashMap<Object, Object>();
      try {
        SettingsFile.read(file, it -> !it.isEmpty()).lines().forEach((name, line) -> ours.put(name, line.value()));
      } catch (IllegalArgumentException refusal) {
        assertTrue(refusal.getMessage().startsWith("line"), refusal::getMessage);
        continue;
      }
      var theirs = new Properties();
      theirs.load(new StringReader(text.toString()));
      theirs.replaceAll((name, value) -> value.toString().strip());
      assertEquals(new HashMap<>(theirs), ours, text::toString);
      accepted += ours.size();
    }
    assertTrue(accepted > 1000, accepted + " settings");
  }

  @Test
  void theExampleMakesASaltOfItsOwn() throws Exception {
    var paid = List.of(inDollars());
    assertEquals(List.of("ACSC NARR"), run("17.05", paid));
    String made = Files.readString(folder.resolve("localnet/gateway.salt")).strip();
    assertEquals(32, made.length());
    assertNotEquals(made, Salt.of("file:another", folder));
    assertEquals(List.of("ACSC NARR"), run("17.05\noutbox = b\nsalt = " + made, paid));
    assertEquals(List.of("PDNG NARR"), run("17.05\noutbox = c\nsalt = " + PUBLISHED, paid));
  }

  @Test
  void aSaltThatOtherFirmsCanGuessGivesItsOldAnswersAndNoNewMemo() throws Exception {
    URI own = URI.create("http://127.0.0.1:7400");
    var shared = List.of(own, URI.create("https://validator.example.com"));
    assertTrue(Salt.isExposed(PUBLISHED, shared) && Salt.isExposed("bank", shared));
    assertFalse(Salt.isExposed(PUBLISHED, List.of(own)) || Salt.isExposed("f3a9 c1d07b2e", shared));

    String settings = "17.05\nsalt = " + PUBLISHED;
    var old = List.of(inDollars(), inDollars().replace(BIC, "NOBANKXX"));
    assertEquals(List.of("ACSC NARR", "RJCT NARR"), run(settings, old));
    Bank it = Setup.read(folder, folder.resolve(settings(settings, "exposed"))).bank(System.err);
    try (var connection = it.client()) {
      var bank = new Bank(connection, it.outbox(), it.folder(), it.rejections(), it.payer(), it.bic(), it.banks(), new Memo(PUBLISHED, true), it.wallets());
      var all = parts(List.of(old.get(0), old.get(1), inDollars(), inDollars().replace(BIC, "NOBANKXX")));
      assertEquals(List.of("ACSC", "RJCT", "PDNG", "PDNG"), bank.settle(new Batch(4), all).stream().map(Status::code).toList());
    }
    assertEquals(25_00, dollars());
  }
}
