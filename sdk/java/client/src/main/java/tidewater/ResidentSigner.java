package tidewater;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/** See {@link Signer#resident}. */
final class ResidentSigner implements Signer {
  private static final Executor THREADS = Executors.newCachedThreadPool(Client::daemon);

  private final Address publicKey;
  private final String line;
  private final Duration timeout;
  private final ReentrantLock turn = new ReentrantLock(true);
  /** Null unless its last answer was sound. */
  private Process process;

  ResidentSigner(Address publicKey, String line, Duration timeout) {
    this.timeout = timeout;
    this.publicKey = publicKey;
    this.line = line;
  }

  @Override
  public Address publicKey() {
    return publicKey;
  }

  @Override
  public byte[] sign(byte[] message) {
    long dueNanos = System.nanoTime() + timeout.toNanos();
    // Half is kept for the signature, so that a long queue gets no sound command killed.
    Duration wait = timeout.dividedBy(2);
    try {
      if (!turn.tryLock(wait.toNanos(), TimeUnit.NANOSECONDS)) {
        throw CommandSigner.failure(publicKey, new IOException("it has been busy with other signatures for " + wait.toSeconds() + " s"));
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw CommandSigner.failure(publicKey, new InterruptedIOException("interrupted"));
    }
    try {
      return signInTurn(message, dueNanos);
    } finally {
      turn.unlock();
    }
  }

  private byte[] signInTurn(byte[] message, long dueNanos) {
    boolean isNew = process == null;
    Process asked = isNew ? CommandSigner.start(publicKey, line) : process;
    process = null;
    try {
      Duration left = Duration.ofNanos(dueNanos - System.nanoTime());
      byte[] signature = CommandSigner.checked(publicKey, message, left, THREADS, () -> ask(asked, message));
      process = asked;
      return signature;
    } catch (UncheckedIOException error) {
      asked.toHandle().destroyForcibly();
      // One that has ended since its last answer is started again.
      if (isNew || !(error.getCause().getCause() instanceof IOException)) {
        throw error;
      }
      return signInTurn(message, dueNanos);
    }
  }

  private static byte[] ask(Process process, byte[] message) throws IOException {
    process.getOutputStream().write((HexFormat.of().formatHex(message) + "\n").getBytes(US_ASCII));
    process.getOutputStream().flush();
    String answer = process.inputReader(US_ASCII).readLine();
    if (answer == null) {
      throw new EOFException("its command ended without an answer");
    }
    return HexFormat.of().parseHex(answer);
  }

  /** Without the command, which may hold a PIN. */
  @Override
  public String toString() {
    return publicKey.toString();
  }
}
