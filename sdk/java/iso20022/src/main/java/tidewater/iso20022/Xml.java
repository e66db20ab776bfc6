package tidewater.iso20022;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.xml.sax.Attributes;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Reads a file into {@link Part}s. Unlike a DOM, those can be read by several threads. */
final class Xml extends DefaultHandler {
  private static final int MAX_DEPTH = 100;

  private final Deque<StringBuilder> texts = new ArrayDeque<>();
  private Part open = new Part(null, "", "", "");

  private Xml() {}

  /** Throws IllegalArgumentException if it is not XML, or has a DOCTYPE. */
  static Part read(Path file) throws IOException {
    try (var input = Files.newInputStream(file)) {
      var factory = SAXParserFactory.newDefaultNSInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      var reader = new Xml();
      factory.newSAXParser().parse(input, reader);
      return reader.open.children().get(0);
    } catch (SAXException error) {
      throw new IllegalArgumentException(error.getMessage());
    } catch (ParserConfigurationException error) {
      throw new AssertionError("every Java's own parser has this feature", error);
    }
  }

  @Override
  public void startElement(String namespace, String name, String withPrefix, Attributes attributes) {
    Part.check(texts.size() < MAX_DEPTH, "its elements are nested too deeply");
    String currency = attributes.getValue("Ccy");
    open = new Part(open, namespace, name, currency == null ? "" : currency);
    texts.push(new StringBuilder());
  }

  @Override
  public void characters(char[] characters, int start, int length) {
    texts.element().append(characters, start, length);
  }

  @Override
  public void endElement(String namespace, String name, String withPrefix) {
    open = open.end(texts.pop().toString());
  }
}
