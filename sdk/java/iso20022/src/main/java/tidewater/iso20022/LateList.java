package tidewater.iso20022;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import tidewater.Action;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Currency;
import tidewater.LogRecord;
import tidewater.Order;
import tidewater.iso20022.EarlierList.Entry;

/**
 * What the gateways of the first releases have paid from one wallet, up to now. They claim nothing, so an
 * open book does not stop them, and has no aliases of theirs. Only the wallet's statements show those
 * payments. A file keeps what has been read of them, and may be lost.
 */
record LateList(Bank bank, Address wallet) {
  /** In the place of a sum, it marks the entry whose time says how far the statements have been read. */
  private static final String READ_UNTIL = "until";
  private static final Duration OVERLAP = Duration.ofSeconds(1);

  List<Entry> read() throws InterruptedException {
    Path file = bank.folder().resolve("books").resolve(bank.client().genesis().network() + "-" + wallet + ".gateway-late");
    Bytes owner = Bytes.fromText(wallet.toString());
    // After an accepted loss, a ledger's time that was ahead can go back.
    Instant now = Collections.min(List.of(Clocks.readLedger(bank).time(), Instant.now())).minus(OVERLAP);
    var entries = new LinkedHashMap<String, Entry>();
    Instant since = Instant.EPOCH;
    for (Entry stored : EarlierList.load(file, owner, it -> true).orElse(List.of())) {
      if (!stored.sum().equals(READ_UNTIL)) {
        entries.put(stored.precedent().reference() + stored.precedent().memo(), stored);
      } else if (!stored.precedent().time().isAfter(now)) {
        since = stored.precedent().time();
      }
    }
    Map<String, Currency> currencies = bank.client().currencies().stream().collect(Collectors.toMap(Currency::code, Function.identity()));
    for (String currency : currencies.keySet()) {
      for (LogRecord debit : bank.client().search(wallet, currency, since, this::claimsNothing)) {
        EarlierList.entryOf(debit, currencies).ifPresent(it -> entries.putIfAbsent(it.precedent().reference() + it.precedent().memo(), it));
      }
    }
    var stored = new ArrayList<>(entries.values());
    stored.add(new Entry(new Precedent("-", owner, false, now), READ_UNTIL));
    EarlierList.save(file, owner, stored);
    return List.copyOf(entries.values());
  }

  /** Those releases paid only transactions with a UETR. */
  private boolean claimsNothing(LogRecord record) {
    Order order = record.transfer().order();
    return order.claims().isEmpty()
        && order.action() instanceof Action.Pay
        && Credits.first(order).from().equals(wallet)
        && Instruction.isUetr(order.reference().toString())
        && Memo.hasItsSize(order.memo());
  }
}
