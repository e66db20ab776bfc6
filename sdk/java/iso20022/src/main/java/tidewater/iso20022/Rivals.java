package tidewater.iso20022;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import tidewater.NoReceiptException;
import tidewater.Receipt;
import tidewater.TidewaterException;
import tidewater.TransferId;
import tidewater.iso20022.Announcement.Intent;
import tidewater.iso20022.PaymentIndex.Entry;

/**
 * Keeps gateways that share only the ledger from each paying one of two {@link Twins}.
 *
 * <p>Before its first signature, a run puts an {@link Announcement} of its transactions among its wallet's
 * debits, and then reads those. So of two runs, the later in the log sees the earlier, and yields. No order
 * outlives its announcement, so what was paid under one that has ended is among the debits too.
 */
final class Rivals {
  /** For how long an announcement lets a run sign. That of a killed run holds twins back for about as long. */
  private static final Duration LENGTH = Duration.ofMinutes(1);
  /** What each marker adds to that, since it must be signed and read. */
  private static final Duration LENGTH_PER_MARKER = Duration.ofSeconds(1);
  /** Older debits are not kept in memory. No clock that can date an order is that far ahead. */
  private static final Duration MEMORY = Duration.ofMinutes(15);

  private static final String UNANNOUNCED = "it cannot be announced: ";

  private final Bank bank;
  private final PaymentIndex index;
  private final List<Part> transactions;
  private final int salt;
  private final Instant oldest;
  /** The recent announcements of other runs, by their markers' ids. */
  private final Map<String, Seen> seen = new ConcurrentHashMap<>();
  private final Set<String> own = ConcurrentHashMap.newKeySet();
  /** The positions at which references were used up. Such a debit says more than any announcement before it. */
  private final Map<String, Long> ended = new ConcurrentHashMap<>();
  /** By reference, the end of the announcement to which it must yield. */
  private final Map<String, Instant> yielding = new ConcurrentHashMap<>();
  /** For invalid transactions: by reference, and by the keys of ids without terms, when the last announcement ends. */
  private Map<String, Instant> endsById;
  private int seenCount;
  private Instant until = Instant.MIN;
  private String failure;

  private record Seen(Announcement announcement, long position, boolean isOfThisWallet) {}

  Rivals(Bank bank, PaymentIndex index, List<Part> transactions) {
    this.bank = bank;
    this.index = index;
    this.transactions = transactions;
    this.salt = ByteBuffer.wrap(bank.memos().fingerprint().toArray()).getInt();
    this.oldest = bank.client().now().minus(MEMORY);
  }

  /** Takes a proven debit. */
  void note(Entry debit, long position) {
    if (!debit.sum().equals(Entry.ANNOUNCEMENT)) {
      if (TransferId.parse(debit.id()).deadline().isAfter(oldest)) {
        ended.put(debit.reference(), position);
      }
    } else if (!own.contains(debit.id())) {
      Announcement.of(debit.memo())
          .filter(it -> it.until().isAfter(oldest))
          .ifPresent(it -> seen.put(debit.id(), new Seen(it, position, debit.isOfThisWallet())));
    }
  }

  /** An accepted loss has undone some debits, and their positions are used again. */
  void forgetEndings() {
    ended.clear();
  }

  /** Why no order with this deadline may be signed for a sound transaction. One failure stands for a whole run. */
  synchronized Optional<String> objectionTo(Copy copy, Instant deadline) throws IOException, InterruptedException {
    try {
      if (failure == null && deadline.isAfter(until)) {
        until = announce(transactions, deadline);
      }
    } catch (NoReceiptException | TidewaterException | UncheckedIOException | CancellationException error) {
      failure = UNANNOUNCED + error.getMessage();
    }
    if (deadline.isAfter(until)) {
      return Optional.of(failure);
    }
    return objection(yielding.get(copy.reference()));
  }

  /** The same for one whose reference another has used up. That has ended its announcement, so it needs a new one. */
  Optional<String> objectionToTaken(Copy copy, Instant deadline) throws IOException, InterruptedException {
    try {
      announce(List.of(copy.transaction()), deadline);
      return objection(yielding.get(copy.reference()));
    } catch (NoReceiptException error) {
      return Optional.of(UNANNOUNCED + error.getMessage());
    }
  }

