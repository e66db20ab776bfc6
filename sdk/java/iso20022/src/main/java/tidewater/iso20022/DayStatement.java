package tidewater.iso20022;

import java.io.PrintStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Optional;
import java.util.stream.Stream;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Client;
import tidewater.Currency;
import tidewater.Order;
import tidewater.Receipt;
import tidewater.Reference;
import tidewater.Statement;

/** One day of an account as a camt.053, from a statement that is proven complete. */
record DayStatement(Statement statement, OffsetDateTime start, Instant end) {
  private static final int MAX_ACCOUNT_ID = 34;
  private static final Bytes ANNOUNCEMENT = Bytes.fromText("gateway:");

  /** Throws IllegalArgumentException if the day has not begun, or no camt.053 can show it. */
  static DayStatement read(Client client, Address wallet, String currency, LocalDate day, ZoneId zone)
      throws InterruptedException {
    OffsetDateTime start = day.atStartOfDay(zone).toOffsetDateTime();
    Instant end = day.plusDays(1).atStartOfDay(zone).toInstant();
    Currency rules = client.currency(currency);
    Part.check(rules.exponent() <= Money.FRACTION_DIGITS, currency + " has too many digits for ISO 20022");
    Part.check(!rules.issuer().equals(wallet), "an issuer has no balance in its own currency");
    // A day that is not over is read up to the present, and gets an interim balance.
    Statement statement = client.statement(wallet, currency, start.toInstant(), Instant.now().isBefore(end) ? Instant.MAX : end);
    if (statement.until().isAfter(end)) {
      statement = client.statement(wallet, currency, start.toInstant(), end);
    }
    var amounts = Stream.concat(Stream.of(statement.opening(), statement.closing()), statement.lines().stream().map(Statement.Line::amount));
    Part.check(amounts.allMatch(Part::fits), "an amount has too many digits for ISO 20022; use `tidewater statement`");
    return new DayStatement(statement, start, end);
  }

  /** Gives false if it could not be written. */
  boolean print(PrintStream stream) {
    String currency = statement.currency().code();
    String address = statement.wallet().toString();
    String period = address + currency + statement.since() + statement.until();
    var out = new Output(stream, "camt.053.001.08", "BkToCstmrStmt").begin("Stmt");
    // An importer drops a statement whose id it has seen, and clocks that are set back add to a past day.
    var counted = Stream.concat(statement.backDated().stream(), statement.lines().stream());
    long added = counted.filter(it -> !it.record().receipt().time().isBefore(end)).count();
    out.put("Id", Reference.of(period + (added == 0 ? "" : " " + added)).bytes());
    out.begin("FrToDt").put("FrDtTm", statement.since());
    out.put("ToDtTm", statement.until().minus(1, ChronoUnit.MICROS)).end();
    out.begin("Acct").put("Id/Othr/Id", address.substring(0, MAX_ACCOUNT_ID));
    out.put("Ccy", currency).put("Prxy/Id", address).end();
    balance(out, "OPBD", statement.opening());
    balance(out, statement.until().equals(end) ? "CLBD" : "ITBD", statement.closing());
    var counts = new HashMap<Long, Integer>();
    for (Statement.Line line : statement.lines()) {
      if (!isBookkeeping(line.record().transfer().order())) {
        // An importer drops an entry whose reference it has seen, and one transfer can make several.
        long position = line.record().receipt().position();
        int count = counts.merge(position, 1, Integer::sum);
        entry(out, line, position + (count == 1 ? "" : "-" + count));
      }
    }
    var remarks = new ArrayList<String>();
    if (!statement.backDated().isEmpty()) {
      Instant first = Collections.min(statement.backDated().stream().map(it -> it.record().receipt().date()).toList());
      remarks.add("The opening balance has back-dated entries. Fetch the statements from " + first + " on again.");
    }
    if (!statement.postDated().isEmpty()) {
      remarks.add("The balance lacks final entries that a wrong clock has dated later.");
    }
    if (!remarks.isEmpty()) {
      out.put("AddtlStmtInf", String.join(" ", remarks));
    }
    return out.finish();
  }

  /** Releases without books paid the bank itself to reject a UETR or to announce a run. That would look like a payment. */
  private static boolean isBookkeeping(Order order) {
    boolean movesNothing = order.action().legs().stream().allMatch(it -> it.from().equals(it.to()));
    return Rejection.of(order).isPresent() || movesNothing && order.memo().toString().startsWith(ANNOUNCEMENT.toString());
  }

  private void balance(Output out, String type, BigDecimal amount) {
    out.begin("Bal").put("Tp/CdOrPrtry/Cd", type).putAmount(amount, statement.currency().code());
    out.put("Dt/Dt", start.toLocalDate()).end();
  }

  private void entry(Output out, Statement.Line line, String ownReference) {
    Receipt receipt = line.record().receipt();
    Order order = line.record().transfer().order();
    Optional<Return.Note> returned = Return.Note.of(order);
    boolean isDebit = line.amount().signum() < 0;
    out.begin("Ntry").putAmount(line.amount(), statement.currency().code());
    out.put("Sts/Cd", "BOOK").put("BookgDt/DtTm", receipt.date()).put("ValDt/Dt", start.toLocalDate());
    out.put("AcctSvcrRef", ownReference);
    // A return belongs to the family of the payment that it undoes: issued or received.
    out.begin("BkTxCd").begin("Domn").put("Cd", "PMNT").begin("Fmly");
    out.put("Cd", isDebit == returned.isEmpty() ? "ICDT" : "RCDT");
    out.put("SubFmlyCd", returned.isEmpty() ? "OTHR" : "RRTN").end().end().end();
    out.begin("NtryDtls").begin("TxDtls");
    Reference reference = returned.map(Return.Note::original).or(line.record()::reference).orElseThrow();
    if (Part.matches(reference.toString(), Instruction.UETR)) {
      out.put("Refs/UETR", reference);
    } else {
      boolean isText = Part.matches(reference.toString(), Instruction.ID);
      out.put("Refs/ClrSysRef", isText ? reference : reference.bytes());
    }
    String other = line.counterparty().toString();
    out.begin("RltdPties").begin(isDebit ? "CdtrAcct" : "DbtrAcct");
    out.put("Id/Othr/Id", other.substring(0, MAX_ACCOUNT_ID)).put("Prxy/Id", other).end().end();
    returned.ifPresent(it -> out.put("RtrInf/Rsn/Cd", it.reason()));
    String mark = statement.isBookedLate(line) ? ", booked late" : "";
    out.end().end().put("AddtlNtryInf", "transfer " + receipt.id() + mark).end();
  }
}
