package tidewater;

import java.util.Locale;

/**
 * What a transfer in the log did. All but {@link #APPLIED} are rejections, which moved nothing.
 * They stand in the order of their codes in docs/spec/formats.md.
 */
public enum Outcome {
  APPLIED,
  INSUFFICIENT_FUNDS,
  OVERFLOW,
  BELOW_RESERVE,
  WRONG_KEY,
  FROZEN,
  CONSENT_REQUIRED,
  WRONG_SEQUENCE,
  NO_ACCOUNT,
  SHORT_OF_SIGNATURES,
  LAPSED,
  KEY_REUSED,
  UNWORKABLE,
  NOT_AWAITED,
  NOT_A_MEMBER,
  TOO_MANY_ACCOUNTS,
  /** Another transfer has used up the reference, and may have paid it. An outbox tells which. */
  DUPLICATE_REFERENCE,
  /** The hold is not open. It may have been settled: see {@link Client#holdEnding}. */
  NO_HOLD,
  HOLD_EXPIRED,
  TOO_MANY_HOLDS,
  APPROVAL_REQUIRED,
  /** It claims a head of a book that is no longer recent. It has used up nothing. */
  STALE_BOOK,
  /** The payee has no account, and in this currency only the issuer opens one. */
  NOT_OPENED,
  NOT_FROZEN;

  /** Such a rejection says nothing of what has become of the reference. */
  boolean isAboutAClaim() {
    return this == DUPLICATE_REFERENCE || this == STALE_BOOK;
  }

  static Outcome rejection(String name) {
    for (Outcome outcome : values()) {
      if (outcome != APPLIED && outcome.name().toLowerCase(Locale.ROOT).equals(name)) {
        return outcome;
      }
    }
    throw new InvalidProofException("an unknown rejection");
  }
}
