package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The shapes in which banks send a pacs.008. */
class MessagesTest extends GatewayFixture {
  private static final String CREDITOR = "<BICFI>BANKMXMMXXX</BICFI>";
  private static final String ROUTING_NUMBER =
      "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>%s</MmbId></ClrSysMmbId>";
  private static final String BANKS =
      """
      17.05
      bank.USABA.011 = localnet/wallets/alice.key
      bank.USABA.022 = localnet/wallets/maria.key
      bank.USABA.033 = localnet/wallets/bob.key
      bank.LEI.00000000000000000098 = localnet/wallets/maria.key
      bank.id.40012 = localnet/wallets/maria.key
      bank.name.Banco\\ Uno = localnet/wallets/maria.key""";

  private static String with(String fields) throws Exception {
    return inDollars().replace("<ChrgBr>", fields + "<ChrgBr>");
  }

  private static String named(String transaction, String ids) {
    return transaction.replaceFirst("<UETR>.*</UETR>", ids);
  }

  @Test
  void optionalFieldsMayBeLeftOutAndBanksNeedNoBic() throws Exception {
    String first = inDollars();
    String sepa = named(with("<IntrBkSttlmDt>2020-01-02</IntrBkSttlmDt>"), "<TxId>7</TxId>").replace("-42", "-43");
    String euros = "<InstdAmt Ccy='EUR'>20.00</InstdAmt>";
    String advice = "</CdtrAcct><InstrForCdtrAgt><Cd>%s</Cd></InstrForCdtrAgt>";
    var paid =
        List.of(
            first,
            sepa.replace("BICFI", "BIC"),
            withIds("INV-44", ""),
            inDollars().replaceAll("<(Dbtr|Cdtr)Acct>.*", ""),
            inDollars().replace("<Nm>Maria Lopez</Nm>", "<Id><OrgId><AnyBIC>FIRMMXMM</AnyBIC></OrgId></Id>"),
            inDollars().replaceFirst("<CdtrAcct>.*", "<CdtrAcct><Prxy><Id>+52-5</Id></Prxy></CdtrAcct>"),
            inDollars()
                .replace(CREDITOR, ROUTING_NUMBER.formatted("022"))
                .replace("<BICFI>BANKUS33XXX</BICFI>", ROUTING_NUMBER.formatted("011")),
            inDollars().replace(CREDITOR, "<LEI>00000000000000000098</LEI>"),
            inDollars().replace(CREDITOR, "<Othr><Id>40012</Id></Othr>"),
            inDollars().replace(CREDITOR, "<Nm>Banco Uno</Nm>"),
            with(euros + "<XchgRate>1.25</XchgRate>"),
            with("<AddtlDtTm><XpryDtTm>2999-01-01T00:00:00Z</XpryDtTm></AddtlDtTm>"),
            inDollars().replace("</CdtrAcct>", advice.formatted("PHOB")));
    var repeats =
        List.of(
            Map.entry(first.replace(CREDITOR, ROUTING_NUMBER.formatted("022")), "ACSC NARR"),
            Map.entry(first.replace("</CdtrAcct>", "<Ccy>USD</Ccy></CdtrAcct>"), "ACSC NARR"),
            Map.entry(sepa, "ACSC NARR"),
            Map.entry(sepa.replace("SLEV", ""), "ACSC NARR"),
            Map.entry(sepa.replace("2020-01", "2020-02"), "PDNG NARR"));
    var others =
        List.of(
            Map.entry(named(inDollars(), "").replace("INV-42", "NOTPROVIDED"), "PDNG NARR"),
            Map.entry(inDollars().replace(CREDITOR, CREDITOR + ROUTING_NUMBER.formatted("033")), "RJCT NARR"),
            Map.entry(inDollars().replace(CREDITOR, "<BICFI>OTHRMXMM</BICFI><Nm>Banco Uno</Nm>"), "RJCT NARR"),
            Map.entry(inDollars().replace("<BICFI>BANKUS33XXX</BICFI>", "<Nm>Other</Nm>"), "RJCT NARR"),
            Map.entry(with(euros), "RJCT NARR"),
            Map.entry(with(euros + "<XchgRate>1.26</XchgRate>"), "RJCT NARR"),
            Map.entry(with("<AddtlDtTm><XpryDtTm>2020-01-01T00:00:00Z</XpryDtTm></AddtlDtTm>"), "RJCT TM01"),
            Map.entry(with("<AgrdRate/>"), "RJCT NARR"),
            Map.entry(inDollars().replace("</CdtrAcct>", advice.formatted("HOLD")), "RJCT NARR"));
    var cases = Stream.concat(paid.stream().map(it -> Map.entry(it, "ACSC NARR")), others.stream()).toList();
    String message = message(cases.stream().map(Map.Entry::getKey).toList());
    var expected = cases.stream().map(Map.Entry::getValue).toList();
    assertEquals(expected, run(BANKS, message.replace("001.08", "001.13")));
    assertTrue(Files.readString(folder.resolve("out.xml")).contains("pacs.008.001.13"));
    assertEquals(repeats.stream().map(Map.Entry::getValue).toList(), runApart(BANKS, repeats.stream().map(Map.Entry::getKey).toList()));

    Path settings = folder.resolve("out.xml.settings");
    String alone = Files.readString(settings).replace("\nprovider.", "\n#");
    Files.writeString(settings, alone);
    Path file = Files.writeString(folder.resolve("in.xml"), message(List.of(inDollars(), another())));
    Bank bank = Setup.read(folder, settings).bank(System.err);
    var statuses = bank.settle(new Batch(2), Message.read(file).transactions());
    bank.client().close();
    assertEquals(List.of("ACSC", "RJCT"), statuses.stream().map(Status::code).toList());
    assertEquals(25_00L * (paid.size() + 1), balance(network.wallet("maria"), "USD"));
  }

