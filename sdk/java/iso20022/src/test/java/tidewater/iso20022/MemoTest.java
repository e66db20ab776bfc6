package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import tidewater.Bytes;

class MemoTest {
  private static final String UETR = "8a562c67-ca16-48ba-b074-65581be6f011";
  private static final String DIGITS_ONLY = "00000000-0000-4000-8000-000000000001";

  private final Memo memos = new Memo("salt");

  private static Instruction invoice(String uetr, String number, BigDecimal amount) {
    var people = List.of("Alice", "1", "Maria", "2");
    return new Instruction(uetr, amount, "USD", "BANKMXMM", "MXN", people, List.of(number, ""));
  }

  @Test
  void anotherInvoiceIsToldApartEvenIfTheUetrHasNoLetter() {
    for (String uetr : List.of(UETR, DIGITS_ONLY)) {
      Bytes memo = memos.of(invoice(uetr, "INV-42", BigDecimal.ONE));
      assertTrue(memos.isOf(invoice(uetr, "INV-42", BigDecimal.ONE), memo), uetr);
      assertFalse(memos.isOf(invoice(uetr, "INV-43", BigDecimal.ONE), memo), uetr);
    }
  }

  @Test
  void aMemoThatWasMadeFromAShortBicMatchesBothSpellings() {
    Bytes stored =
        Bytes.fromHex(
            "ca2940884718af9eed91e217e903adaf1af2f765c12fe75bfde806bd3f5cee4f"
                + "9717a18a48990dc53fe9be56de4dc8ed838cfb2704f8de0400c167167e4d99ad7790fa344cd495a9");
    Instruction invoice = invoice(UETR, "INV-42", BigDecimal.ONE);
    assertTrue(memos.isOf(invoice, stored) && memos.isOf(invoice.withBic("BANKMXMMXXX"), stored));
    assertFalse(memos.isOf(invoice.withBic("BANKMXMM001"), stored));
  }

  @Test
  void anOlderMemoIsStillRecognizedByItsTerms() {
    for (String spelling : List.of(UETR, UETR.toUpperCase(Locale.ROOT), DIGITS_ONLY)) {
      byte[] whole = memos.of(invoice(spelling, "INV-42", BigDecimal.ONE)).toArray();
      String uetr = spelling.toLowerCase(Locale.ROOT);
      for (int size : List.of(32, 64)) {
        Bytes older = Bytes.of(Arrays.copyOf(whole, size));
        assertTrue(memos.isOf(invoice(uetr, "INV-42", BigDecimal.ONE), older), spelling);
        assertFalse(memos.isOf(invoice(uetr, "INV-42", BigDecimal.TEN), older), spelling);
      }
    }
  }
}
