package tidewater;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Every movement of one account from {@code since} to just before {@code until}, proven complete
 * up to a block. An issuer's balance in its own currency always reads 0.
 *
 * @param until no later than the newest block that the proof covers
 * @param height that block. A later one is dated in the period only if the validators' clocks are set back
 * @param lines in the order of the log. All statements of a period agree, but on what {@link #isBookedLate}
 * @param postDated final already and asked for, but dated after the period because a clock was wrong
 * @param backDated made since the period began by the ledger's time, but dated before it. They count in {@code opening}
 */
public record Statement(
    Address wallet,
    Currency currency,
    Instant since,
    Instant until,
    long height,
    BigDecimal opening,
    BigDecimal closing,
    List<Line> lines,
    List<Line> postDated,
    List<Line> backDated) {
  private static final DateTimeFormatter DATE =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter();
  /** Dates go back only from one that is 6 s or more ahead of the validators' clocks. */
  private static final Duration MOST_AHEAD = Duration.ofSeconds(5);
  private static final String BOOKED_LATE = "booked_late";
  private static final List<String> COLUMNS =
      List.of("time", "position", "id", "reference", "counterparty", "amount", "balance", "memo");

  /** One side of one leg. A debit's {@code amount} is negative. */
  public record Line(LogRecord record, Address counterparty, BigDecimal amount, BigDecimal balance) {
    /** The hold of which this is a step, if any. */
    public Optional<TransferId> hold() {
      Action action = record.transfer().order().action();
      if (action instanceof Action.Ending ending) {
        return Optional.of(ending.hold());
      }
      return action instanceof Action.Hold ? Optional.of(record.transfer().id()) : Optional.empty();
    }

    private List<String> cells() {
      Receipt receipt = record.receipt();
      Order order = record.transfer().order();
      return List.of(
          DATE.format(receipt.date()),
          Long.toString(receipt.position()),
          receipt.id().toString(),
          record.reference().map(Reference::toString).orElse(""),
          counterparty.toString(),
          amount.toPlainString(),
          balance.toPlainString(),
          order.memo().toText());
    }
  }

  /**
   * Later blocks are dated from here on, unless the validators' clocks fall behind. Clocks that are
   * ahead will be set back, so a date that this machine has yet to reach closes no period.
   */
  static Instant provenUntil(Balance latest, InstantSource clock) {
    Instant now = clock.instant().truncatedTo(ChronoUnit.MICROS);
    boolean isAhead = latest.date().isAfter(now.plus(MOST_AHEAD));
    return isAhead ? now.minus(MOST_AHEAD) : latest.date().plusNanos(1000);
  }

  /**
   * From all the {@code records} up to the {@code latest} balance with a timestamp from {@code
   * since} on. Dates can go back, so the period may be several stretches of the log. The balances
   * count every movement by its date, and so one period's closing is the next one's opening.
   */
  static Statement of(
      Currency currency, Balance latest, List<LogRecord> records, Instant since, Instant until) {
    Address wallet = latest.wallet();
    BigDecimal balance = currency.decimal(latest.minorUnits());
    BigDecimal weight = wallet.equals(currency.issuer()) ? BigDecimal.ZERO : BigDecimal.ONE;
    List<Line> all =
        records.stream()
            .filter(it -> !it.receipt().date().isBefore(since))
            .flatMap(it -> sides(it, wallet, currency).stream())
            .toList();
    for (Line line : all) {
      balance = balance.subtract(line.amount.multiply(weight));
    }
    BigDecimal opening = balance;
    var lines = new ArrayList<Line>();
    for (Line line : all) {
      if (line.record.receipt().date().isBefore(until)) {
        balance = balance.add(line.amount.multiply(weight));
        lines.add(new Line(line.record, line.counterparty, line.amount, balance));
      }
    }
    return new Statement(
        wallet, currency, since, until, latest.height(), opening, balance, List.copyOf(lines), List.of(), List.of());
  }

  /** The same for a period that was asked for up to {@code until}, with what is misdated. */
  static Statement of(Currency currency, History.Period<LogRecord> period, Instant since, Instant until) {
    BiFunction<Instant, Instant, Statement> part =
        (from, to) -> of(currency, period.closing(), period.kept(), from, to);
    Instant end = period.end();
    var earlier = part.apply(Instant.EPOCH, since).lines.stream();
    List<Line> backDated = earlier.filter(line -> !line.record.receipt().time().isBefore(since)).toList();
    List<Line> postDated = part.apply(end, until).lines;
    Statement it = part.apply(since, end);
    return new Statement(
        it.wallet, currency, since, end, it.height, it.opening, it.closing, it.lines, postDated, backDated);
  }

  private static List<Line> sides(LogRecord record, Address wallet, Currency currency) {
    var sides = new ArrayList<Line>();
    for (Leg leg : record.transfer().order().action().legs()) {
      BigInteger units = leg.amount().minorUnits();
      if (leg.touches(wallet, currency.code()) && leg.from().equals(wallet)) {
        sides.add(new Line(record, leg.to(), currency.decimal(units.negate()), null));
      }
      if (leg.touches(wallet, currency.code()) && leg.to().equals(wallet)) {
        sides.add(new Line(record, leg.from(), currency.decimal(units), null));
      }
    }
    return sides;
  }

  /**
   * Whether a line is dated in the period, but was made after it by the ledger's time. Clocks were
   * set back then, and an earlier statement of the period may lack it.
   */
  public boolean isBookedLate(Line line) {
    Receipt receipt = line.record.receipt();
    return receipt.date().isBefore(until) && !receipt.time().isBefore(until);
  }

  /** In the form of sdk/README.md. */
  public String toJson() {
    var json = Json.MAPPER.createObjectNode();
    json.put("wallet", wallet.toString()).put("currency", currency.code());
    json.put("since", DATE.format(since)).put("until", DATE.format(until)).put("height", height);
    json.put("opening", opening.toPlainString()).put("closing", closing.toPlainString());
    addAll(json.putArray("lines"), lines);
    if (!postDated.isEmpty()) {
      addAll(json.putArray("post_dated"), postDated);
    }
    if (!backDated.isEmpty()) {
      addAll(json.putArray("back_dated"), backDated);
    }
    return json.toString();
  }

  private void addAll(ArrayNode array, List<Line> lines) {
    for (Line line : lines) {
      var object = array.addObject();
      List<String> cells = line.cells();
      COLUMNS.forEach(column -> object.put(column, cells.get(COLUMNS.indexOf(column))));
      object.put("position", line.record.receipt().position());
      line.hold().ifPresent(id -> object.put("hold", id.toString()));
      line.record.resolverReference().ifPresent(it -> object.put("resolver_reference", it.toString()));
      if (isBookedLate(line)) {
        object.put(BOOKED_LATE, true);
      }
    }
  }

  /** In the form of sdk/README.md: the first and the last row hold the two balances. */
  public String toCsv() {
    String name = "opening balance" + (backDated.isEmpty() ? "" : " with back-dated movements");
    boolean hasLate = lines.stream().anyMatch(this::isBookedLate);
    BiFunction<List<String>, Object, String> row =
        (cells, mark) -> csvRow(cells) + (hasLate ? "," + mark : "") + "\r\n";
    var text = new StringBuilder(row.apply(COLUMNS, BOOKED_LATE));
    text.append(row.apply(balanceRow(since, opening, name), false));
    lines.forEach(line -> text.append(row.apply(line.cells(), isBookedLate(line))));
    postDated.forEach(line -> text.append(row.apply(postDatedRow(line), false)));
    return text.append(row.apply(balanceRow(until, closing, "closing balance"), false)).toString();
  }

  /** It has no position and no amount, so that an importer books it only in its own period. */
  private static List<String> postDatedRow(Line line) {
    var cells = new ArrayList<>(line.cells());
    List.of("position", "amount", "balance").forEach(it -> cells.set(COLUMNS.indexOf(it), ""));
    String memo = "post-dated movement of " + line.amount.toPlainString() + " outside the closing balance";
    cells.set(COLUMNS.indexOf("memo"), memo);
    return cells;
  }

  private static List<String> balanceRow(Instant time, BigDecimal balance, String memo) {
    var cells = Map.of("time", DATE.format(time), "balance", balance.toPlainString(), "memo", memo);
    return COLUMNS.stream().map(column -> cells.getOrDefault(column, "")).toList();
  }

  private static String csvRow(List<String> cells) {
    return cells.stream().map(Statement::csvCell).collect(Collectors.joining(","));
  }

  /**
   * A stranger chooses the memo and the reference, and a spreadsheet would run a formula. One that
   * splits rows at semicolons or tabs begins a cell there, and at each line.
   */
  static String harmless(String text) {
    return text.matches("-[0-9.]+")
        ? text
        : text.replaceAll("^(?=[\t\r])|(?<![^;\t\r\n])(?=[ \"]*[-=+@])", "'");
  }

  private static String csvCell(String text) {
    String safe = harmless(text);
    return safe.matches("(?s).*[\",\r\n].*") ? '"' + safe.replace("\"", "\"\"") + '"' : safe;
  }
}
