package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Currency;
import tidewater.LogRecord;
import tidewater.Order;
import tidewater.Transfer;
import tidewater.UnavailableException;

/**
 * A file in the outbox that lists what the bank's gateways have signed: in this folder before they
 * signed it, and in any other once it is among the wallet's proven debits.
 *
 * <p>It is never synced, and says nothing of outcomes. If a line is damaged, or the ledger does not have
 * the last debit that was read, all debits are read again.
 */
final class PaymentIndex implements Closeable {
  private static final String READ = "read";
  private static final String START = Instant.EPOCH.toString();
  private static final int BUFFER_BYTES = 1 << 16;
  /** As long as the outbox waits for the same statements. */
  private static final Duration PATIENCE = Duration.ofSeconds(45);
  private static final long RETRY_MS = 250;

  /**
   * A payment or a veto.
   *
   * @param sum the amount and its currency, or {@link #VETO}
   * @param memo for a veto, that of the payment which it rejects
   */
  record Entry(String id, String reference, String sum, Bytes memo) {
    static final String VETO = "veto";

    /** The currency is that of its first leg. */
    static Optional<Entry> of(Transfer transfer, Currency currency) {
      Order order = transfer.order();
      String id = transfer.id().toString();
      String reference = order.reference().toString();
      if (!Memo.showsASalt(order)) {
        return Veto.of(order).map(it -> new Entry(id, reference, VETO, it.terms()))
            .filter(it -> Part.matches(reference, Instruction.REFERENCE));
      }
      var sum = new Money(currency.decimal(order.action().legs().get(0).amount().minorUnits()), currency.code());
      return Optional.of(new Entry(id, reference, sum.toString(), order.memo()));
    }

    private String line() {
      return String.join(" ", id, reference, sum, memo.toString());
    }
  }

  /** @param mark its time, its position and its id */
  private record Debit(String mark, Optional<Entry> entry) {
    static Optional<Debit> of(LogRecord it, Currency currency) {
      String mark = it.receipt().time() + "/" + it.receipt().position() + "/" + it.receipt().id();
      return Optional.of(new Debit(mark, Entry.of(it.transfer(), currency)));
    }
  }

  private final Client client;
  private final Address wallet;
  private final OutputStream output;
  private final InputStream input;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  /** By currency, the mark of the debit up to which the file is complete. Each reading names the one that it continues. */
  private final Map<String, String> cursors = new HashMap<>();
  private String unfinished = "";

  PaymentIndex(Client client, Path folder, Address wallet) throws IOException {
    this.client = client;
    this.wallet = wallet;
    var file = folder.resolve(client.genesis().network() + "." + wallet + ".index").toFile();
    this.output = new FileOutputStream(file, true);
    this.input = new FileInputStream(file);
  }

  void add(Entry entry) throws IOException {
    append(entry.line());
  }

  /** Gives each entry that any process has added since the last call. */
  void readOn(Consumer<Entry> taker) throws IOException {
    for (int size = input.read(buffer); size > 0; size = input.read(buffer)) {
      String[] lines = (unfinished + new String(buffer, 0, size, ISO_8859_1)).split("\n", -1);
      unfinished = lines[lines.length - 1];
      for (int at = 0; at < lines.length - 1; at++) {
        if (!lines[at].isEmpty()) {
          take(lines[at], taker);
        }
      }
    }
  }

  /** Adds the debits that the ledger has beyond those that {@link #readOn} has come across. */
  void catchUp() throws IOException, InterruptedException {
    for (long beganNanos = System.nanoTime(); ; Thread.sleep(RETRY_MS)) {
      try {
        // A reading may bring a new epoch, with another currency.
        for (List<Currency> read = List.of(); !read.equals(client.currencies()); ) {
          read = client.currencies();
          for (Currency currency : read) {
            catchUp(currency, cursors.getOrDefault(currency.code(), START));
          }
        }
        return;
      } catch (UnavailableException error) {
        if (System.nanoTime() - beganNanos >= PATIENCE.toNanos()) {
          throw error;
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (input) {
      output.close();
    }
  }

  private void catchUp(Currency currency, String cursor) throws IOException, InterruptedException {
    Instant since = Instant.parse(cursor.split("/")[0]);
    List<Debit> debits = client.searchDebits(wallet, currency.code(), since, it -> Debit.of(it, currency));
    int known = debits.stream().map(Debit::mark).toList().indexOf(cursor) + 1;
    if (known == 0 && !cursor.equals(START)) {
      catchUp(currency, START);
    } else if (known < debits.size()) {
      if (known == 0) {
        append(String.join(" ", READ, currency.code(), START, START));
      }
      for (Debit debit : debits.subList(known, debits.size())) {
        if (debit.entry.isPresent()) {
          add(debit.entry.get());
        }
      }
      append(String.join(" ", READ, currency.code(), cursor, debits.get(debits.size() - 1).mark));
    }
  }

  private void take(String line, Consumer<Entry> taker) {
    String text = line.substring(line.indexOf(' ') + 1);
    String[] words = text.split(" ");
    if (words.length != 4 || !line.equals(withChecksum(text))) {
      cursors.clear();
    } else if (!words[0].equals(READ)) {
      taker.accept(new Entry(words[0], words[1], words[2], Bytes.fromHex(words[3])));
    } else if (words[3].equals(START) || words[2].equals(cursors.get(words[1]))) {
      cursors.put(words[1], words[3]);
    }
  }

  /** In one write, which begins by ending any torn line before it. */
  private void append(String text) throws IOException {
    output.write(("\n" + withChecksum(text) + "\n").getBytes(ISO_8859_1));
  }

  private static String withChecksum(String text) {
    var checksum = new CRC32();
    checksum.update(text.getBytes(ISO_8859_1));
    return Long.toHexString(checksum.getValue()) + " " + text;
  }
}
