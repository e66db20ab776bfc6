package tidewater.iso20022;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import tidewater.Action;
import tidewater.Address;
import tidewater.Bytes;
import tidewater.Leg;
import tidewater.Order;

/** Tells whether an order is a transaction's own, is another payment, or cannot be told from it. */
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

  /** Why a payment that is not known as the transaction's own may be that all the same. */
  Optional<String> doubt(Copy copy, Order paid) throws InterruptedException {
    if (!Memo.showsASalt(paid)) {
      List<Leg> legs = paid.action().legs();
      // A hold may be settled for less, and several legs of one sender may add up.
      boolean mayFit = !(paid.action() instanceof Action.Pay) || legs.stream().map(Leg::from).distinct().count() < legs.size();
      for (Leg leg : legs) {
        mayFit |= Instruction.sumOf(copy.transaction()).equals(Money.of(bank.client(), leg.amount()).toString());
      }
      return mayFit ? Optional.of("this UETR may have paid this amount, with a memo that does not tell for whom") : Optional.empty();
    } else if (!bank.memos().hasMade(paid)) {
      return Optional.of("this UETR was paid with another salt; put that back in the settings");
    }
    List<Address> wallets = walletsOf(copy);
    if (wallets.isEmpty() ? hasAnotherBic(copy, payeeOf(paid)) : !wallets.contains(payeeOf(paid))) {
      return Optional.empty();
    } else if (bank.memos().agreesButForTheBank(copy, copy.reference(), Memo.in(paid))) {
      return Optional.of("this UETR was paid to a bank of another name; list CdtrAgt in the settings");
    } else if (bank.memos().agreesButForALostId(copy, Memo.in(paid))) {
      return Optional.of("this UETR was paid with or without an EndToEndId or a date; give it as then, or with a new UETR");
    }
    return Optional.of("this UETR was paid with other names or text; spell them as then, or give it a new UETR")
        .filter(it -> bank.memos().agreesButForNames(copy, copy.reference(), Memo.in(paid)));
  }

  /** By any name that the transaction or the settings give it. */
  private boolean namesItsBank(Copy copy, Bytes memo) {
    List<String> given = Instruction.creditorBanks(copy.transaction());
    var names = Stream.concat(given.stream(), walletsOf(copy).stream().flatMap(this::namesOf));
    return given.isEmpty() || names.anyMatch(name -> bank.memos().namesBank(name, copy.reference(), memo));
  }

  private boolean hasAnotherBic(Copy copy, Address payee) {
    var listed = namesOf(payee).flatMap(Bic::institution).toList();
    var given = Instruction.creditorBanks(copy.transaction()).stream().flatMap(Bic::institution);
    return !listed.isEmpty() && given.anyMatch(it -> !listed.contains(it));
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
