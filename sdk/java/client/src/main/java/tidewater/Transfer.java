package tidewater;

import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import tidewater.Order.Party;

/**
 * An order with the signatures that it has so far. It can be submitted once none is missing.
 *
 * <p>Parties pass it around as {@link #toString}, and read it with {@link #parse}. Each looks at
 * {@link #order} before it signs.
 */
public final class Transfer {
  private final Order order;
  private final Bytes bytes;
  private final Bytes signedBytes;
  private final TransferId id;

  Transfer(Order order, Bytes bytes) {
    this.order = order;
    this.bytes = bytes;
    this.signedBytes = bytes.first(bytes.size() - Layout.SIGNATURE_SIZE * order.signers().size());
    this.id = TransferId.of(order, signedBytes);
  }

  public static Transfer of(Bytes bytes) {
    return new Transfer(Layout.decode(bytes), bytes);
  }

  public static Transfer parse(String hexadecimal) {
    return of(Bytes.fromHex(hexadecimal.strip()));
  }

  public Order order() {
    return order;
  }

  public Bytes bytes() {
    return bytes;
  }

  /** The same before and after signing. */
  public TransferId id() {
    return id;
  }

  /** A copy with one more signature. Throws IllegalArgumentException if it needs none from there. */
  public Transfer signedBy(Signer signer) {
    Address key = signer.publicKey();
    int[] places = places().filter(place -> party(place).key().equals(key)).toArray();
    if (places.length == 0) {
      throw new IllegalArgumentException("the key " + key + " is not among the order's signers");
    }
    byte[] signature = new Bytes(signer.sign(signedBytes.toArray())).sized(64).array;
    byte[] copy = bytes.toArray();
    for (int place : places) {
      System.arraycopy(signature, 0, copy, offset(place), signature.length);
    }
    return new Transfer(order, new Bytes(copy));
  }

  /** The signers whose signature is absent or false. */
  public List<Party> missing() {
    return places().filter(place -> !isSigned(place)).mapToObj(this::party).toList();
  }

  private boolean isSigned(int place) {
    byte[] key = party(place).key().bytes().array;
    int start = offset(place);
    return IntStream.range(start, start + Layout.SIGNATURE_SIZE).anyMatch(at -> bytes.array[at] != 0)
        && Ed25519.verify(bytes.array, start, key, 0, signedBytes.array, 0, signedBytes.size());
  }

  private IntStream places() {
    return IntStream.range(0, order.signers().size());
  }

  private Party party(int place) {
    return order.signers().get(place);
  }

  private int offset(int place) {
    return signedBytes.size() + Layout.SIGNATURE_SIZE * place;
  }

  /** Its bytes, in hexadecimal. */
  @Override
  public String toString() {
    return bytes.toString();
  }
}
