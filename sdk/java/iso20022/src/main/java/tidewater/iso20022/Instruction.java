package tidewater.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.prowidesoftware.swift.model.mx.dic.CashAccount38;
import com.prowidesoftware.swift.model.mx.dic.CreditTransferTransaction39;
import java.math.BigDecimal;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tidewater.Bytes;

/**
 * What the gateway needs from one transaction of a pacs.008.
 *
 * @param people the names and the account numbers, which must stay off the ledger
 */
record Instruction(
    String uetr,
    BigDecimal amount,
    String currency,
    String creditorBic,
    String creditorCurrency,
    List<String> people) {

  /** Throws IllegalArgumentException if a field is missing. */
  static Instruction of(CreditTransferTransaction39 it) {
    var amount = required(it.getIntrBkSttlmAmt(), "IntrBkSttlmAmt");
    var account = required(it.getCdtrAcct(), "CdtrAcct");
    var bank = required(required(it.getCdtrAgt(), "CdtrAgt").getFinInstnId(), "FinInstnId");
    return new Instruction(
        required(required(it.getPmtId(), "PmtId").getUETR(), "UETR"),
        required(amount.getValue(), "IntrBkSttlmAmt").stripTrailingZeros(),
        required(amount.getCcy(), "IntrBkSttlmAmt/@Ccy"),
        required(bank.getBICFI(), "CdtrAgt/BICFI"),
        required(account.getCcy(), "CdtrAcct/Ccy"),
        List.of(
            required(required(it.getDbtr(), "Dbtr").getNm(), "Dbtr/Nm"),
            number(required(it.getDbtrAcct(), "DbtrAcct")),
            required(required(it.getCdtr(), "Cdtr").getNm(), "Cdtr/Nm"),
            number(account)));
  }

  /** The payment's memo. The ledger is public and is kept for ever, so it gets only a hash. */
  Bytes hash(String salt) {
    var terms = List.of(uetr, amount.toPlainString(), currency, creditorBic, creditorCurrency);
    try {
      var mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(salt.getBytes(UTF_8), mac.getAlgorithm()));
      // XML cannot hold the character that separates the fields here.
      mac.update((String.join("\0", terms) + "\0" + String.join("\0", people)).getBytes(UTF_8));
      return Bytes.of(mac.doFinal());
    } catch (GeneralSecurityException error) {
      throw new AssertionError("every Java has HMAC-SHA256", error);
    }
  }

  private static String number(CashAccount38 account) {
    var id = required(account.getId(), "an account's Id");
    return required(id.getOthr() == null ? id.getIBAN() : id.getOthr().getId(), "an account's Id");
  }

  private static <T> T required(T value, String name) {
    if (value == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
    return value;
  }
}
