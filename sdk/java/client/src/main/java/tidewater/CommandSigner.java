package tidewater;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** See {@link Signer#command}. */
record CommandSigner(Address publicKey, String line) implements Signer {
  @Override
  public byte[] sign(byte[] message) {
    try {
      byte[] signature = run(message);
      if (signature.length != Ed25519.SIGNATURE_SIZE
          || !Ed25519.verify(signature, 0, publicKey.bytes().array, 0, message, 0, message.length)) {
        throw new IOException("it did not give the 64 bytes of that key's plain Ed25519 signature");
      }
      return signature;
    } catch (IOException error) {
      throw new UncheckedIOException(
          "the signer of the key " + publicKey + " failed: " + error.getMessage(), error);
    }
  }

  private byte[] run(byte[] message) throws IOException {
    Process process =
        new ProcessBuilder("sh", "-c", line).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try (OutputStream input = process.getOutputStream()) {
      input.write(message);
    } catch (IOException endedWithoutReading) {
      // It is judged by its status and its output.
    }
    byte[] output = process.getInputStream().readAllBytes();
    try {
      if (process.waitFor() != 0) {
        throw new IOException("its command ended with status " + process.exitValue());
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
    return output;
  }

  /** Without the command, which may hold a PIN. */
  @Override
  public String toString() {
    return publicKey.toString();
  }
}
