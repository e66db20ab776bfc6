package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Document;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** A pacs.008 that is sound as a whole. {@link Instruction} judges each of its transactions. */
record Message(String id, List<Part> transactions) {
  private static final String SCHEMAS = "urn:iso:std:iso:20022:tech:xsd:";
  private static final String NAMESPACE = SCHEMAS + "pacs.008.001.08";
  private static final String AMOUNT = "IntrBkSttlmAmt";
  private static final String TOTAL = "TtlIntrBkSttlmAmt";

  /** Throws IllegalArgumentException if none of it may be paid. */
  static Message read(Path file) throws IOException {
    Part document = unwrap(new Part(parse(file).getDocumentElement()));
    check(NAMESPACE.equals(document.namespace()), "it has another namespace");
    document.checkSequence(List.of("FIToFICstmrCdtTrf"));
    Part body = document.one("FIToFICstmrCdtTrf");
    body.checkSequence(List.of("GrpHdr", "CdtTrfTxInf"));
    Part header = body.one("GrpHdr");
    header.one("CreDtTm");
    String method = header.text("SttlmInf/SttlmMtd", "INDA|INGA|COVE|CLRG");
    check(!method.equals("COVE"), "SttlmMtd is COVE, so another payment settles it");
    Fields.check(header);
    var message = new Message(header.text("MsgId", "(?s).{1,35}"), body.all("CdtTrfTxInf"));
    message.checkTotals(header);
    return message;
  }

  /** The document may come in an envelope, after an application header. */
  private static Part unwrap(Part root) {
    if (root.name().equals("Document")) {
      return root;
    }
    List<Part> parts = root.children();
    List<String> names = parts.stream().map(Part::name).toList();
    if (names.equals(List.of("Document"))) {
      return parts.get(0);
    }
    check(
        names.equals(List.of("AppHdr", "Document")),
        "it must be a Document, or an envelope with only an AppHdr and a Document");
    Part header = parts.get(0);
    check(header.namespace().startsWith(SCHEMAS + "head.001."), "AppHdr has another namespace");
    Fields.check(header);
    check(
        header.all("MsgDefIdr").stream().allMatch(it -> NAMESPACE.equals(SCHEMAS + it.text())),
        "MsgDefIdr names another kind of message");
    // A duplicate is a repeat, which gets the first one's answers.
    check(
        !header.has("CpyDplct") || header.text("CpyDplct", "COPY|CODU|DUPL").equals("DUPL"),
        "CpyDplct says that it is a copy, for information only");
    return parts.get(1);
  }

  /** They show whether a transaction was lost or added on the way. */
  private void checkTotals(Part header) {
    long count = Long.parseLong(header.text("NbOfTxs", "[0-9]{1,15}"));
    check(
        count > 0 && count == transactions.size(),
        "NbOfTxs is " + count + ", and it holds " + transactions.size() + " transactions");
    for (String total : List.of("CtrlSum", TOTAL)) {
      if (header.has(total)) {
        var amounts = transactions.stream().map(it -> it.decimal(AMOUNT, 5));
        BigDecimal sum = amounts.reduce(BigDecimal.ZERO, BigDecimal::add);
        check(header.decimal(total, 17).compareTo(sum) == 0, total + " is not the amounts' sum");
      }
    }
    for (Part total : header.all(TOTAL)) {
      String currency = total.currency();
      var currencies = transactions.stream().map(it -> it.one(AMOUNT).currency());
      check(currencies.allMatch(currency::equals), TOTAL + " is in another currency");
    }
  }

  private static Document parse(Path file) throws IOException {
    try {
      var factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setCoalescing(true);
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      var parser = factory.newDocumentBuilder();
      // The default handler would print each error as well.
      parser.setErrorHandler(new DefaultHandler());
      return parser.parse(file.toFile());
    } catch (SAXException error) {
      throw new IllegalArgumentException(error.getMessage());
    } catch (ParserConfigurationException error) {
      throw new AssertionError("every Java's own parser has this feature", error);
    }
  }
}
