package tidewater.iso20022;

import java.util.ArrayList;
import java.util.List;
import tidewater.Bytes;
import tidewater.Reference;

/**
 * A TxId or an EndToEndId with an amount. A repeat that has gained or lost an id has another key, but
 * shares an alias with the first. It has neither a date nor a name, since a repeat may change those too.
 *
 * @param id the hash that a memo has of it
 */
record Alias(boolean isTxId, String id, String sum) {
  static List<Alias> allOf(Ids ids, String sum) {
    var aliases = new ArrayList<Alias>();
    if (ids.hasTransaction()) {
      aliases.add(new Alias(true, ids.transaction(), sum));
    }
    if (ids.hasEndToEnd()) {
      aliases.add(new Alias(false, ids.endToEnd(), sum));
    }
    return aliases;
  }

  /** Its keys in a book are numbered from 0, since true payments may share an alias. */
  Reference key(int number) {
    return keyEndingIn(String.valueOf(number));
  }

  /** The key that is used up once a transaction with this alias and these kinds of ids has been rejected. */
  Reference mark(boolean hasUetr, boolean hasTxId) {
    return keyEndingIn("rejected" + (hasUetr ? " UETR" : "") + (hasTxId ? " TxId" : ""));
  }

  private Reference keyEndingIn(String ending) {
    String name = String.join(" ", "gateway", isTxId ? "TxId" : "EndToEndId", id, sum, ending);
    return Reference.of(Bytes.fromText(name).sha256().toString().substring(0, 32));
  }
}
