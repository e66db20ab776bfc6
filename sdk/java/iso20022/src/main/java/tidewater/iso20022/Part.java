package tidewater.iso20022;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * An element of a message, read strictly. Whatever breaks the schema in a field that is read is an
 * IllegalArgumentException. Paths are names with "/" between them, all in its own namespace.
 */
final class Part {
  private static final int MAX_DIGITS = 18;
  private static final String DECIMAL = "\\s*\\+?([0-9]{1,40}(\\.[0-9]{0,40})?|\\.[0-9]{1,40})\\s*";
  private static final Map<String, Pattern> PATTERNS = new ConcurrentHashMap<>();

  private final Part parent;
  private final String namespace;
  private final String name;
  private final String currency;
  private final List<Part> children = new ArrayList<>(0);
  private String text;

  Part(Part parent, String namespace, String name, String currency) {
    this.parent = parent;
    this.namespace = namespace;
    this.name = name;
    this.currency = currency;
  }

  /** For {@link Xml}: completes it, adds it to its parent, and gives that. */
  Part end(String ownText) {
    text = ownText.isBlank() && !children.isEmpty() ? "" : ownText;
    parent.children.add(this);
    return parent;
  }

  String name() {
    return name;
  }

  String namespace() {
    return namespace;
  }

  /** For a transaction, its message's GrpHdr. For a Document, its AppHdr, or else itself. */
  Part header() {
    return parent.children.get(0);
  }

  /** That of an amount. */
  String currency() {
    return currency;
  }

  List<Part> all(String path) {
    var found = new ArrayList<Part>();
    collect(path, 0, found);
    return found;
  }

  private void collect(String path, int from, List<Part> found) {
    int slash = path.indexOf('/', from);
    int length = (slash < 0 ? path.length() : slash) - from;
    for (Part child : children) {
      boolean isNamed = child.name.length() == length && path.startsWith(child.name, from);
      if (!isNamed || !namespace.equals(child.namespace)) {
        continue;
      } else if (slash < 0) {
        found.add(child);
      } else {
        child.collect(path, slash + 1, found);
      }
    }
  }

  boolean has(String path) {
    return !all(path).isEmpty();
  }

  /** Each element on the way must be there exactly once. */
  Part one(String path) {
    Part part = this;
    for (String name : path.split("/")) {
      List<Part> found = part.all(name);
      if (found.size() != 1) {
        throw new IllegalArgumentException(path + (found.isEmpty() ? " is missing" : " is there twice"));
      }
      part = found.get(0);
    }
    return part;
  }

  String text(String path, String pattern) {
    Part part = one(path);
    String text = part.text();
    check(part.children().isEmpty() && matches(text, pattern), path + " is malformed");
    return text;
  }

  Optional<String> optional(String path, String pattern) {
    return has(path) ? Optional.of(text(path, pattern)) : Optional.empty();
  }

  /** Its own text, without that of any elements in it. */
  String text() {
    return text;
  }

  /** Its text, in one spelling if that is a decimal. */
  String number() {
    return matches(text, DECIMAL) ? valueOf(text()).toPlainString() : text();
  }

  BigDecimal decimal(String path, int fractionDigits) {
    BigDecimal value = valueOf(text(path, DECIMAL));
    check(value.scale() <= fractionDigits && fits(value), path + " has too many digits");
    return value;
  }

  /** Whether the schemas allow a number with so many digits. */
  static boolean fits(BigDecimal number) {
    BigDecimal value = number.stripTrailingZeros();
    return value.precision() - Math.min(value.scale(), 0) <= MAX_DIGITS;
  }

  /** Its children must have these names, and stand in this order. */
  void checkSequence(List<String> names) {
    int place = 0;
    for (Part child : children()) {
      if (!names.contains(child.name) || !namespace.equals(child.namespace)) {
        throw new IllegalArgumentException(child.name + " in " + name + " is not supported");
      } else if (names.indexOf(child.name) < place) {
        throw new IllegalArgumentException(child.name + " is out of place in " + name);
      }
      place = names.indexOf(child.name);
    }
  }

  /** The pattern is a constant, and is compiled only once. */
  static boolean matches(String text, String pattern) {
    return PATTERNS.computeIfAbsent(pattern, Pattern::compile).matcher(text).matches();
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
    return children;
  }
}
