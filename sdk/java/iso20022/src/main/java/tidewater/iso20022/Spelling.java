package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Takes out of a text what editors and banks' systems change as they pass it on. */
final class Spelling {
  private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  private static final Pattern ACCENTS = Pattern.compile("[\\u0300-\\u036f]");
  private static final List<Charset> SINGLE_BYTES = List.of(ISO_8859_1, Charset.forName("windows-1252"));

  private Spelling() {}

  private static boolean isAscii(String text) {
    return text.chars().allMatch(it -> it < 0x80);
  }

  /** For an id, in which capitals count. */
  static String plain(String text) {
    String visible =
        isAscii(text) ? text : Normalizer.normalize(INVISIBLE.matcher(reread(text)).replaceAll(""), Normalizer.Form.NFC);
    return SPACES.matcher(visible).replaceAll(" ").strip();
  }

  /** For a name or free text: in capitals, and without accents. */
  static String loose(String text) {
    String apart = Normalizer.normalize(plain(text), Normalizer.Form.NFKD);
    return ACCENTS.matcher(apart).replaceAll("").toUpperCase(Locale.ROOT);
  }

  /** A file may have been saved as UTF-8, and still declare the encoding that it had. */
  private static String reread(String text) {
    for (Charset declared : SINGLE_BYTES) {
      try {
        return UTF_8.newDecoder().decode(declared.newEncoder().encode(CharBuffer.wrap(text))).toString();
      } catch (CharacterCodingException notSo) {
        continue;
      }
    }
    return text;
  }
}
