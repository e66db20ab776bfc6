package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static tidewater.iso20022.Part.check;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Predicate;

/**
 * A file of Java properties in which no line is dropped: each has a known name of its own, and a value.
 * Every fault is an IllegalArgumentException that names its line.
 */
record SettingsFile(Map<String, Line> lines) {
  /** As it reads in ISO 8859-1. Some editors put it in front. */
  private static final String BYTE_ORDER_MARK = "^\u00ef\u00bb\u00bf";
  private static final String BLANK_OR_COMMENT = "(?s)[ \t\f]*([#!].*)?";

  record Line(int number, String value) {}

  interface Reader<T> {
    T read(String value) throws IOException, InterruptedException;
  }

  static SettingsFile read(Path file, Predicate<String> isKnown) throws IOException {
    // A comment may be in any encoding, so each setting is decoded by itself.
    List<String> texts = Files.readString(file, ISO_8859_1).replaceFirst(BYTE_ORDER_MARK, "").lines().toList();
    var lines = new LinkedHashMap<String, Line>();
    for (int at = 0; at < texts.size(); at++) {
      if (Part.matches(texts.get(at), BLANK_OR_COMMENT)) {
        continue;
      }
      int number = at + 1;
      var text = new StringBuilder(texts.get(at));
      while (goesOn(texts.get(at)) && at + 1 < texts.size()) {
        text.append('\n').append(texts.get(++at));
      }
      Properties one = parse(number, text.toString());
      String name = one.stringPropertyNames().stream().findAny().orElse("");
      // A stray line may be a part of a secret, so it is not shown.
      check(isKnown.test(name), "line " + number + " does not begin with the name of a setting. To go on in another line, end the first with \\");
      var line = new Line(number, one.getProperty(name).strip());
      check(!line.value.isEmpty(), "line " + number + " gives " + name + " no value");
      Line earlier = lines.put(name, line);
      if (earlier != null) {
        throw new IllegalArgumentException("lines " + earlier.number + " and " + number + " both give " + name);
      }
    }
    return new SettingsFile(lines);
  }

  /** Whether it ends in a backslash that is not itself escaped. */
  private static boolean goesOn(String line) {
    int end = line.length();
    while (end > 0 && line.charAt(end - 1) == '\\') {
      end--;
    }
    return (line.length() - end) % 2 == 1;
  }

  private static Properties parse(int number, String bytes) throws IOException {
    var one = new Properties();
    try {
      one.load(new StringReader(UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString()));
    } catch (CharacterCodingException error) {
      throw new IllegalArgumentException("line " + number + " is not in UTF-8");
    } catch (IllegalArgumentException error) {
      throw new IllegalArgumentException("line " + number + " has \\u without four digits; write a backslash as \\\\");
    }
    check(one.size() == 1, "line " + number + " is not one setting");
    return one;
  }

  boolean has(String name) {
    return lines.containsKey(name);
  }

  List<String> namesFrom(String prefix) {
    return lines.keySet().stream().filter(it -> it.startsWith(prefix)).toList();
  }

  SettingsFile without(String pattern) {
    var rest = new LinkedHashMap<>(lines);
    rest.keySet().removeIf(it -> it.matches(pattern));
    return new SettingsFile(rest);
  }

  String get(String name) {
    check(has(name), "the setting " + name + " is missing");
    return lines.get(name).value;
  }

  String get(String name, String pattern, String example) {
    String value = get(name);
    check(value.matches(pattern), placeOf(name) + " is " + value + ", and must be written like " + example);
    return value;
  }

  Optional<String> optional(String name, String pattern, String example) {
    return Optional.of(name).filter(this::has).map(it -> get(it, pattern, example));
  }

  <T> T get(String name, Reader<T> reader) throws InterruptedException {
    String value = get(name);
    try {
      return reader.read(value);
    } catch (IOException | IllegalArgumentException error) {
      throw new IllegalArgumentException(placeOf(name) + ": " + (error instanceof IOException ? error : error.getMessage()));
    }
  }

  private String placeOf(String name) {
    return "in line " + lines.get(name).number + ", the setting " + name;
  }
}
