package tidewater;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalnetTest {
  @Test
  void noOtherTestCanClaimThePortsOfARunningNetwork(@TempDir Path folder) throws IOException {
    try (var network = new Localnet(folder)) {
      var ports = network.genesis.endpoints().stream().mapToInt(it -> it.url().getPort());
      int port = ports.min().orElseThrow();
      var loopback = InetAddress.getByName("127.0.0.1");
      assertThrows(
          BindException.class, () -> new DatagramSocket(port - port % 16, loopback).close());
    }
  }
}