  /** An invalid transaction may lack any term, so its ids alone show whether a sound copy may be paid. */
  synchronized Optional<String> objectionToInvalid(Copy copy) {
    if (endsById == null || seenCount != seen.size()) {
      seenCount = seen.size();
      endsById = new HashMap<>();
      Instant now = bank.client().now();
      for (Seen rival : seen.values().stream().filter(it -> !it.announcement.until().isBefore(now)).toList()) {
        rival.announcement.intents().stream()
            .filter(it -> !hasEnded(it, rival))
            .flatMap(it -> Stream.concat(it.ids().firstHalves().keys(it.hasUetr()), Stream.of(it.reference())))
            .forEach(key -> endsById.merge(key, rival.announcement.until(), BinaryOperator.maxBy(Instant::compareTo)));
      }
    }
    var it = new Intent(copy.reference(), copy.ids().firstHalves());
    return Stream.concat(it.keysOfTwins(), Stream.of(it.reference()))
        .flatMap(key -> objection(endsById.get(key)).stream())
        .findAny();
  }

  private static Optional<String> objection(Instant end) {
    return Optional.ofNullable(end).map(it -> "another run may pay a copy of it; give it again at " + it);
  }

  /** Gives the latest deadline that their orders may have. */
  private Instant announce(List<Part> transactions, Instant deadline)
      throws NoReceiptException, IOException, InterruptedException {
    bank.wallets().noteOwn();
    List<Intent> all = transactions.stream().flatMap(this::intentOf).distinct().toList();
    // Two runs that announced what they must yield could hold each other back for ever.
    Map<String, Map<String, Seen>> known = byKey(bank.client().now());
    all.forEach(it -> giveWay(it, known, Long.MAX_VALUE));
    List<Intent> intents = all.stream().filter(it -> !yielding.containsKey(it.reference())).toList();

    int size = Announcement.MOST_INTENTS;
    Duration length = LENGTH.plus(LENGTH_PER_MARKER.multipliedBy(intents.size() / size));
    Instant end = deadline.plus(length).truncatedTo(ChronoUnit.SECONDS);
    var parts = new ArrayList<Announcement>();
    for (int from = 0; from < intents.size(); from += size) {
      parts.add(new Announcement(salt, end, intents.subList(from, Math.min(from + size, intents.size()))));
    }
    List<Receipt> receipts = new Markers(bank).make(parts.stream().map(Announcement::memo).toList());
    receipts.forEach(it -> own.add(it.id().toString()));
    index.catchUp();

    Map<String, Map<String, Seen>> open = byKey(receipts.stream().map(Receipt::time).min(Instant::compareTo).orElse(end));
    for (int at = 0; at < intents.size(); at++) {
      giveWay(intents.get(at), open, receipts.get(at / size).position());
    }
    return end;
  }

  private Stream<Intent> intentOf(Part transaction) {
    try {
      Instruction it = Instruction.of(transaction);
      return Stream.of(new Intent(it.uetr(), bank.memos().withTerms(Copy.idsOf(transaction), it)));
    } catch (IllegalArgumentException neverPaid) {
      return Stream.empty();
    }
  }

  /** For each key, its first two references, with the earliest announcement of each that has not ended by this time. */
  private Map<String, Map<String, Seen>> byKey(Instant time) {
    var first = new HashMap<String, Map<String, Seen>>();
    var open = seen.values().stream().filter(it -> !it.announcement.until().isBefore(time));
    for (Seen rival : open.sorted(Comparator.comparingLong(Seen::position)).toList()) {
      for (Intent it : rival.announcement.intents()) {
        keysOf(it, rival)
            .map(key -> first.computeIfAbsent(key, none -> new HashMap<>(2)))
            .filter(references -> references.size() < 2)
            .forEach(references -> references.putIfAbsent(it.reference(), rival));
      }
    }
    return first;
  }

  private boolean hasEnded(Intent it, Seen rival) {
    return ended.getOrDefault(it.reference(), 0L) > rival.position;
  }

  private Stream<String> keysOf(Intent it, Seen rival) {
    if (hasEnded(it, rival)) {
      return Stream.empty();
    }
    var keys = rival.announcement.salt() == salt ? it.keys() : Stream.of(Ids.unknown(it.hasUetr()));
    return rival.isOfThisWallet ? keys : Stream.concat(keys, Stream.of(it.reference()));
  }

  /** Within one wallet, the ledger itself pays a reference once. */
  private void giveWay(Intent it, Map<String, Map<String, Seen>> open, long ownPosition) {
    Stream.of(it.keysOfTwins(), Ids.kindsOfTwins(it.hasUetr()).map(Ids::unknown), Stream.of(it.reference()))
        .flatMap(keys -> keys.map(open::get))
        .filter(Objects::nonNull)
        .flatMap(references -> references.entrySet().stream())
        .filter(rival -> !rival.getKey().equals(it.reference()) || !rival.getValue().isOfThisWallet)
        .map(Map.Entry::getValue)
        .filter(rival -> rival.position < ownPosition)
        .forEach(rival -> yielding.put(it.reference(), rival.announcement.until()));
  }
}
