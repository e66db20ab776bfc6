package tidewater;

import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** A wallet, and a key that acts for it. The two differ once its first key has been replaced. */
public record Wallet(Address address, Signer signer) {
  /** The wallet whose first key this is. */
  public Wallet(Signer signer) {
    this(signer.publicKey(), signer);
  }

  /** With a secret key of 32 bytes, held in this process's memory. */
  public static Wallet fromSeed(Bytes seed) {
    byte[] secret = seed.sized(Ed25519.SECRET_KEY_SIZE).array;
    byte[] key = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(secret, 0, key, 0);
    return new Wallet(new InMemory(secret, new Address(new Bytes(key))));
  }

  /**
   * Reads a key file that the {@code tidewater} command made. It may name a {@link Signer#command},
   * which signing runs. So trust it as you would a script.
   */
  public static Wallet load(Path path) throws IOException {
    try {
      JsonNode file = Json.parse(Files.readAllBytes(path));
      return new Wallet(Json.address(file.path("wallet")), signerIn(file, path));
    } catch (InvalidProofException mayQuoteTheSecret) {
      throw new IOException(path + " is not a key file");
    }
  }

  private static Signer signerIn(JsonNode file, Path path) throws IOException {
    if (!file.has("signer")) {
      return fromSeed(Json.bytes(file.path("seed"), Ed25519.SECRET_KEY_SIZE)).signer;
    }
    var permissions = Files.getPosixFilePermissions(path);
    if (permissions.contains(GROUP_WRITE) || permissions.contains(OTHERS_WRITE)) {
      throw new IOException("other users can change the command in " + path + "; `chmod 600` it");
    }
    Address key = Json.address(file.path("key"));
    String line = Json.text(file.path("signer"));
    return file.path("resident").asBoolean() ? Signer.resident(key, line) : Signer.command(key, line);
  }

  public Order.Party party() {
    return new Order.Party(address, signer.publicKey());
  }

  private record InMemory(byte[] secret, Address publicKey) implements Signer {
    @Override
    public byte[] sign(byte[] message) {
      byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
      Ed25519.sign(secret, 0, publicKey.bytes().array, 0, message, 0, message.length, signature, 0);
      return signature;
    }

    @Override
    public String toString() {
      return publicKey.toString();
    }
  }
}
