package dev.penstock.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.protocol.Release;
import org.junit.jupiter.api.Test;

final class ReleaseGuardTest {
  @Test
  void haltsAtAnOutdatedPeerOnlyBeforeTheConversion() {
    ReleaseGuard guard = new ReleaseGuard(2);
    assertThatThrownBy(() -> guard.handleOutdatedPeer("data-2"))
        .hasMessageContainingAll("server=data-2", "stop all servers");

    guard.setFeatureLevel(Release.CURRENT.minFeatureLevel());
    assertThatCode(() -> guard.handleOutdatedPeer("data-2")).doesNotThrowAnyException();
  }
}
