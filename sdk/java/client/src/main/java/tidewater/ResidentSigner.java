package tidewater;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** See {@link Signer#resident}. */
final class ResidentSigner implements Signer {
  private static final Executor THREADS = Executors.newCachedThreadPool(Client::daemon);

  private final Address publicKey;
  private final String line;
  /** Null unless its last answer was sound. */
  private Process process;

  ResidentSigner(Address publicKey, String line) {
    this.publicKey = publicKey;
    this.line = line;
  }

  @Override
  public Address publicKey() {
    return publicKey;
  }

  @Override
  public synchronized byte[] sign(byte[] message) {
    boolean isNew = process == null;
    Process asked = isNew ? CommandSigner.start(publicKey, line) : process;
    process = null;
    try {
      byte[] signature = CommandSigner.checked(publicKey, message, THREADS, () -> ask(asked, message));
      process = asked;
      return signature;
    } catch (UncheckedIOException error) {
      asked.toHandle().destroyForcibly();
      // One that has ended since its last answer is started again.
      if (isNew || !(error.getCause().getCause() instanceof IOException)) {
        throw error;
      }
      return sign(message);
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
