package tidewater.iso20022;

import java.util.stream.Stream;

/** A BIC of eight characters names the same office as those eight with {@code XXX} after them. */
final class Bic {
  static final String PATTERN = "[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?";

  private static final String MAIN_OFFICE = "XXX";
  private static final int SHORT_LENGTH = 8;

  private Bic() {}

  /** Its one spelling, which has eleven characters. A bank's other names stay as they are. */
  static String of(String bic) {
    return bic.length() == SHORT_LENGTH && !bic.contains(".") ? bic + MAIN_OFFICE : bic;
  }

  /** What the BICs of all its branches begin with. Nothing for a name that is no BIC. */
  static Stream<String> institution(String name) {
    return Stream.of(name).filter(it -> Part.matches(it, PATTERN)).map(it -> it.substring(0, SHORT_LENGTH));
  }

  static Stream<String> spellings(String bic) {
    String full = of(bic);
    boolean hasTwo = full.length() == SHORT_LENGTH + MAIN_OFFICE.length() && full.endsWith(MAIN_OFFICE);
    return hasTwo ? Stream.of(full, full.substring(0, SHORT_LENGTH)) : Stream.of(full);
  }
}
