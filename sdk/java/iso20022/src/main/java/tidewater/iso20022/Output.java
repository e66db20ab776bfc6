package tidewater.iso20022;

import java.io.PrintStream;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import tidewater.Reference;

/** Writes a message in ASCII, which any XML parser reads, whatever characters its texts have. */
final class Output {
  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  private final PrintStream stream;
  private final PrintWriter writer;
  private final Deque<String> open = new ArrayDeque<>(List.of("Document"));

  /** Begins a message of this {@code kind}, such as pacs.002.001.10, and writes its header. */
  Output(PrintStream stream, String kind, String body) {
    this.stream = stream;
    this.writer = new PrintWriter(stream);
    writer.println("<?xml version=\"1.0\" encoding=\"UTF-8\"?>");
    writer.println("<Document xmlns=\"" + Message.SCHEMAS + kind + "\">");
    begin(body).begin("GrpHdr").put("MsgId", Reference.random().bytes());
    put("CreDtTm", Instant.now().truncatedTo(ChronoUnit.MILLIS)).end();
  }

  Output begin(String name) {
    line("<" + name + ">");
    open.push(name);
    return this;
  }

  Output end() {
    return line("</" + open.pop() + ">");
  }

  /** Each name on the path is an element of its own. */
  Output put(String path, Object value) {
    String xml = escaped(value.toString());
    String[] names = path.split("/");
    for (int at = names.length - 1; at >= 0; at--) {
      xml = "<" + names[at] + ">" + xml + "</" + names[at] + ">";
    }
    return line(xml);
  }

  /** A negative amount is a debit. */
  Output putAmount(BigDecimal amount, String currency) {
    line("<Amt Ccy=\"" + currency + "\">" + amount.abs().toPlainString() + "</Amt>");
    return put("CdtDbtInd", amount.signum() < 0 ? "DBIT" : "CRDT");
  }

  /** Ends the message. Gives false if it could not be written, as on a full disk. */
  boolean finish() {
    while (!open.isEmpty()) {
      end();
    }
    return !writer.checkError() && !stream.checkError();
  }

  private Output line(String xml) {
    writer.println("  ".repeat(open.size()) + xml);
    return this;
  }

  private static String escaped(String text) {
    var xml = new StringBuilder();
    for (int character : text.codePoints().toArray()) {
      boolean isControl = character < ' ' && "\t\n\r".indexOf(character) < 0;
      boolean isInXml = !isControl && Character.getType(character) != Character.SURROGATE && character != 0xfffe && character != 0xffff;
      if (' ' <= character && character <= '~' && "<>&\"".indexOf(character) < 0) {
        xml.appendCodePoint(character);
      } else {
        xml.append("&#").append(isInXml ? character : REPLACEMENT_CHARACTER).append(';');
      }
    }
    return xml.toString();
  }
}
