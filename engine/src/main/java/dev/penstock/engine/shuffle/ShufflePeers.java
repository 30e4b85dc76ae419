package dev.penstock.engine.shuffle;

import dev.penstock.engine.link.LogLink;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.protocol.ShuffleMessage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** The servers of one keyed relay's partitions, as the slice locates them. */
record ShufflePeers(
    LogLinks links,
    Network.Endpoint<ShuffleMessage> endpoint,
    String localName,
    long nodeKey,
    int partitionCount) {

  EventLoop getLoop() {
    return links.getLoop();
  }

  LogLink getLink(int index) {
    return links.getLink(nodeKey + index);
  }

  /** Returns the indexes of the located partitions, by their primary. */
  Map<String, BitSet> groupByServer() {
    Map<String, BitSet> indexesByServer = new TreeMap<>();
    for (int index = 0; index < partitionCount; index++) {
      String primary = getLink(index).findPrimary();
      if (primary != null) {
        indexesByServer.computeIfAbsent(primary, _ -> new BitSet()).set(index);
      }
    }
    return indexesByServer;
  }

  void sendMessage(String server, ShuffleMessage message) {
    endpoint.send(server, Network.Lane.LIVE, message);
  }
}
