package tidewater.iso20022;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.TreeMap;
import tidewater.Bytes;

/**
 * What the firms in a payment must know of its parties (docs/spec/corridor.md). The ledger gets only a salted hash.
 *
 * @param fields sorted by their names, as the hash takes them
 */
record Details(ObjectNode fields, Bytes salt) {
  /** The names of an instruction's {@link Instruction#people}. */
  private static final List<String> PEOPLE = List.of("debtor.name", "debtor.account", "creditor.name", "creditor.account");
  /** Each text within these is given too, under its path. */
  private static final List<String> ELEMENTS =
      List.of("PmtId", "UltmtDbtr", "Dbtr", "DbtrAcct", "Cdtr", "CdtrAcct", "UltmtCdtr", "Purp", "RmtInf");

  /** For a sound transaction. */
  static Details of(Copy copy, Memo memos) {
    var texts = new TreeMap<String, String>();
    List<String> people = copy.instruction().orElseThrow().normalized().people();
    for (int at = 0; at < people.size(); at++) {
      texts.put(PEOPLE.get(at), people.get(at));
    }
    ELEMENTS.forEach(name -> copy.transaction().all(name).forEach(it -> collect(it, name, texts)));
    texts.values().removeIf(String::isEmpty);
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    texts.forEach(fields::put);
    return new Details(fields, memos.saltOfDetails(copy.reference()));
  }

  private static void collect(Part element, String path, TreeMap<String, String> texts) {
    if (element.children().isEmpty()) {
      texts.merge(path, element.text(), (first, next) -> first + "\n" + next);
    }
    element.children().forEach(it -> collect(it, path + "/" + it.name(), texts));
  }

  /** That memo, and then the word that ties it to these details. */
  Bytes after(Bytes memo) {
    Bytes hash = Bytes.fromHex(salt.toString() + Bytes.fromText(fields.toString())).sha256();
    return Bytes.fromHex(memo.toString() + Bytes.fromText(Memo.DETAILS + hash));
  }
}
