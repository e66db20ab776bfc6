package tidewater.iso20022;

import static tidewater.iso20022.Part.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import tidewater.Address;

/**
 * A bank, as a message names it.
 *
 * @param names as the settings spell them after "bank.", the most telling first
 */
record Agent(List<String> names) {
  /** A BIC, or a scheme and an id: LEI.…, USABA.…, id.… or name.…. */
  static final String NAME = Bic.PATTERN + "|([A-Z0-9]{1,5}|id|name)\\..+";

  private static final String ID = "(?s).{1,35}";

  /** Throws IllegalArgumentException unless the element at {@code role} names a bank. */
  static Agent of(Part transaction, String role) {
    Part it = transaction.one(role + "/FinInstnId");
    check(!it.has("BICFI") || !it.has("BIC"), role + " has two BICs");
    var names = new ArrayList<String>();
    it.optional(it.has("BIC") ? "BIC" : "BICFI", Bic.PATTERN).map(Bic::of).ifPresent(names::add);
    String system = it.optional("ClrSysMmbId/ClrSysId/Cd", "[A-Z0-9]{1,5}").orElse("id");
    it.optional("ClrSysMmbId/MmbId", ID).ifPresent(id -> names.add(system + "." + id.strip()));
    it.optional("LEI", "[A-Z0-9]{18}[0-9]{2}").ifPresent(id -> names.add("LEI." + id));
    // Only the ids above are unique in the world. So these count only where there is none of those.
    if (names.isEmpty()) {
      it.optional("Othr/Id", ID)
          .map(id -> "id." + id.strip())
          .or(() -> it.optional("Nm", "(?s).{1,140}").map(name -> "name." + name.strip()))
          .ifPresent(names::add);
    } else if (names.size() > 1) {
      names.removeIf(name -> schemeOf(name).equals("id."));
    }
    check(!names.isEmpty(), role + " names no bank");
    return new Agent(names);
  }

  String name() {
    return names.get(0);
  }

  /** Throws IllegalArgumentException if its names lead to several. */
  Optional<Address> wallet(Function<String, Address> banks) {
    var wallets = names.stream().flatMap(it -> Stream.ofNullable(banks.apply(it))).distinct().toList();
    check(wallets.size() <= 1, "the settings take " + names + " for different banks");
    return wallets.stream().findAny();
  }

  private static String schemeOf(String name) {
    return name.substring(0, name.indexOf('.') + 1);
  }
}
