package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;

/**
 * What a transaction demands besides its amount and its parties. It is paid only if all of it holds.
 *
 * @param credit what the creditor must get, in the creditor's currency
 */
record Conditions(
    Instant earliest, Instant latest, Optional<BigDecimal> credit, Optional<BigDecimal> rate) {
  private static final String DATE = "IntrBkSttlmDt";
  private static final String OFFSET = "(Z|[+-][0-9]{2}:[0-9]{2})";
  private static final int DATE_LENGTH = 10;

  /**
   * Throws IllegalArgumentException if one is malformed, or contradicts the amount.
   *
   * @param instructedPath where the amount is that the customer asked for
   * @param wanted the creditor's currency
   */
  static Conditions of(Part it, String instructedPath, Money paid, String wanted) {
    var rate = Optional.of("XchgRate").filter(it::has).map(path -> it.decimal(path, 10));
    check(rate.filter(value -> value.signum() == 0).isEmpty(), "XchgRate is zero");
    Optional<BigDecimal> credit = Optional.empty();
    Money instructed = it.has(instructedPath) ? Money.of(it, instructedPath) : paid;
    String mismatch = instructedPath + " does not come to the amount, by XchgRate and ChrgsInf";
    if (instructed.currency().equals(paid.currency())) {
      check(beforeCharges(it, paid).anyMatch(sum -> sum.compareTo(instructed.value()) == 0), mismatch);
    } else if (instructed.currency().equals(wanted)) {
      credit = Optional.of(instructed.value());
    } else {
      // The debtor's bank has made this exchange already, and the rate is that one's.
      check(rate.isPresent() && wasExchanged(it, instructed, rate.get(), paid), mismatch);
      rate = Optional.empty();
    }
    try {
      Optional<OffsetDateTime> day = day(it);
      Instant start = day.map(OffsetDateTime::toInstant).orElse(Instant.MIN);
      var ends = Stream.concat(times(it, day, "TillTm", "RjctTm"), expiries(it));
      Instant latest = ends.min(Instant::compareTo).orElse(Instant.MAX);
      return new Conditions(times(it, day, "FrTm").findAny().orElse(start), latest, credit, rate);
    } catch (DateTimeException error) {
      throw new IllegalArgumentException("a time of settlement does not exist");
    }
  }

  /** Whether it says what the creditor must get in an exchange. */
  boolean bindsThePrice() {
    return credit.isPresent() || rate.isPresent();
  }

  /**
   * Throws IllegalArgumentException unless {@code paid} may buy {@code bought}, to its last digit. A rate is
   * what one unit of {@code paid} buys. One that fits only upside down is a CancellationException, since
   * nothing tells whether the sender has inverted it or the provider.
   */
  void checkExchange(BigDecimal paid, BigDecimal bought) {
    String instead = ": the creditor would get " + bought.toPlainString();
    check(credit.orElse(bought).compareTo(bought) == 0, "InstdAmt cannot be met" + instead);
    check(rate.isEmpty() || buys(paid, rate.get(), bought), "XchgRate cannot be met" + instead);
    if (credit.isEmpty() && rate.isPresent() && !isAbout(paid.multiply(rate.get()), bought)) {
      throw new CancellationException("XchgRate or the price is upside down; have one corrected" + instead);
    }
  }

  /**
   * Throws IllegalArgumentException for each fault of dates that another header would mend. It is none of
   * a transaction, which could then be paid as it is.
   */
  static void checkHeader(Part header, List<Part> transactions) {
    moment(header, "XpryDtTm");
    var common = Optional.of(header).filter(it -> it.has(DATE)).map(it -> day(it, DATE));
    for (int at = 0; at < transactions.size(); at++) {
      Part it = transactions.get(at);
      String where = "in transaction " + (at + 1) + ", ";
      check(common.isPresent() || it.has(DATE) || !it.has("SttlmTmReq"), where + "SttlmTmReq needs " + DATE);
      boolean agrees = common.isEmpty() || soundDay(it).stream().allMatch(common.get()::equals);
      check(agrees, where + DATE + " differs from the header's");
    }
  }

  /** Whether its day had begun in no time zone by then. A copy may have gained or lost its offset. */
  static boolean isDatedAfter(Part transaction, Instant time) {
    return soundDay(transaction).filter(it -> it.withOffsetSameLocal(ZoneOffset.MAX).toInstant().isAfter(time)).isPresent();
  }

  private static Optional<OffsetDateTime> soundDay(Part transaction) {
    try {
      return day(transaction);
    } catch (IllegalArgumentException malformed) {
      return Optional.empty();
    }
  }

  /** The start of the day of settlement, which the transaction or the header may give. */
  private static Optional<OffsetDateTime> day(Part transaction) {
    var parts = Stream.of(transaction, transaction.header()).filter(part -> part.has(DATE));
    return parts.findFirst().map(part -> day(part, DATE));
  }

  static OffsetDateTime day(Part it, String path) {
    String date = it.text(path, "\\s*[0-9]{4}(-[0-9]{2}){2}" + OFFSET + "?\\s*").strip();
    String offset = date.length() > DATE_LENGTH ? date.substring(DATE_LENGTH) : "Z";
    try {
      return OffsetDateTime.parse(date.substring(0, DATE_LENGTH) + "T00:00" + offset);
    } catch (DateTimeException error) {
      throw new IllegalArgumentException(path + " is no date");
    }
  }

  static Optional<Instant> moment(Part it, String path) {
    try {
      return it.optional(path, "(?s).*").map(time -> OffsetDateTime.parse(time.strip()).toInstant());
    } catch (DateTimeException error) {
      throw new IllegalArgumentException(path + " is no time with an offset");
    }
  }

  private static Stream<Instant> times(Part it, Optional<OffsetDateTime> day, String... names) {
    return Stream.of(names)
        .flatMap(name -> it.optional("SttlmTmReq/" + name, "\\s*[0-9:.]{8,18}" + OFFSET + "\\s*").stream())
        .map(time -> OffsetTime.parse(time.strip()).atDate(day.orElseThrow().toLocalDate()).toInstant());
  }

  private static Stream<Instant> expiries(Part it) {
    return Stream.of(moment(it.header(), "XpryDtTm"), moment(it, "AddtlDtTm/XpryDtTm"))
        .flatMap(Optional::stream);
  }

  /** The standard does not say which currency is the unit. */
  private static boolean buys(BigDecimal paid, BigDecimal rate, BigDecimal bought) {
    return Stream.of(paid.multiply(rate), paid.divide(rate, MathContext.DECIMAL128))
        .anyMatch(it -> isAbout(it, bought));
  }

  private static boolean isAbout(BigDecimal exact, BigDecimal rounded) {
    return exact.subtract(rounded).abs().compareTo(rounded.ulp()) < 0;
  }

  private static boolean wasExchanged(Part it, Money instructed, BigDecimal rate, Money paid) {
    int digits = paid.usualDigits();
    BigDecimal net = instructed.value().add(charges(it, instructed.currency()));
    return beforeCharges(it, paid)
        .map(sum -> sum.setScale(Math.max(sum.scale(), digits)))
        .anyMatch(sum -> buys(instructed.value(), rate, sum) || buys(net, rate, sum));
  }

  /** The charges may be settled apart from it. */
  private static Stream<BigDecimal> beforeCharges(Part it, Money paid) {
    return Stream.of(paid.value(), paid.value().subtract(charges(it, paid.currency())));
  }

  /** The debtor's charges come on top, and any others have been taken off. */
  private static BigDecimal charges(Part it, String currency) {
    BigDecimal sum =
        it.all("ChrgsInf").stream()
            .map(charge -> Money.of(charge, "Amt"))
            .filter(charge -> charge.currency().equals(currency))
            .map(Money::value)
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    return it.optional("ChrgBr", "[A-Z]{4}").equals(Optional.of("DEBT")) ? sum : sum.negate();
  }
}
