package tidewater.iso20022;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/**
 * An element of a pacs.008, read strictly. Prowide's parser validates nothing: of two amounts it
 * takes the second. Here whatever breaks the schema in a field that is read is an
 * IllegalArgumentException. Paths are names with "/" between them, all in its own namespace.
 */
record Part(Element element) {
  private static final int MAX_DIGITS = 18;
  private static final String DECIMAL = "\\s*\\+?([0-9]{1,40}(\\.[0-9]{0,40})?|\\.[0-9]{1,40})\\s*";

  String name() {
    return element.getLocalName();
  }

  String namespace() {
    return String.valueOf(element.getNamespaceURI());
  }

  Part parent() {
    return new Part((Element) element.getParentNode());
  }

  /** That of an amount. */
  String currency() {
    return element.getAttribute("Ccy");
  }

  List<Part> all(String path) {
    String[] names = path.split("/", 2);
    var found = new ArrayList<Part>();
    for (Part child : children()) {
      if (names[0].equals(child.name()) && namespace().equals(child.namespace())) {
        found.addAll(names.length == 1 ? List.of(child) : child.all(names[1]));
      }
    }
    return found;
  }

  boolean has(String path) {
    return !all(path).isEmpty();
  }

  /** Each element on the way must be there exactly once. */
  Part one(String path) {
    Part part = this;
    for (String name : path.split("/")) {
      List<Part> found = part.all(name);
      check(found.size() == 1, path + (found.isEmpty() ? " is missing" : " is there twice"));
      part = found.get(0);
    }
    return part;
  }

  String text(String path, String pattern) {
    Part part = one(path);
    String text = part.text();
    check(part.children().isEmpty() && text.matches(pattern), path + " is malformed");
    return text;
  }

  /** Its own text, without that of any elements in it. */
  String text() {
    var text = new StringBuilder();
    for (Node node = element.getFirstChild(); node != null; node = node.getNextSibling()) {
      text.append(node.getNodeType() == Node.TEXT_NODE ? node.getNodeValue() : "");
    }
    return text.toString();
  }

  /** Its text, in one spelling if that is a decimal. */
  String number() {
    return text().matches(DECIMAL) ? valueOf(text()).toPlainString() : text();
  }

  BigDecimal decimal(String path, int fractionDigits) {
    BigDecimal value = valueOf(text(path, DECIMAL));
    int wholeDigits = value.precision() - value.scale();
    check(
        value.scale() <= fractionDigits && Math.max(wholeDigits, value.precision()) <= MAX_DIGITS,
        path + " has too many digits");
    return value;
  }

  /** Its children must have these names, and stand in this order. */
  void checkSequence(List<String> names) {
    int place = 0;
    for (Part child : children()) {
      String name = child.name();
      check(
          names.contains(name) && namespace().equals(child.namespace()),
          name + " in " + name() + " is not supported");
      check(names.indexOf(name) >= place, name + " is out of place in " + name());
      place = names.indexOf(name);
    }
  }

  static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  private static BigDecimal valueOf(String decimal) {
    return new BigDecimal(decimal.strip()).stripTrailingZeros();
  }

  List<Part> children() {
    var children = new ArrayList<Part>();
    for (Node node = element.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element child) {
        children.add(new Part(child));
      }
    }
    return children;
  }
}
