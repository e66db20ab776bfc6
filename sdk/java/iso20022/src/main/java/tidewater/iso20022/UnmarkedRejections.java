package tidewater.iso20022;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidewater.Address;
import tidewater.Book;
import tidewater.LogRecord;
import tidewater.Reference;

/**
 * Earlier releases said AM05 under a paid UETR, and noted that under a hash of the transaction's terms. One that
 * had no other id got no {@link Marks}. If a loss undoes the payment and the note, nothing tells a respelt copy
 * from any other transaction without those ids, so all of them wait.
 *
 * <p>A file lists the folder's answers that may be such notes. It is made at the first run, since this release
 * makes none, and loses each that turns out to be something else.
 */
final class UnmarkedRejections {
  static final String OBJECTION = "it may repeat a rejection that a loss has undone; if it is new, give it a TxId or an EndToEndId";

  /** The form that {@link Instruction#referenceFrom} gives a transaction with a UETR. A true UETR may have it too. */
  private static final String KEY = Instruction.UETR.replace("[89ab]", "8");
  private static final String END = "end";

  private final Bank bank;
  private final Books books;
  private Boolean isAnyUndone;

  UnmarkedRejections(Bank bank, Books books) {
    this.bank = bank;
    this.books = books;
  }

  /** Comes before a run rejects anything. */
  void list() throws IOException {
    for (Address wallet : books.searched()) {
      if (Files.notExists(fileOf(wallet))) {
        save(wallet, listed(wallet));
      }
    }
  }

  boolean stopThePaymentOf(Copy copy) throws IOException, InterruptedException {
    return Alias.allOf(copy.ids(), copy.sum()).isEmpty() && isAnyUndone();
  }

  private synchronized boolean isAnyUndone() throws IOException, InterruptedException {
    if (isAnyUndone == null) {
      boolean found = false;
      for (Address wallet : books.searched()) {
        found |= hasAnUndoneOne(wallet);
      }
      isAnyUndone = found;
    }
    return isAnyUndone;
  }

  private boolean hasAnUndoneOne(Address wallet) throws IOException, InterruptedException {
    List<String> keys = listed(wallet);
    var uses = new ArrayList<Optional<Book.Found>>();
    for (String key : keys) {
      uses.add(books.search(wallet, Reference.of(key)));
    }
    var left = new ArrayList<String>();
    boolean isUndone = false;
    for (int at = 0; at < keys.size(); at++) {
      if (uses.get(at).isPresent()) {
        Optional<LogRecord> record = uses.get(at).get().await().record();
        isUndone |= record.isEmpty();
        if (record.stream().allMatch(UnmarkedRejections::isOne)) {
          left.add(keys.get(at));
        }
      }
    }
    if (left.size() < keys.size()) {
      save(wallet, left);
    }
    return isUndone;
  }

  private static boolean isOne(LogRecord record) {
    var rejection = Rejection.of(record.transfer().order()).filter(it -> it.reason().equals(Refusal.UETR_IN_USE.reason()));
    return rejection.filter(it -> Ids.in(it.terms()).stream().allMatch(ids -> Alias.allOf(ids, "").isEmpty())).isPresent();
  }

  /** Without a whole file, every answer of that form counts. */
  private List<String> listed(Address wallet) throws IOException {
    try {
      List<String> lines = Files.readAllLines(fileOf(wallet));
      if (lines.indexOf(END) >= 0 && lines.stream().allMatch(it -> it.equals(END) || Part.matches(it, KEY))) {
        return lines.stream().filter(it -> !it.equals(END)).toList();
      }
    } catch (IOException missing) {
      // The folder's answers serve instead.
    }
    return bank.outbox().book(wallet).keptKeys().stream().map(Reference::toString).filter(it -> Part.matches(it, KEY)).toList();
  }

  private void save(Address wallet, List<String> keys) {
    Path scratch = fileOf(wallet).resolveSibling(".tmp" + Reference.random().bytes());
    var lines = new ArrayList<>(keys);
    lines.add(END);
    try {
      Files.move(Files.write(scratch, lines), fileOf(wallet), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException onlyWidensTheDoubt) {
      scratch.toFile().delete();
    }
  }

  private Path fileOf(Address wallet) {
    return bank.folder().resolve("books").resolve(bank.client().genesis().network() + "-" + wallet + ".gateway-unmarked");
  }
}
