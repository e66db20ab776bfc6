package tidewater;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Makes one file that {@code tidewater verify} checks offline (sdk/README.md). */
final class Prover {
  private final Roster roster;
  private final Reads reads;
  private final InstantSource clock;
  private final Committee committee;
  /** By member, the signatures on each answer that has been confirmed. */
  private final Map<Object, Map<Address, Bytes>> shares = new ConcurrentHashMap<>();

  private final ObjectNode proof = Json.MAPPER.createObjectNode();

  interface Claim {
    void prove(Prover prover) throws InterruptedException;
  }

  private Prover(Roster roster, Reads reads, InstantSource clock) {
    this.roster = roster;
    this.reads = new Reads(roster, reads.resolveTimeout, shares::put);
    this.clock = clock;
    this.committee = roster.epochs.newest();
  }

  static String write(Roster roster, Reads reads, InstantSource clock, Claim claim)
      throws InterruptedException {
    while (true) {
      var prover = new Prover(roster, reads, clock);
      claim.prove(prover);
      Chain chain = roster.epochs.chain();
      // Only the newest committee's signatures count.
      if (prover.committee.epoch() == chain.newest().epoch()) {
        prover.proof.putArray("handovers").addAll(chain.handovers());
        return prover.proof.toString();
      }
    }
  }

  void balance(Address wallet, String currency, Optional<Instant> at) throws InterruptedException {
    Balance now = reads.balance(wallet, currency);
    Settings settings = reads.settingsAt(wallet, currency, now.height());
    proof.put("proves", "balance").set("balance", signed(now, now.toJson()));
    proof.set("settings", signed(settings, settings.toJson()));
    leadBack(now, at);
  }

  void statement(Address wallet, String currency, Instant since, Instant until)
      throws InterruptedException {
    var period = History.evidence(history(wallet, currency), since, until, clock);
    proof.put("proves", "statement").put("until", microseconds(period.end()));
    proof.set("closing", signed(period.closing(), period.closing().toJson()));
    addMovements(since, period.kept(), period.closing());
  }

  void supply(String currency, Optional<Instant> at) throws InterruptedException {
    Balance now = reads.supply(currency);
    proof.put("proves", "supply").set("closing", signed(now, now.toJson()));
    shares.clear(); // It must not be taken for the issuer's opening balance.
    leadBack(now, at);
  }

  /** Validators sign no supply and no held amount of the past. */
  private void leadBack(Balance now, Optional<Instant> at) throws InterruptedException {
    if (at.isEmpty()) {
      return;
    } else if (at.get().isAfter(Statement.provenUntil(now, clock))) {
      throw new IllegalArgumentException("that moment is in the future");
    }
    var records = history(now.wallet(), now.currency()).since(at.get()).stream();
    addMovements(at.get(), records.filter(it -> it.receipt().height() <= now.height()).toList(), now);
  }

  private History<LogRecord> history(Address wallet, String currency) throws InterruptedException {
    return new History<>(roster, reads, reads.balance(wallet, currency), Optional::of);
  }

  private void addMovements(Instant since, List<LogRecord> records, Balance closing) {
    ObjectNode movements = proof.putObject("movements").put("since", microseconds(since));
    long count = closing.count() - records.size();
    for (Object answer : shares.keySet()) {
      if (answer instanceof Balance it && it.count() == count && it.time().isBefore(since)) {
        movements.set("opening", signed(it, it.toJson()));
      }
    }
    ArrayNode lines = movements.putArray("records");
    for (LogRecord record : records) {
      ObjectNode line = lines.addObject().put("transfer", record.transfer().bytes().toString());
      line.set("receipt", record.receipt().withoutHandovers());
      record.hold().ifPresent(it -> line.put("hold", it.bytes().toString()));
    }
  }

  private ObjectNode signed(Object answer, ObjectNode statement) {
    Map<Address, Bytes> all = shares.get(answer);
    ObjectNode signed = Json.MAPPER.createObjectNode().put("epoch", committee.epoch());
    var signers = all.keySet().stream().mapToInt(committee.members()::indexOf);
    signers.sorted().forEach(signed.putArray("signers")::add);
    signed.put("signature", Bls.aggregate(all.values()).toString());
    return signed.set("statement", statement);
  }

  /** Rounded up, so that the same dates lie before it. */
  private static long microseconds(Instant time) {
    return time.isBefore(Instant.EPOCH) ? 0 : Micros.of(time.plusNanos(999));
  }
}
