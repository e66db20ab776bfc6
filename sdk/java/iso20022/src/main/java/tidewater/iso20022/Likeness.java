package tidewater.iso20022;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Order;

/** Tells whether an order is a transaction's own. A no proves nothing: any field of a copy may have changed on its way. */
record Likeness(Bank bank) {
  /** For an order under the transaction's UETR. */
  boolean isOf(Copy copy, Order order) {
    Memo memos = bank.memos();
    boolean hasItsPayee = !order.action().legs().isEmpty() && walletsOf(copy).equals(List.of(payeeOf(order)));
    return memos.agreesButForTheBank(copy, copy.reference(), Memo.in(order)) && (hasItsPayee || namesItsBank(copy, Memo.in(order)))
        || copy.instruction().filter(it -> memos.isOf(it, Memo.in(order))).isPresent();
  }

  /** For the memo of a rejection under its UETR. With other names or text it is just as rejected. */
  boolean mayBeOf(Copy copy, Bytes memo) {
    return bank.memos().agreesButForNames(copy, copy.reference(), memo) && namesItsBank(copy, memo)
        || copy.instruction().filter(it -> bank.memos().isOf(it, memo)).isPresent();
  }

  /** By any name that the transaction or the settings give it. */
  private boolean namesItsBank(Copy copy, Bytes memo) {
    List<String> given = Instruction.creditorBanks(copy.transaction());
    var names = Stream.concat(given.stream(), walletsOf(copy).stream().flatMap(this::namesOf));
    return given.isEmpty() || names.anyMatch(name -> bank.memos().namesBank(name, copy.reference(), memo));
  }

  private List<Address> walletsOf(Copy copy) {
    var names = Instruction.creditorBanks(copy.transaction()).stream();
    return names.map(bank::walletOf).filter(Objects::nonNull).distinct().toList();
  }

  private Stream<String> namesOf(Address wallet) {
    return bank.banks().entrySet().stream().filter(it -> it.getValue().equals(wallet)).map(Map.Entry::getKey);
  }

  private static Address payeeOf(Order order) {
    return Credits.last(order).to();
  }
}
