package tidewater;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;

/**
 * Reads a stranger's JSON. Jackson would turn a missing or mistyped field into 0 or "", so every
 * field is read through here, and anything unexpected is an {@link InvalidProofException}.
 */
final class Json {
  /** The parser keeps thousands of field names for good, so a liar's must be short. */
  private static final StreamReadConstraints LIMITS =
      StreamReadConstraints.builder().maxNameLength(256).build();

  static final ObjectMapper MAPPER =
      new ObjectMapper(JsonFactory.builder().streamReadConstraints(LIMITS).build());

  private Json() {}

  static JsonNode parse(byte[] text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException error) {
      throw new InvalidProofException("not JSON: " + error.getMessage());
    }
  }

  /** Counts without parsing: every value and name but the first comes after one of these. */
  static int mostValuesIn(byte[] text) {
    int count = 1;
    for (byte each : text) {
      count += each == '[' || each == '{' || each == ',' || each == ':' ? 1 : 0;
    }
    return count;
  }

  static Instant time(JsonNode node) {
    return Micros.instant(number(node));
  }

  /** A block has a {@code date} only if that is before its timestamp. */
  static Instant date(JsonNode block) {
    Instant timestamp = time(block.path("timestamp"));
    Instant date = block.has("date") ? time(block.get("date")) : timestamp;
    expect(!block.has("date") || date.isBefore(timestamp), "a date before its timestamp");
    return date;
  }

  static String text(JsonNode node) {
    expect(node.isTextual(), "text");
    // Half a surrogate pair would be signed as "?", and saved as what no other SDK can read.
    expect(UTF_8.newEncoder().canEncode(node.textValue()), "text in Unicode");
    return node.textValue();
  }

  /** The {@code epoch} field of an object. */
  static int epoch(JsonNode object) {
    return unsigned(object.path("epoch"), 31).intValue();
  }

  /** For an object that is kept, and whose every field is read: a liar may add nothing to it. */
  static JsonNode exactly(int fields, JsonNode object) {
    expect(object.size() == fields, fields + " fields");
    return object;
  }

  /** A new object with only these fields, which must have been verified: a liar may add others. */
  static ObjectNode only(JsonNode object, String... fields) {
    ObjectNode copy = MAPPER.createObjectNode();
    for (String field : fields) {
      if (object.has(field)) {
        copy.set(field, object.get(field));
      }
    }
    return copy;
  }

  static JsonNode list(JsonNode node) {
    expect(node.isArray(), "a list");
    return node;
  }

  static boolean bool(JsonNode node) {
    expect(node.isBoolean(), "true or false");
    return node.booleanValue();
  }

  static Bytes bytes(JsonNode node) {
    try {
      return Bytes.fromHex(text(node));
    } catch (IllegalArgumentException error) {
      throw new InvalidProofException("malformed JSON: expected hexadecimal digits");
    }
  }

  static Bytes bytes(JsonNode node, int size) {
    Bytes bytes = bytes(node);
    expect(bytes.size() == size, size + " bytes");
    return bytes;
  }

  /** A number from 0 to 2^63 - 1, which is room enough for heights, positions and times. */
  static long number(JsonNode node) {
    return unsigned(node, 63).longValue();
  }

  static BigInteger unsigned(JsonNode node, int bits) {
    expect(node.isIntegralNumber(), "a whole number");
    BigInteger value = node.bigIntegerValue();
    expect(value.signum() >= 0 && value.bitLength() <= bits, "a number of " + bits + " bits");
    return value;
  }

  /** Amounts are decimal digits in a string, so that JavaScript does not round them. */
  static BigInteger amount(JsonNode node) {
    expect(text(node).matches("[0-9]{1,20}"), "an amount");
    var value = new BigInteger(node.textValue());
    expect(value.bitLength() <= 64, "an amount of 64 bits");
    return value;
  }

  static Address address(JsonNode node) {
    try {
      return Address.parse(text(node));
    } catch (IllegalArgumentException error) {
      throw new InvalidProofException("malformed JSON: " + error.getMessage());
    }
  }

  private static void expect(boolean holds, String what) {
    if (!holds) {
      throw new InvalidProofException("malformed JSON: expected " + what);
    }
  }
}
