package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import tidewater.Action;
import tidewater.Address;
import tidewater.Amount;
import tidewater.Book;
import tidewater.Bytes;
import tidewater.Currency;
import tidewater.LogRecord;
import tidewater.Order;
import tidewater.Reference;

/**
 * What gateways paid and rejected from one wallet before it had a book. That no longer changes once the
 * book is open, so it is read once, and kept in a file with a checksum. The file may be lost.
 */
record EarlierList(Bank bank, Address wallet) {
  /** Stands for the amount of a veto, whose memo has only a hash of it. */
  static final String ANY_SUM = "any";

  record Entry(Precedent precedent, String sum) {
    private String line() {
      Precedent it = precedent;
      return String.join(" ", it.reference(), it.memo().toString(), String.valueOf(it.isPaid()), String.valueOf(it.time().toEpochMilli()), sum);
    }

    private static Entry parse(String line) {
      String[] words = line.split(" ");
      Part.check(words.length == 5, "a line is damaged");
      Instant time = Instant.ofEpochMilli(Long.parseLong(words[3]));
      return new Entry(new Precedent(words[0], Bytes.fromHex(words[1]), Boolean.parseBoolean(words[2]), time), words[4]);
    }
  }

  List<Entry> read(Predicate<Entry> isWanted) throws InterruptedException {
    Book book = bank.outbox().book(wallet);
    Path file = bank.folder().resolve("books").resolve(bank.client().genesis().network() + "-" + wallet + ".gateway");
    Bytes fingerprint = book.earlierDebitsFingerprint();
    Optional<List<Entry>> stored = load(file, fingerprint, isWanted);
    if (stored.isPresent()) {
      return stored.get();
    }
    var currencies = bank.client().currencies().stream().collect(Collectors.toMap(Currency::code, Function.identity()));
    List<Entry> all = book.earlierDebits(it -> entryOf(it, currencies));
    if (fingerprint.equals(book.earlierDebitsFingerprint())) {
      save(file, fingerprint, all);
    }
    return all.stream().filter(isWanted).toList();
  }

  static Optional<Entry> entryOf(LogRecord debit, Map<String, Currency> currencies) {
    Order order = debit.transfer().order();
    Precedent it = Precedent.of(debit);
    if (!(order.action() instanceof Action.Pay) || !Part.matches(it.reference(), Instruction.REFERENCE) || !Memo.hasItsSize(it.memo())) {
      return Optional.empty();
    }
    Amount amount = Credits.first(order).amount();
    var sum = new Money(currencies.get(amount.currency()).decimal(amount.minorUnits()), amount.currency());
    return Optional.of(new Entry(it, Rejection.of(order).isPresent() ? ANY_SUM : sum.toString()));
  }

  /** The last line is a checksum of the fingerprint and all other lines. */
  static Optional<List<Entry>> load(Path file, Bytes fingerprint, Predicate<Entry> isWanted) {
    var checksum = new CRC32();
    checksum.update(fingerprint.toArray());
    var entries = new ArrayList<Entry>();
    try (var lines = Files.newBufferedReader(file, ISO_8859_1)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.equals(fingerprint + " " + checksum.getValue())) {
          return Optional.of(entries);
        }
        checksum.update(line.getBytes(ISO_8859_1));
        Optional.of(Entry.parse(line)).filter(isWanted).ifPresent(entries::add);
      }
    } catch (IOException | IllegalArgumentException | DateTimeException onlyCostsAReading) {
      // It is read from the ledger again.
    }
    return Optional.empty();
  }

  static void save(Path file, Bytes fingerprint, List<Entry> entries) {
    var checksum = new CRC32();
    checksum.update(fingerprint.toArray());
    Path scratch = file.resolveSibling(".tmp" + Reference.random().bytes());
    try {
      Files.createDirectories(file.getParent());
      try (var out = Files.newBufferedWriter(scratch, ISO_8859_1)) {
        for (Entry entry : entries) {
          String line = entry.line();
          checksum.update(line.getBytes(ISO_8859_1));
          out.write(line + "\n");
        }
        out.write(fingerprint + " " + checksum.getValue() + "\n");
      }
      Files.move(scratch, file, ATOMIC_MOVE);
    } catch (IOException onlyCostsAReading) {
      scratch.toFile().delete();
    }
  }
}
