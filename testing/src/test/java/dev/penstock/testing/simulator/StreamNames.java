package dev.penstock.testing.simulator;

import java.util.HashMap;
import java.util.Map;

/** The current ids of nodes and addresses of sinks, which are no part of a {@link StreamGraph}. */
final class StreamNames {
  private static final int MAX_SINK_COUNT = 1000;

  private final Map<Integer, Integer> renameCountsByNode = new HashMap<>();
  private final Map<Integer, Integer> moveCountsBySink = new HashMap<>();

  /** Returns an id that {@link NodeSpec#getIndex} parses. */
  String getNodeId(int index) {
    return "p%d.%c%d"
        .formatted(index % 3, 'a' + renameCountsByNode.getOrDefault(index, 0) % 3, index);
  }

  void renameNode(int index) {
    renameCountsByNode.merge(index, 1, Integer::sum);
  }

  int getAddress(int sink) {
    return sink + MAX_SINK_COUNT * moveCountsBySink.getOrDefault(sink, 0);
  }

  void moveSink(int sink) {
    moveCountsBySink.merge(sink, 1, Integer::sum);
  }

  static int getSink(RunHistory.Output output) {
    return output.destination() % MAX_SINK_COUNT;
  }
}
