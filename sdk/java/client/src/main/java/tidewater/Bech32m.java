package tidewater;

import java.math.BigInteger;
import java.util.Locale;
import org.bouncycastle.util.BigIntegers;

/** BIP 350, for 32 bytes. Java has it only inside whole Bitcoin libraries. */
final class Bech32m {
  private static final String ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
  private static final int[] GENERATOR = {
    0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3
  };
  private static final int CONSTANT = 0x2bc830a3;
  private static final int SIZE = 32;
  private static final int DATA_DIGITS = 52;
  private static final int CHECK_DIGITS = 6;
  private static final int PADDING_BITS = 5 * DATA_DIGITS - 8 * SIZE;

  private Bech32m() {}

  static String encode(String prefix, Bytes data) {
    int check = 1;
    for (int each : prefix.chars().map(it -> it >> 5).toArray()) {
      check = step(check, each);
    }
    check = step(check, 0);
    for (int each : prefix.chars().map(it -> it & 31).toArray()) {
      check = step(check, each);
    }
    var text = new StringBuilder(prefix).append('1');
    BigInteger number = new BigInteger(1, data.sized(SIZE).array).shiftLeft(PADDING_BITS);
    for (int place = DATA_DIGITS - 1; place >= 0; place--) {
      int digit = number.shiftRight(5 * place).intValue() & 31;
      check = step(check, digit);
      text.append(ALPHABET.charAt(digit));
    }
    for (int place = 0; place < CHECK_DIGITS; place++) {
      check = step(check, 0);
    }
    for (int place = CHECK_DIGITS - 1; place >= 0; place--) {
      text.append(ALPHABET.charAt((check ^ CONSTANT) >> (5 * place) & 31));
    }
    return text.toString();
  }

  /** The bytes whose encoding is exactly {@code text}, in either case, or else null. */
  static Bytes decode(String prefix, String text) {
    int start = prefix.length() + 1;
    if (text.length() != start + DATA_DIGITS + CHECK_DIGITS) {
      return null;
    }
    BigInteger number = BigInteger.ZERO;
    for (char each : text.substring(start, start + DATA_DIGITS).toCharArray()) {
      int digit = ALPHABET.indexOf(Character.toLowerCase(each)) & 31;
      number = number.shiftLeft(5).add(BigInteger.valueOf(digit));
    }
    var data = new Bytes(BigIntegers.asUnsignedByteArray(SIZE, number.shiftRight(PADDING_BITS)));
    String proper = encode(prefix, data);
    return text.equals(proper) || text.equals(proper.toUpperCase(Locale.ROOT)) ? data : null;
  }

  private static int step(int check, int digit) {
    int next = (check & 0x1ffffff) << 5 ^ digit;
    for (int bit = 0; bit < GENERATOR.length; bit++) {
      next ^= (check >> (25 + bit) & 1) * GENERATOR[bit];
    }
    return next;
  }
}
