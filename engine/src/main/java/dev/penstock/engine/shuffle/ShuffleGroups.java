package dev.penstock.engine.shuffle;

import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.protocol.ShuffleMessage;
import dev.penstock.runtime.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The keyed relays that have a partition on this server, and the routing of their messages. */
public final class ShuffleGroups {
  private final LogLinks links;
  private final String localName;
  private final Network.Endpoint<ShuffleMessage> endpoint;
  private final Map<Long, ShuffleGroup> groupsByNodeKey = new HashMap<>();

  public ShuffleGroups(Network network, LogLinks links) {
    this.links = links;
    localName = network.getLocalName();
    endpoint = network.openEndpoint(ShuffleMessage.class, this::onMessage);
  }

  /** Returns the relay's group. It stays open until its last member is removed. */
  public ShuffleGroup openGroup(long nodeKey, int partitionCount) {
    return groupsByNodeKey.computeIfAbsent(
        nodeKey,
        _ ->
            new ShuffleGroup(
                new ShufflePeers(links, endpoint, localName, nodeKey, partitionCount),
                () -> groupsByNodeKey.remove(nodeKey)));
  }

  private void onMessage(String server, ShuffleMessage message) {
    ShuffleGroup group = groupsByNodeKey.get(message.nodeKey());
    if (group != null) {
      group.onMessage(server, message);
    } else if (message instanceof ShuffleMessage.Frame frame) {
      endpoint.send(
          server,
          Network.Lane.LIVE,
          new ShuffleMessage.Answer(frame.nodeKey(), List.of(), List.of(frame.header().frameId())));
    }
  }
}
