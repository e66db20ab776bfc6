package tidewater;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** See {@link Signer#command}. */
record CommandSigner(Address publicKey, String line) implements Signer {
  /** How long a signature may take, with the wait for its turn. An order has usually expired by then. */
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Override
  public byte[] sign(byte[] message) {
    Process process = start(publicKey, line);
    try {
      // A process that the command has started may hold the pipes for longer than it is waited for.
      return checked(publicKey, message, TIMEOUT, task -> Client.daemon(task).start(), () -> talkTo(process, message));
    } finally {
      process.toHandle().destroyForcibly();
    }
  }

  static Process start(Address key, String line) {
    try {
      return new ProcessBuilder("sh", "-c", line).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException error) {
      throw failure(key, error);
    }
  }

  /** What {@code ask} gives on another thread, if that comes in time and is the key's signature. */
  static byte[] checked(Address key, byte[] message, Duration limit, Executor threads, Callable<byte[]> ask) {
    var answer = new FutureTask<>(ask);
    threads.execute(answer);
    try {
      byte[] signature = answer.get(limit.toNanos(), TimeUnit.NANOSECONDS);
      if (signature.length != Ed25519.SIGNATURE_SIZE || !Ed25519.verify(signature, 0, key.bytes().array, 0, message, 0, message.length)) {
        throw failure(key, new IOException("it did not give the 64 bytes of that key's plain Ed25519 signature"));
      }
      return signature;
    } catch (ExecutionException error) {
      throw failure(key, new IOException(error.getCause().getMessage(), error.getCause()));
    } catch (TimeoutException silence) {
      throw failure(key, new IOException("its command gave no answer in " + TIMEOUT.toSeconds() + " s"));
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw failure(key, new InterruptedIOException("interrupted"));
    }
  }

  static UncheckedIOException failure(Address key, IOException error) {
    return new UncheckedIOException("the signer of the key " + key + " failed: " + error.getMessage(), error);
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
