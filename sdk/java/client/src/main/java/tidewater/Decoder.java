package tidewater;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Reads what {@link Encoder} writes. Bytes that run out are an IllegalArgumentException. */
final class Decoder {
  private final byte[] data;
  private int offset;

  Decoder(Bytes data) {
    this.data = data.array;
  }

  Bytes bytes(int size) {
    if (size > data.length - offset) {
      throw new IllegalArgumentException("the bytes end too soon");
    }
    offset += size;
    return new Bytes(Arrays.copyOfRange(data, offset - size, offset));
  }

  Bytes rest() {
    return bytes(data.length - offset);
  }

  long uint(int size) {
    byte[] littleEndian = bytes(size).array;
    long value = 0;
    for (int index = 0; index < size; index++) {
      value |= (littleEndian[index] & 0xffL) << (8 * index);
    }
    return value;
  }

  String currency() {
    return Amount.checkCurrency(new String(bytes(3).array, US_ASCII));
  }

  Address address() {
    return new Address(bytes(Address.SIZE));
  }

  BigInteger amount() {
    return new BigInteger(Long.toUnsignedString(uint(8)));
  }

  boolean bool() {
    long value = uint(1);
    if (value > 1) {
      throw new IllegalArgumentException("neither true nor false");
    }
    return value == 1;
  }

  <T> List<T> list(Function<Decoder, T> read) {
    var items = new ArrayList<T>();
    for (long left = uint(4); left > 0; left--) {
      items.add(read.apply(this));
    }
    return items;
  }

  <T> Optional<T> optional(Function<Decoder, T> read) {
    return bool() ? Optional.of(read.apply(this)) : Optional.empty();
  }

  void end() {
    if (offset != data.length) {
      throw new IllegalArgumentException("bytes are left over");
    }
  }
}
