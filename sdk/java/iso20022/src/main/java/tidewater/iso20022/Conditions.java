package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a transaction demands besides its amount and its parties. It is paid only if all of it holds.
 *
 * @param debtorBic empty if the debtor's bank is named in another way
 * @param credit what the creditor must get, in the creditor's currency
 */
record Conditions(
    Instant earliest,
    Instant latest,
    String debtorBic,
    Optional<BigDecimal> credit,
    Optional<BigDecimal> rate) {
  private static final String DATE = "IntrBkSttlmDt";
  private static final String OFFSET = "(Z|[+-][0-9]{2}:[0-9]{2})";
  private static final String DEBTOR_BIC = "DbtrAgt/FinInstnId/BICFI";
  private static final int DATE_LENGTH = 10;

  /** Throws IllegalArgumentException if one is malformed, or contradicts the instruction. */
  static Conditions of(Part it, Instruction instruction) {
    String bic = it.has(DEBTOR_BIC) ? Bic.of(it.text(DEBTOR_BIC, Bic.PATTERN)) : "";
    var rate = Optional.of("XchgRate").filter(it::has).map(path -> it.decimal(path, 10));
    check(rate.filter(value -> value.signum() == 0).isEmpty(), "XchgRate is zero");
    List<String> dates =
        Stream.of(it, it.parent().one("GrpHdr"))
            .filter(part -> part.has(DATE))
            .map(part -> part.text(DATE, "\\s*[0-9]{4}(-[0-9]{2}){2}" + OFFSET + "?\\s*").strip())
            .distinct()
            .toList();
    check(dates.size() <= 1, DATE + " differs from the header's");
    if (dates.isEmpty()) {
      check(!it.has("SttlmTmReq"), "SttlmTmReq needs " + DATE);
      return new Conditions(Instant.MIN, Instant.MAX, bic, credit(it, instruction), rate);
    }
    try {
      var day = LocalDate.parse(dates.get(0).substring(0, DATE_LENGTH));
      String offset = dates.get(0).substring(DATE_LENGTH);
      Instant start = day.atStartOfDay(ZoneOffset.of(offset.isEmpty() ? "Z" : offset)).toInstant();
      return new Conditions(
          times(it, day, "FrTm").findAny().orElse(start),
          times(it, day, "TillTm", "RjctTm").min(Instant::compareTo).orElse(Instant.MAX),
          bic,
          credit(it, instruction),
          rate);
    } catch (DateTimeException error) {
      throw new IllegalArgumentException("the date or a time of settlement does not exist");
    }
  }

  /** Throws IllegalArgumentException unless {@code paid} may buy {@code bought}, to its last digit. */
  void checkExchange(BigDecimal paid, BigDecimal bought) {
    String instead = ": the creditor would get " + bought.toPlainString();
    check(credit.orElse(bought).compareTo(bought) == 0, "InstdAmt cannot be met" + instead);
    // The standard does not say which currency is the unit.
    boolean isAtRate =
        rate.stream()
            .flatMap(it -> Stream.of(paid.multiply(it), paid.divide(it, MathContext.DECIMAL128)))
            .anyMatch(it -> it.subtract(bought).abs().compareTo(bought.ulp()) < 0);
    check(rate.isEmpty() || isAtRate, "XchgRate cannot be met" + instead);
  }

  private static Stream<Instant> times(Part it, LocalDate day, String... names) {
    return Stream.of(names)
        .map(name -> "SttlmTmReq/" + name)
        .filter(it::has)
        .map(path -> it.text(path, "\\s*[0-9:.]{8,18}" + OFFSET + "\\s*").strip())
        .map(time -> OffsetTime.parse(time).atDate(day).toInstant());
  }

  private static Optional<BigDecimal> credit(Part it, Instruction instruction) {
    if (!it.has("InstdAmt")) {
      return Optional.empty();
    }
    BigDecimal instructed = it.decimal("InstdAmt", 5);
    String currency = it.one("InstdAmt").currency();
    if (!currency.equals(instruction.currency())) {
      check(currency.equals(instruction.creditorCurrency()), "InstdAmt is in a third currency");
      return Optional.of(instructed);
    }
    BigDecimal charges =
        it.all("ChrgsInf").stream()
            .filter(charge -> charge.one("Amt").currency().equals(currency))
            .map(charge -> charge.decimal("Amt", 5))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    // The debtor's charges come on top, and any others have been taken off.
    BigDecimal added = it.one("ChrgBr").text().equals("DEBT") ? charges : charges.negate();
    BigDecimal difference = instruction.amount().subtract(instructed);
    check(
        difference.signum() == 0 || difference.compareTo(added) == 0,
        "InstdAmt and ChrgsInf do not come to IntrBkSttlmAmt");
    return Optional.empty();
  }
}
