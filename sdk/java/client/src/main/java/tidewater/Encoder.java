package tidewater;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Writes the pieces of Borsh that a client needs (docs/spec/formats.md). */
final class Encoder {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream(256);

  /** An unsigned integer of {@code size} bytes, little-endian. */
  Encoder uint(long value, int size) {
    if (size < Long.BYTES && value >>> (8 * size) != 0) {
      throw new IllegalArgumentException(value + " does not fit in " + size + " bytes");
    }
    for (int index = 0; index < size; index++) {
      out.write((int) (value >>> (8 * index)));
    }
    return this;
  }

  /** A block's timestamp alone, or if its date differs, a marker and then both. */
  Encoder times(Instant timestamp, Instant date) {
    return date.equals(timestamp)
        ? uint(Micros.of(timestamp), 8)
        : uint(-1, 8).uint(Micros.of(timestamp), 8).uint(Micros.of(date), 8);
  }

  Encoder bytes(Bytes value) {
    out.writeBytes(value.array);
    return this;
  }

  Encoder text(String value) {
    var encoded = new Bytes(value.getBytes(UTF_8));
    return uint(encoded.size(), 4).bytes(encoded);
  }

  Encoder currency(String code) {
    return bytes(new Bytes(Amount.checkCurrency(code).getBytes(UTF_8)));
  }

  Encoder address(Address value) {
    return bytes(value.bytes());
  }

  Encoder bool(boolean value) {
    return uint(value ? 1 : 0, 1);
  }

  Encoder amount(Amount value) {
    return currency(value.currency()).uint(value.minorUnits().longValue(), 8);
  }

  <T> Encoder list(List<T> items, BiConsumer<Encoder, T> write) {
    uint(items.size(), 4);
    items.forEach(it -> write.accept(this, it));
    return this;
  }

  <T> Encoder optional(Optional<T> value, BiConsumer<Encoder, T> write) {
    bool(value.isPresent());
    value.ifPresent(it -> write.accept(this, it));
    return this;
  }

  Bytes finish() {
    return new Bytes(out.toByteArray());
  }
}
