package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SourceEndpointTest {
  private final SourceEndpoint north = createEndpoint(1, "north");
  private final SourceEndpoint south = createEndpoint(2, "south");

  @Test
  void continuesEachSourceOfOneClientIdAtItsOwnBroker() {
    List<SourceEndpoint> removed = List.of(north, south);
    List<SourceEndpoint> added = List.of(createEndpoint(3, "north"), createEndpoint(4, "south"));
    assertThat(north.findSuccessorKey(added, removed)).isEqualTo(3);
    assertThat(south.findSuccessorKey(added, removed)).isEqualTo(4);
    assertThat(south.findSuccessorKey(added.subList(0, 1), removed)).isNull();
  }

  @Test
  void continuesASourceWhoseBrokerHasANewAddress() {
    assertThat(north.findSuccessorKey(List.of(createEndpoint(3, "moved")), List.of(north)))
        .isEqualTo(3);
  }

  private static SourceEndpoint createEndpoint(long key, String host) {
    return SourceEndpoint.parseDefinition(
        key, "p.in" + key, "mqtt:penstock", "{\"source\":{\"address\":\"" + host + ":1883\"}}");
  }
}
