package tidewater.iso20022;

import java.util.List;
import java.util.Optional;

/**
 * A transaction as one message gives it, to be compared with what has been paid or rejected before.
 *
 * @param references its UETR, or what stands in for that. An invalid one may have none, or several
 * @param instruction empty if it is invalid
 */
record Copy(Part transaction, List<String> references, Ids ids, Optional<Instruction> instruction) {
  static Copy of(Part transaction, Optional<Instruction> instruction) {
    List<String> references = instruction.map(it -> List.of(it.uetr())).orElseGet(() -> Instruction.uetrsOf(transaction));
    return new Copy(transaction, references, Ids.of(transaction, "PmtId/TxId", "PmtId/EndToEndId"), instruction);
  }

  /** Empty unless it has exactly one. */
  String reference() {
    return references.size() == 1 ? references.get(0) : "";
  }

  boolean hasUetr() {
    return references.stream().anyMatch(Instruction::isUetr);
  }

  /** Its amount and currency, or empty. */
  String sum() {
    return Instruction.sumOf(transaction);
  }

  /** For each term and purpose, the values that it gives. An invalid one may leave any out. */
  List<List<String>> terms() {
    return instruction
        .map(it -> it.termsAndPurpose().stream().map(List::of).toList())
        .orElseGet(() -> Instruction.termsOf(transaction));
  }
}
