package tidewater;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.regex.Pattern;

/**
 * The caller's own name for a transfer. An {@link Outbox} pays each name at most once.
 *
 * <p>Only its 16 bytes count. If they do not show its text, an outbox sends that beside them.
 */
public final class Reference {
  static final int SIZE = 16;
  private static final int MAX_CARRIED_BYTES = 255;
  private static final Pattern UUID = Pattern.compile("\\p{XDigit}{32}|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final SecureRandom RANDOM = new SecureRandom();
  /** A space is allowed only between other characters. U+FFFD stands for one lost in decoding. */
  private static final Pattern INVISIBLE =
      Pattern.compile(
          "\\A | \\z|[\\x00-\\x1f\\x7f-\\xa0\\xad\\u034f\\u061c\\u115f\\u1160\\u1680\\u17b4\\u17b5"
              + "\\u180b-\\u180f\\u2000-\\u200f\\u2028-\\u202f\\u205f-\\u206f\\u3000\\u3164"
              + "\\ufe00-\\ufe0f\\ufeff\\uffa0\\ufff0-\\uffff\\x{1bca0}-\\x{1bca3}"
              + "\\x{1d173}-\\x{1d17a}\\x{e0000}-\\x{e0fff}]");

  private final Bytes bytes;
  private final Bytes carried;

  public Reference(Bytes bytes) {
    this(bytes, Bytes.EMPTY);
  }

  private Reference(Bytes bytes, Bytes carried) {
    this.bytes = bytes.sized(SIZE);
    this.carried = carried;
  }

  /** As a transfer has it. Validators do not look at the text, so it counts only if it gives the bytes. */
  static Reference read(Bytes bytes, Bytes text) {
    try {
      Reference named = text.size() == 0 ? null : of(new String(text.array, UTF_8));
      return named != null && named.bytes.equals(bytes) ? named : new Reference(bytes);
    } catch (IllegalArgumentException noReference) {
      return new Reference(bytes);
    }
  }

  public Bytes bytes() {
    return bytes;
  }

  /** Its text, or nothing if that need not or cannot travel. */
  Bytes carried() {
    return carried;
  }

  /** From a UETR, an invoice number or any other text, by the rule in sdk/README.md. */
  public static Reference of(String text) {
    if (UUID.matcher(text).matches()) {
      return new Reference(Bytes.fromHex(text.replace("-", "")));
    }
    if (text.isEmpty()) {
      throw new IllegalArgumentException("a reference cannot be empty");
    }
    // A second spelling of a reference would be paid again.
    if (INVISIBLE.matcher(text).find()) {
      throw new IllegalArgumentException("a reference has a lost or invisible character");
    }
    if (!Normalizer.isNormalized(text, Normalizer.Form.NFC)) {
      throw new IllegalArgumentException("a reference must be in Unicode's composed form, NFC");
    }
    // It would be encoded as "?", and so be taken for another reference.
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("a reference holds half a surrogate pair");
    }
    if (isMisread(text)) {
      throw new IllegalArgumentException("a reference is UTF-8 that was read in another encoding");
    }
    var encoded = new Bytes(text.getBytes(UTF_8));
    boolean isShort = encoded.size() <= SIZE;
    boolean showsItself = isShort && encoded.size() == text.length();
    boolean travels = !showsItself && encoded.size() <= MAX_CARRIED_BYTES;
    return new Reference((isShort ? encoded : encoded.sha256()).first(SIZE), travels ? encoded : Bytes.EMPTY);
  }

  /** Whether it is UTF-8 that was read as Windows-1252, which has every letter of Latin-1. */
  private static boolean isMisread(String text) {
    // Pairs of these are valid UTF-8 by chance, in Czech and Slovak words such as VÝŠKU.
    if (text.chars().allMatch(it -> it < 0x80 || "ÉÍÓÔÚÝŠŽšž".indexOf(it) >= 0)) {
      return false;
    }
    try {
      var bytes = Charset.forName("windows-1252").newEncoder().encode(CharBuffer.wrap(text));
      return !text.contentEquals(UTF_8.newDecoder().decode(bytes));
    } catch (CharacterCodingException notSo) {
      return false;
    }
  }

  public static Reference random() {
    byte[] bytes = new byte[SIZE];
    RANDOM.nextBytes(bytes);
    return new Reference(new Bytes(bytes));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Reference it && bytes.equals(it.bytes);
  }

  @Override
  public int hashCode() {
    return bytes.hashCode();
  }

  /** As the text that it was made from, where that is known, and otherwise as a UUID. */
  @Override
  public String toString() {
    if (carried.size() > 0) {
      return new String(carried.array, UTF_8);
    }
    String text = new String(bytes.array, UTF_8);
    return text.matches("[ -~]+\0*")
        ? text.replace("\0", "")
        : bytes.toString().replaceFirst("(.{8})(.{4})(.{4})(.{4})", "$1-$2-$3-$4-");
  }
}
