package tidewater;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** See {@link Signer#command}. */
record CommandSigner(Address publicKey, String line) implements Signer {
  /** How long its command may take. An order has usually expired by then. */
  private static final int TIMEOUT_S = 30;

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
    // A process that the command has started may hold the pipes for longer than it is waited for.
    var answer = new FutureTask<>(() -> talkTo(process, message));
    Client.daemon(answer).start();
    try {
      return answer.get(TIMEOUT_S, TimeUnit.SECONDS);
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause().getMessage(), failure.getCause());
    } catch (TimeoutException silence) {
      throw new IOException("its command gave no answer in " + TIMEOUT_S + " s");
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } finally {
      process.toHandle().destroyForcibly();
    }
  }

  private static byte[] talkTo(Process process, byte[] message) throws IOException, InterruptedException {
    try (OutputStream input = process.getOutputStream()) {
      input.write(message);
    } catch (IOException endedWithoutReading) {
      // It is judged by its status and its output.
    }
    byte[] output = process.getInputStream().readAllBytes();
    if (process.waitFor() != 0) {
      throw new IOException("its command ended with status " + process.exitValue());
    }
    return output;
  }

  /** Without the command, which may hold a PIN. */
  @Override
  public String toString() {
    return publicKey.toString();
  }
}
