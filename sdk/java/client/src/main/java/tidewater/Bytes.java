package tidewater;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/** Bytes that cannot change, and that are compared by their contents. */
public final class Bytes {
  public static final Bytes EMPTY = new Bytes(new byte[0]);

  /** Never changed, and never handed out of this package. */
  final byte[] array;

  Bytes(byte[] array) {
    this.array = array;
  }

  public static Bytes of(byte[] array) {
    return new Bytes(copyOf(array));
  }

  public static Bytes fromHex(String hex) {
    return new Bytes(HexFormat.of().parseHex(hex));
  }

  public static Bytes fromText(String text) {
    return new Bytes(text.getBytes(UTF_8));
  }

  /** As text if it is UTF-8, and otherwise as "0x" and hexadecimal digits. */
  public String toText() {
    String text = new String(array, UTF_8);
    return fromText(text).equals(this) ? text : "0x" + this;
  }

  public byte[] toArray() {
    return copyOf(array);
  }

  /**
   * It must stay a loop. If a caller cuts a range from {@link #toArray} and gives it to {@link #of}, three of the JDK's
   * own copies would follow each other. The optimizing compiler of OpenJDK 17 can then read the first byte as 0.
   */
  private static byte[] copyOf(byte[] array) {
    byte[] copy = new byte[array.length];
    for (int at = 0; at < array.length; at++) {
      copy[at] = array[at];
    }
    return copy;
  }

  public int size() {
    return array.length;
  }

  public Bytes sha256() {
    try {
      return new Bytes(MessageDigest.getInstance("SHA-256").digest(array));
    } catch (NoSuchAlgorithmException error) {
      throw new AssertionError("every Java has SHA-256", error);
    }
  }

  Bytes first(int size) {
    return new Bytes(Arrays.copyOf(array, size));
  }

  Bytes sized(int size) {
    if (array.length != size) {
      throw new IllegalArgumentException("expected " + size + " bytes, not " + array.length);
    }
    return this;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Bytes bytes && Arrays.equals(array, bytes.array);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(array);
  }

  /** In hexadecimal. */
  @Override
  public String toString() {
    return HexFormat.of().formatHex(array);
  }
}
