package tidewater;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import tidewater.EarlierDebits.Anchor;

/**
 * The keys of a wallet's debits from before its book. It never changes: {@link #update} gives another.
 *
 * <p>No head covers these keys, so their file has a checksum, and names the newest debit of each account.
 * Each process checks those against the ledger.
 *
 * @param accounts by currency
 */
record EarlierKeys(Map<String, Account> accounts) {
  static final EarlierKeys NONE = new EarlierKeys(Map.of());

  private static final int CHECKSUM_SIZE = 32;
  /**
   * Ranks a plain payment behind an outbox's under the same key. An outbox without books did not see a
   * plain fee of the last minute, so it may have told its own, later payment as the key's answer.
   */
  private static final long PLAIN = 1L << 62;

  /** @param since debits from before this may be missing */
  record Account(Optional<Anchor> anchor, Instant since, KeyIndex words) {}

  List<BookEntry> entriesOf(UUID key) {
    return accounts.values().stream().flatMap(it -> entriesOf(key, it.words).stream()).distinct().toList();
  }

  static List<BookEntry> entriesOf(UUID key, KeyIndex words) {
    return words.wordsOf(key).stream().map(it -> new BookEntry(key, it & ~PLAIN)).toList();
  }

  boolean isShort() {
    return accounts.values().stream().anyMatch(it -> it.since.isAfter(Instant.EPOCH));
  }

  /** Reads only what it lacks of these opening entries. Gives itself if that is nothing. */
  EarlierKeys update(Client client, Address wallet, List<BookEntry> opening, Instant since) throws InterruptedException {
    var updated = new HashMap<String, Account>();
    boolean isSame = opening.size() == accounts.size();
    for (BookEntry entry : opening) {
      var known = Optional.ofNullable(accounts.get(entry.currency())).filter(it -> !it.since.isAfter(since));
      var reading = new EarlierDebits<>(client, wallet, entry, EarlierKeys::entryOf).read(known.flatMap(Account::anchor), since);
      Account account = known.filter(it -> reading.continues()).orElse(new Account(Optional.empty(), reading.since(), new KeyIndex()));
      if (!reading.continues() || !reading.anchor().equals(account.anchor)) {
        account = new Account(reading.anchor(), account.since, with(account.words, reading.kept()));
        isSame = false;
      }
      updated.put(entry.currency(), account);
    }
    return isSame ? this : new EarlierKeys(updated);
  }

  static Optional<BookEntry> entryOf(LogRecord debit) {
    Receipt receipt = debit.receipt();
    var entry = new BookEntry(debit.transfer().order().reference(), receipt.position(), receipt.isApplied());
    return Optional.of(OldClaims.hasOne(debit.transfer()) ? entry : new BookEntry(entry.key(), entry.word() | PLAIN));
  }

  static KeyIndex with(KeyIndex words, List<BookEntry> entries) {
    var all = new KeyIndex();
    words.entries().forEach(it -> all.put(it.key(), it.word()));
    entries.forEach(it -> all.put(it.key(), it.word()));
    return all;
  }

  /** @param owner tells the file from that of another wallet or network */
  static EarlierKeys load(Path file, Bytes owner) {
    try {
      var in = new Decoder(new Bytes(Files.readAllBytes(file)));
      Bytes checksum = in.bytes(CHECKSUM_SIZE);
      Bytes body = in.rest();
      return checksum.equals(checksumOf(body, owner)) ? decode(new Decoder(body)) : NONE;
    } catch (IOException | IllegalArgumentException onlyCostsAReading) {
      return NONE;
    }
  }

  private static EarlierKeys decode(Decoder in) {
    var accounts = new HashMap<String, Account>();
    for (long left = in.uint(4); left > 0; left--) {
      String currency = in.currency();
      Optional<Anchor> anchor = in.optional(it -> new Anchor(it.uint(8), it.uint(8), Micros.instant(it.uint(8))));
      Instant since = Micros.instant(in.uint(8));
      List<BookEntry> entries = BookEntry.allIn(in.bytes(Math.toIntExact(BookEntry.SIZE * in.uint(4))));
      accounts.put(currency, new Account(anchor, since, with(new KeyIndex(), entries)));
    }
    return new EarlierKeys(accounts);
  }

  void save(Path file, Bytes owner) {
    var out = new Encoder().uint(accounts.size(), 4);
    accounts.forEach(
        (currency, it) -> {
          out.currency(currency);
          out.optional(it.anchor, (to, anchor) -> to.uint(anchor.count(), 8).uint(anchor.position(), 8).uint(Micros.of(anchor.time()), 8));
          List<BookEntry> entries = it.words.entries();
          out.uint(Micros.of(it.since), 8).uint(entries.size(), 4);
          entries.forEach(entry -> out.bytes(entry.bytes()));
        });
    Bytes body = out.finish();
    Caches.replace(file, List.of(checksumOf(body, owner), body));
  }

  private static Bytes checksumOf(Bytes body, Bytes owner) {
    return new Encoder().bytes(owner).bytes(body.sha256()).finish().sha256();
  }
}
