package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewater.Follower.Checkpoint;

class FollowerTest {
  @Test
  void itDoesNotGoOnFromACheckpointThatTheLogLacks(@TempDir Path folder) throws Exception {
    try (var network = new Localnet(folder)) {
      Client client = network.client();
      Address bob = network.wallet("bob").address();
      var sound = new Checkpoint(client.balance(bob, "USD"));
      network.run("send", "--from", "localnet/wallets/alice.key", "--to", bob.toString(), "--amount", "1");
      assertEquals(1, client.follow(bob, "USD", sound).next().size());
      var undone = new Checkpoint(sound.height(), sound.count(), sound.time().minusMillis(1));
      for (Checkpoint it : List.of(undone, new Checkpoint(sound.height(), 7))) {
        assertThrows(UndoneException.class, client.follow(bob, "USD", it)::next);
      }
    }
  }
}
