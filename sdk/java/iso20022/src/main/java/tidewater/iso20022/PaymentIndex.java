package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.zip.CRC32;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Currency;
import tidewater.ForbiddenException;
import tidewater.LogRecord;
import tidewater.Order;
import tidewater.Transfer;

/**
 * A file in the outbox that lists what the bank's gateways have signed: in this folder before they
 * signed it, and in any other once it is among the proven debits of its {@link Wallets}.
 *
 * <p>It is never synced, and says nothing of outcomes. If a line is damaged, or the ledger does not have
 * the last debit that was read, all debits are read again.
 */
final class PaymentIndex implements Closeable {
  private static final String READ = "read";
  /** Stands for the mark of a debit that the ledger no longer has. */
  private static final String UNDONE = "undone";
  private static final String START = Instant.EPOCH.toString();
  private static final int BUFFER_BYTES = 1 << 16;

  /**
   * A payment, a veto or an announcement.
   *
   * @param sum the amount and its currency, {@link #VETO} or {@link #ANNOUNCEMENT}
   * @param memo for a veto, that of the payment which it rejects
   */
  record Entry(String id, String reference, String sum, Bytes memo, boolean isOfThisWallet) {
    static final String VETO = "veto";
    static final String ANNOUNCEMENT = "announcement";

    /** The currency is that of its first leg. */
    static Optional<Entry> of(Transfer transfer, Currency currency, boolean isOfThisWallet) {
      Order order = transfer.order();
      String id = transfer.id().toString();
      String reference = order.reference().toString();
      if (Announcement.of(order).isPresent()) {
        return Optional.of(new Entry(id, order.reference().bytes().toString(), ANNOUNCEMENT, order.memo(), isOfThisWallet));
      } else if (!Memo.showsASalt(order)) {
        return Veto.of(order).map(it -> new Entry(id, reference, VETO, it.terms(), isOfThisWallet))
            .filter(it -> Part.matches(reference, Instruction.REFERENCE));
      }
      var sum = new Money(currency.decimal(order.action().legs().get(0).amount().minorUnits()), currency.code());
      return Optional.of(new Entry(id, reference, sum.toString(), order.memo(), isOfThisWallet));
    }

    /** That of a payment. */
    String currency() {
      return sum.replaceAll("[0-9.]", "");
    }

    private String line() {
      return String.join(" ", id, reference, sum, memo.toString());
    }
  }

  /** Takes each entry, with its position in the log if it is known to be a debit. */
  interface Reader extends BiConsumer<Entry, OptionalLong> {}

  /** @param mark its time, its position and its id */
  private record Debit(String mark, Optional<String> line) {
    static Optional<Debit> of(LogRecord it, Currency currency, boolean isOfThisWallet) {
      long position = it.receipt().position();
      String mark = it.receipt().time() + "/" + position + "/" + it.receipt().id();
      Optional<Entry> entry = Entry.of(it.transfer(), currency, isOfThisWallet);
      return Optional.of(new Debit(mark, entry.map(found -> found.line() + " " + position + " " + isOfThisWallet)));
    }
  }

  private final Client client;
  private final Wallets wallets;
  private final OutputStream output;
  private final InputStream input;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  /** By account, the mark of the debit up to which the file is complete. Each reading names the one that it continues. */
  private final Map<String, String> cursors = new HashMap<>();
  private String unfinished = "";
  private Reader reader;
  private Runnable afterLoss;
  /** When the last reading that succeeded began. */
  private long lastBeganNanos = System.nanoTime();

  PaymentIndex(Client client, Path folder, Wallets wallets) throws IOException {
    this.client = client;
    this.wallets = wallets;
    var file = folder.resolve(client.genesis().network() + "." + wallets.own() + ".index").toFile();
    this.output = new FileOutputStream(file, true);
    this.input = new FileInputStream(file);
  }

  void add(Entry entry) throws IOException {
    append(entry.line());
  }

