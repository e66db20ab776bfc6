package tidewater.iso20022;

import java.util.List;
import java.util.Optional;

/**
 * A transaction as one message gives it, to be compared with what has been signed before.
 *
 * @param reference its UETR, or what stands in for that. It is empty if an invalid one has none.
 * @param instruction empty if it is invalid
 */
record Copy(Part transaction, String reference, Optional<Instruction> instruction) {
  static Ids idsOf(Part transaction) {
    return Ids.of(transaction, "PmtId/TxId", "PmtId/EndToEndId");
  }

  Ids ids() {
    return idsOf(transaction);
  }

  /** For each term and purpose, the values that it gives. An invalid one may leave any out. */
  List<List<String>> terms() {
    return instruction
        .map(it -> it.termsAndPurpose().stream().map(List::of).toList())
        .orElseGet(() -> Instruction.termsOf(transaction));
  }
}
