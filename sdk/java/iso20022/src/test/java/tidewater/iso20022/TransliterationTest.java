package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tidewater.Bytes;
import tidewater.Order;
import tidewater.Reference;

class TransliterationTest extends GatewayFixture {
  @Test
  void aRepeatInOtherLettersIsNeitherRejectedNorPaidAgain() throws Exception {
    var firsts = new ArrayList<String>();
    var repeats = new ArrayList<String>();
    for (String pair : List.of("Michał>Michal", "SOREN>Søren", "Müller>Mueller", "Мария>Mariya", "Đức>?uc")) {
      String[] names = pair.split(">");
      String ids = "<TxId>" + firsts.size() + "</TxId><UETR>";
      String it = transaction(UUID.randomUUID().toString()).replaceAll("<TxId>.*</TxId>", "").replace("<UETR>", ids);
      firsts.add(it.replace("Maria", names[0]));
      repeats.add(it.replace("Maria", names[1]));
      repeats.add(it.replace("Maria", names[1]).replaceAll("<UETR>.*</UETR>", ""));
    }
    var paid = Collections.nCopies(firsts.size(), "ACSC NARR");
    assertEquals(paid, run("17.05", firsts));
    long before = balance(alice, "USD");
    for (String settings : List.of("17.05", "17.05\noutbox = other")) {
      assertEquals(Collections.nCopies(repeats.size(), "PDNG NARR"), run(settings, repeats));
      assertEquals(paid, run(settings, firsts));
    }
    assertEquals(List.of("PDNG NARR"), run("17.05", List.of(firsts.get(0).replace("25.00", "26.00"))));
    assertEquals(before, balance(alice, "USD"));
  }

  @Test
  void aRepeatInOtherLettersOfWhatAnEarlierGatewayPaidIsNotPaidAgain() throws Exception {
    useAWalletWithoutABook();
    String first = transaction(UETR).replace("MXN", "USD").replace("Maria", "Michał");
    Bytes memo = new Memo("s").of(Instruction.of(parts(List.of(first)).get(0)));
    Order order = client.order(alice, network.wallet("maria").address(), cents(25_00));
    client.submit(order.withReference(Reference.of(UETR)).withMemo(memo).signedBy(alice.signer()));
    var statuses = run("17.05\nsalt = s", List.of(first.replace("ł", "l").replaceAll("<UETR>.*</UETR>", "")));
    assertEquals(List.of("PDNG NARR"), statuses);
    assertEquals(List.of("PDNG NARR"), run("17.05\nsalt = s", List.of(first.replace("ł", "l"))));
    assertEquals(25_00, dollars());
  }
}
