package dev.penstock.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HostAddressesTest {
  @Test
  void triesEveryAddressInTurnAlthoughTheAnswersRotate() throws UnknownHostException {
    InetSocketAddress endpoint = InetSocketAddress.createUnresolved("sink.test", 9000);
    List<InetAddress> addresses = new ArrayList<>();
    for (byte last = 2; last < 5; last++) {
      addresses.add(InetAddress.getByAddress("sink.test", new byte[] {127, 0, 0, last}));
    }
    Set<InetAddress> tried = new HashSet<>();
    for (int i = 0; i < addresses.size(); i++) {
      InetSocketAddress chosen = HostAddresses.chooseAddress(endpoint, addresses);
      assertThat(HostAddresses.chooseAddress(endpoint, addresses)).isEqualTo(chosen);
      tried.add(chosen.getAddress());
      HostAddresses.reportFailure(chosen);
      Collections.rotate(addresses, 1);
    }
    assertThat(tried).containsExactlyInAnyOrderElementsOf(addresses);
  }
}