  /** Gives the reader all that the file and the ledger have, and tells where debits before may be undone. */
  void open(Reader reader, Runnable afterLoss) throws IOException, InterruptedException {
    this.afterLoss = afterLoss;
    this.reader = reader;
    catchUp();
  }

  /** Gives the reader each entry that any process has added since the last call. */
  synchronized void readOn() throws IOException {
    for (int size = input.read(buffer); size > 0; size = input.read(buffer)) {
      String[] lines = (unfinished + new String(buffer, 0, size, ISO_8859_1)).split("\n", -1);
      unfinished = lines[lines.length - 1];
      for (int at = 0; at < lines.length - 1; at++) {
        if (!lines[at].isEmpty()) {
          take(lines[at]);
        }
      }
    }
  }

  /** Adds the debits that the file lacks, and reads on. Those who wait for one reading share the next. */
  void catchUp() throws IOException, InterruptedException {
    long askedNanos = System.nanoTime();
    synchronized (this) {
      if (lastBeganNanos - askedNanos <= 0) {
        long beganNanos = System.nanoTime();
        Reading.patiently(askedNanos, this::readLedger);
        lastBeganNanos = beganNanos;
      }
    }
  }

  private void readLedger() throws IOException, InterruptedException {
    readOn();
    catchUp(wallets.own());
    for (Address other : wallets.others()) {
      try {
        catchUp(other);
      } catch (ForbiddenException closed) {
        throw new CancellationException("give other_wallets the key file of " + other);
      }
    }
    readOn();
  }

  @Override
  public void close() throws IOException {
    try (input) {
      output.close();
    }
  }

  private void catchUp(Address wallet) throws IOException, InterruptedException {
    // A reading may bring a new epoch, with another currency.
    for (List<Currency> read = List.of(); !read.equals(client.currencies()); ) {
      read = client.currencies();
      for (Currency currency : read) {
        catchUp(wallet, currency, cursors.getOrDefault(account(wallet, currency), START));
      }
    }
  }

  private String account(Address wallet, Currency currency) {
    return currency.code() + (wallet.equals(wallets.own()) ? "" : "/" + wallet);
  }

  private void catchUp(Address wallet, Currency currency, String cursor) throws IOException, InterruptedException {
    Instant since = Instant.parse(cursor.split("/")[0]);
    boolean isOwn = wallet.equals(wallets.own());
    List<Debit> debits = client.searchDebits(wallet, currency.code(), since, it -> Debit.of(it, currency, isOwn));
    int known = debits.stream().map(Debit::mark).toList().indexOf(cursor) + 1;
    if (known == 0 && !cursor.equals(START)) {
      append(String.join(" ", READ, account(wallet, currency), UNDONE, START));
      catchUp(wallet, currency, START);
    } else if (known < debits.size()) {
      if (known == 0) {
        append(String.join(" ", READ, account(wallet, currency), START, START));
      }
      for (Debit debit : debits.subList(known, debits.size())) {
        if (debit.line.isPresent()) {
          append(debit.line.get());
        }
      }
      append(String.join(" ", READ, account(wallet, currency), cursor, debits.get(debits.size() - 1).mark));
    }
  }

  private void take(String line) {
    String text = line.substring(line.indexOf(' ') + 1);
    String[] words = text.split(" ");
    boolean isDebit = words.length == 6;
    if ((words.length != 4 && !isDebit) || !line.equals(withChecksum(text))) {
      cursors.clear();
    } else if (!words[0].equals(READ)) {
      var entry = new Entry(words[0], words[1], words[2], Bytes.fromHex(words[3]), !isDebit || Boolean.parseBoolean(words[5]));
      reader.accept(entry, isDebit ? OptionalLong.of(Long.parseLong(words[4])) : OptionalLong.empty());
    } else if (words[3].equals(START) || words[2].equals(cursors.get(words[1]))) {
      cursors.put(words[1], words[3]);
      if (words[2].equals(UNDONE)) {
        afterLoss.run();
      }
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
