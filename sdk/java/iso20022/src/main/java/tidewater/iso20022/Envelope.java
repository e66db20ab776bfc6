package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.time.Instant;
import java.util.List;

/**
 * Finds the document in a file. It searches no element that it does not know, since a log, a copy
 * or a delivery report can hold a whole payment too.
 */
final class Envelope {
  static final String NOT_DUE = "its BizPrcgDt has not come yet";

  private static final String FED =
      "(FedNow|FedwireFunds)((Incoming|Outgoing)(Message)?|CustomerCreditTransfer|PaymentReturn)";
  private static final String FED_HEADER = "(FedNow|FedwireFunds)TechnicalHeader";

  private Envelope() {}

  /** Throws IllegalArgumentException if the file is no order to pay. */
  static Part documentOf(Part root) {
    if (root.name().equals("Document")) {
      return root;
    }
    List<Part> parts = bodyOf(root).children();
    List<String> names = parts.stream().map(Part::name).toList();
    if (names.equals(List.of("Document"))) {
      return parts.get(0);
    }
    check(
        names.equals(List.of("AppHdr", "Document")),
        "it must be a Document, or an envelope with only an AppHdr and a Document");
    checkHeader(parts.get(0), parts.get(1));
    return parts.get(1);
  }

  static Instant dueOf(Part document) {
    return Conditions.moment(document.header(), "BizPrcgDt").orElse(Instant.MIN);
  }

  private static Part bodyOf(Part envelope) {
    if (envelope.name().equals("DataPDU")) {
      Fields.check(envelope);
      envelope.all("Header/Message").forEach(Envelope::checkOriginal);
      return envelope.one("Body");
    }
    var inner = envelope.children().stream().filter(it -> !it.name().matches(FED_HEADER)).toList();
    boolean isFed = envelope.name().matches(FED) && inner.size() == 1;
    return isFed && inner.get(0).name().matches(FED) ? bodyOf(inner.get(0)) : envelope;
  }

  /** For Swift's header and all that is in it. */
  private static void checkOriginal(Part part) {
    String name = part.name();
    String text = part.text().strip();
    boolean isCopy =
        name.equals("MessageContext")
            ? !text.equals("Original")
            : name.matches(".*(Copy|Retriev).*") && !text.equals("false");
    check(!isCopy, name + " says that it is not simply the original");
    check(!name.equals("Service") || !text.contains("!"), "its Service is one for tests");
    part.children().forEach(Envelope::checkOriginal);
  }

  private static void checkHeader(Part header, Part document) {
    String kind = Message.SCHEMAS + "head.001.";
    check(header.namespace().startsWith(kind), "AppHdr has another namespace");
    Fields.check(header);
    check(
        header.all("MsgDefIdr").stream()
            .allMatch(it -> document.namespace().equals(Message.SCHEMAS + it.text())),
        "MsgDefIdr names another kind of message");
    check(!Instant.now().isBefore(dueOf(document)), NOT_DUE);
    // A duplicate is a repeat, which gets the first one's answers.
    check(
        !header.has("CpyDplct") || header.text("CpyDplct", "COPY|CODU|DUPL").equals("DUPL"),
        "CpyDplct says that it is a copy, for information only");
  }
}