  @Test
  void envelopesAreOpenedUnlessTheyHoldACopyOrAReport() throws Exception {
    String document = sample().substring(sample().indexOf("<Document")).replace("001.08", "001.02");
    String body =
        "<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.03'>"
            + "<BizPrcgDt>2020-01-01T00:00:00-05:00</BizPrcgDt></AppHdr>"
            + document;
    String swift =
        """
        <s:DataPDU xmlns:s='urn:swift:saa:xsd:saa.2.0'><s:Revision>2.0.14</s:Revision><s:Header><s:Message>
          <s:InterfaceInfo><s:MessageContext>Original</s:MessageContext></s:InterfaceInfo>
          <s:NetworkInfo><s:Service>swift.finplus</s:Service></s:NetworkInfo>
        </s:Message></s:Header><s:Body>%s</s:Body></s:DataPDU>"""
            .formatted(body);
    String fed =
        """
        <FedNowIncoming><FedNowTechnicalHeader/><FedNowIncomingMessage><FedNowCustomerCreditTransfer>
        %s</FedNowCustomerCreditTransfer></FedNowIncomingMessage></FedNowIncoming>"""
            .formatted(body);
    Path file = folder.resolve("in.xml");
    for (String sound : List.of(swift, fed, fed.replace("FedNow", "FedwireFunds"))) {
      assertEquals("pacs.008.001.02", Message.read(Files.writeString(file, sound)).kind());
    }
    for (String other :
        List.of(
            swift.replace("s:Message>", "s:TransmissionReport>"),
            swift.replace("Original", "Copy"),
            swift.replace("finplus", "finplus!pf"),
            swift.replace("<s:Service>", "<s:IsCopyRequested>true</s:IsCopyRequested><s:Service>"),
            fed.replace("CustomerCreditTransfer", "MessageReject"))) {
      assertThrows(IllegalArgumentException.class, () -> Message.read(Files.writeString(file, other)), other);
    }
  }
}
