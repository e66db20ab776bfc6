package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.InstantSource;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class RaceTest {
  private static Roster roster() throws Exception {
    var vectors = Json.MAPPER.readTree(Localnet.ROOT.resolve("docs/vectors.json").toFile());
    Executor threads = task -> Client.daemon(task).start();
    var epochs = new Epochs(new Genesis(vectors.get("genesis")));
    var clock = new LedgerClock(InstantSource.system(), System::nanoTime);
    return new Roster(epochs, Options.DEFAULT, threads, clock);
  }

  private static String readFromTheOnlyOneLeft(boolean bringsRecords) throws Exception {
    Roster roster = roster();
    Connection last = roster.line().get(0);
    Race.Question<String> walk =
        (connection, race) -> {
          if (connection != last) {
            throw new UnavailableException("broken");
          }
          for (int page = 0; page < (bringsRecords ? 80 : 400); page++) {
            Thread.sleep(100);
            if (bringsRecords) {
              race.verifying(connection, it -> null);
            }
          }
          return "complete";
        };
    return new Race(roster).run(walk);
  }

  @Test
  void theLastValidatorIsWaitedForOnlyWhileItBringsRecords() throws Exception {
    assertThrows(UnavailableException.class, () -> readFromTheOnlyOneLeft(false));
    assertEquals("complete", readFromTheOnlyOneLeft(true));
  }

  /** A receipt that repeats a signer millions of times is valid, and slow to read. */
  @Test
  void recordsThatAreSlowToVerifyKeepNoOtherValidatorOut() throws Exception {
    Roster roster = roster();
    Connection liar = roster.line().get(0);
    Roster.Question<Void> slowRecord =
        connection -> {
          Thread.sleep(700);
          return null;
        };
    Race.Question<String> walk =
        (connection, race) -> {
          for (int records = 0; connection == liar && records < 20; records++) {
            race.verifying(connection, slowRecord);
          }
          return connection == liar ? "the liar" : "another";
        };
    assertEquals("another", new Race(roster).run(walk));
  }
}
