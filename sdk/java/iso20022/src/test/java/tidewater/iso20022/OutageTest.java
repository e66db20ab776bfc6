package tidewater.iso20022;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tidewater.Address;

class OutageTest extends GatewayFixture {
  /** If each transaction waited it out, the report would take 48 minutes. */
  @Test
  void anOutageThatBeginsAfterTheFirstReadingIsWaitedOutOnce() throws Exception {
    var transactions = new ArrayList<String>();
    while (transactions.size() < 64) {
      transactions.add(inDollars().replace("INV-42", "INV-" + transactions.size()));
    }
    Bank it = Setup.read(folder, folder.resolve(settings("17.05", "cut"))).bank(System.err);
    var isUp = new AtomicBoolean(true);
    var banks =
        new HashMap<>(it.banks()) {
          @Override
          public Address get(Object bic) {
            for (int validator = isUp.getAndSet(false) ? 0 : 4; validator < 4; validator++) {
              int index = validator;
              assertDoesNotThrow(() -> network.signal("KILL", index));
            }
            return super.get(bic);
          }
        };
    try (var connection = it.client()) {
      var bank = new Bank(connection, it.outbox(), it.folder(), it.rejections(), it.payer(), it.bic(), banks, it.memos(), it.wallets());
      assertEquals(64, bank.settle(new Batch(64), parts(transactions)).stream().filter(Status::isPending).count());
    }
  }
}
