package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tidewater.Address;
import tidewater.Leg;
import tidewater.LogRecord;
import tidewater.Order;

/**
 * Finds the payment that a return names among those that this bank has received. Only a UETR is unique
 * in the world, so any other id counts only together with the bank that paid, and only if it fits once.
 */
final class Credits {
  /** The keys of payments whose memos do not show their {@link Ids}. */
  private static final String ANY_WITH_UETR = "any with a UETR";
  private static final String ANY_WITHOUT = "any without";

  private final Bank bank;
  private final Set<Address> listed;
  private final Map<String, List<LogRecord>> byKey = new HashMap<>();

  Credits(Bank bank) {
    this.bank = bank;
    this.listed = Set.copyOf(bank.banks().values());
  }

  static Stream<String> keysOf(Order order) {
    String reference = order.reference().toString();
    if (!Memo.showsASalt(order)) {
      return Stream.of(reference);
    }
    return Ids.in(Memo.in(order))
        .map(it -> Stream.of(reference, "TxId " + it.transaction(), "EndToEndId " + it.endToEnd()))
        .orElseGet(() -> Stream.of(reference, Part.matches(reference, Instruction.UETR) ? ANY_WITH_UETR : ANY_WITHOUT));
  }

  /** Those of every payment that it may mean. */
  static Stream<String> keysOf(Return it) {
    return Stream.concat(sureKeys(it).stream(), doubtfulKeys(it).stream());
  }

  static Leg first(Order order) {
    return order.action().legs().get(0);
  }

  static Leg last(Order order) {
    List<Leg> legs = order.action().legs();
    return legs.get(legs.size() - 1);
  }

  /** Anybody can pay under any reference, so only the banks in the settings count. */
  void add(LogRecord credit) {
    Order order = credit.transfer().order();
    if (listed.contains(first(order).from())) {
      keysOf(order).forEach(key -> byKey.computeIfAbsent(key, it -> new ArrayList<>()).add(credit));
    }
  }

  /** The same return, by the reference that its OrgnlClrSysRef gives, if a payment with its ids has that. */
  Return confirmed(Return it) {
    var references = byKey.getOrDefault(it.idKey(), List.of()).stream().map(credit -> credit.transfer().order().reference());
    boolean isOpen = !it.isExact() && it.transaction().has("OrgnlClrSysRef");
    return isOpen ? references.filter(one -> Return.hasClrSysRef(it.transaction(), one)).findFirst().map(it::exactly).orElse(it) : it;
  }

  /** Whether its payer has made another under the same reference, in the same currency. */
  boolean sharesItsReference(Order payment) {
    var all = byKey.get(payment.reference().toString()).stream().map(credit -> credit.transfer().order());
    return all.filter(it -> !it.equals(payment) && first(it).from().equals(first(payment).from()))
        .anyMatch(it -> last(it).amount().currency().equals(last(payment).amount().currency()));
  }

  /** Throws IllegalArgumentException unless exactly one payment is known to match. */
  Proof originalOf(Return it) throws InterruptedException {
    boolean hasOneChoice = it.addressees().isEmpty() && listed.stream().filter(this::isAnothers).count() <= 1;
    check(
        it.hasUetr() || !payersOf(it).isEmpty() || hasOneChoice,
        "any bank may use this id; give OrgnlUETR, or the bank that paid in OrgnlTxRef/DbtrAgt");
    List<LogRecord> found = matching(it, sureKeys(it));
    String searched = it.amount().currency() + " since " + it.since().truncatedTo(ChronoUnit.SECONDS);
    check(!found.isEmpty() || it.hasUetr(), "no payment is known by this id in " + searched + "; give its OrgnlUETR");
    check(!found.isEmpty(), "no bank in the settings has paid this in " + searched);
    check(found.size() == 1, several(it));
    check(hasOnePayer(found.get(0).transfer().order()), "its legs do not show who is to get what; return it by hand");
    return new Proof(found.get(0));
  }

  /** Whether its first leg is its payer's, and its last is all that we got for that: directly, or through a provider. */
  private static boolean hasOnePayer(Order order) {
    List<Leg> legs = order.action().legs();
    Leg first = first(order);
    boolean isDirect =
        legs.stream().allMatch(it -> it.from().equals(first.from()) && it.amount().currency().equals(first.amount().currency()));
    Leg last = last(order);
    boolean isExchange =
        legs.size() == 2
            && first.to().equals(last.from())
            && !first.from().equals(last.to())
            && !first.amount().currency().equals(last.amount().currency());
    return order.signers().get(0).wallet().equals(first.from())
        && (isDirect || isExchange)
        && legs.stream().filter(it -> it.to().equals(last(order).to())).count() == 1;
  }

  /** Throws IllegalArgumentException if it may as well mean a payment whose ids are not known. */
  void checkNoOther(Return it, Order original) throws InterruptedException {
    var others = matching(it, doubtfulKeys(it)).stream().map(credit -> credit.transfer().order());
    check(others.allMatch(original::equals), several(it));
  }

  private static String several(Return it) {
    return it.isExact()
        ? "several payments match; name the bank in OrgnlTxRef/DbtrAgt"
        : "several payments may match; give OrgnlUETR, or the camt.053's ClrSysRef as OrgnlClrSysRef";
  }

  private static List<String> sureKeys(Return it) {
    return it.isExact() ? List.of(it.original().toString()) : List.of(it.original().toString(), it.idKey());
  }

  private static List<String> doubtfulKeys(Return it) {
    if (it.isExact()) {
      return List.of();
    }
    return it.ids().hasTransaction() ? List.of(ANY_WITH_UETR) : List.of(ANY_WITH_UETR, ANY_WITHOUT);
  }

  /** No more than two, which are enough for a doubt. */
  private List<LogRecord> matching(Return it, List<String> keys) throws InterruptedException {
    List<Optional<Address>> payers = payersOf(it);
    var found = new LinkedHashSet<LogRecord>();
    for (String key : keys) {
      for (LogRecord credit : byKey.getOrDefault(key, List.of())) {
        Order order = credit.transfer().order();
        boolean isInTime = it.isExact() || !credit.receipt().time().isBefore(it.since());
        boolean isTheirs = payers.stream().allMatch(Optional.of(first(order).from())::equals);
        if (isInTime && isTheirs && agrees(it, order) && found.add(credit) && found.size() > 1) {
          return List.copyOf(found);
        }
      }
    }
    return List.copyOf(found);
  }

  private boolean agrees(Return it, Order order) throws InterruptedException {
    Money received = Money.of(bank.client(), last(order).amount());
    var endToEnd = Ids.in(Memo.in(order)).filter(Ids::hasEndToEnd).map(Ids::endToEnd);
    return received.currency().equals(it.amount().currency())
        && List.of(received, Money.of(bank.client(), first(order).amount())).containsAll(it.originalAmounts())
        && (it.isExact() || !it.ids().hasEndToEnd() || endToEnd.stream().allMatch(it.ids().endToEnd()::equals));
  }

  /** The wallets of the banks that it names as the payer. An InstdAgt without one may be a clearing house. */
  private List<Optional<Address>> payersOf(Return it) {
    var named = it.payers().stream().map(agent -> agent.wallet(bank::walletOf));
    var addressed = it.addressees().stream().map(agent -> agent.wallet(bank::walletOf)).filter(Optional::isPresent);
    return (it.hasUetr() || !it.payers().isEmpty() ? named : addressed).toList();
  }

  private boolean isAnothers(Address wallet) {
    return !wallet.equals(bank.payer().address());
  }
}
