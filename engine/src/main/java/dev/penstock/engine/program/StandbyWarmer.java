package dev.penstock.engine.program;

import dev.penstock.graph.FlowNode;
import dev.penstock.log.LogAssignment;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Prepares the other replicas of this server's logs for a failover. It keeps a session open with
 * each, and sends its junctions to those that would take over its tasks, which compile them into
 * their expression caches. Correctness depends on neither. Used only on the event loop.
 */
public final class StandbyWarmer {
  /** Long, so that the work seldom coincides with the change that causes it. */
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MAX_JUNCTIONS_PER_MESSAGE = 128;

  /** Junction versions that the receiver may have to run. */
  record StandbyJunctions(List<FlowNode> nodes) {}

  private final EventLoop loop;
  private final String localName;
  private final Programs programs;
  private final Network.Endpoint<StandbyJunctions> endpoint;
  private final Map<Long, LogAssignment> assignments = new HashMap<>();
  private final Map<String, Set<String>> sentSignaturesByServer = new HashMap<>();

  /** The {@link Programs#getChangeCount} of which every peer has all junctions, or -1. */
private long sentChangeCount = -1;

public StandbyWarmer(EventLoop loop, Network network, Programs programs) {
    this.loop = loop;
    this.localName = network.getLocalName();
    this.programs = programs;
    endpoint =
        network.openEndpoint(
            StandbyJunctions.class,
            (_, message) -> message.nodes.forEach(programs::precompileJunction));
    network.addPeerListener((server, _) -> { sentSignaturesByServer.remove(server); sentChangeCount = -1; });
    loop.schedule(INTERVAL_NANOS, this::updatePeers);
  }

  public void putAssignment(LogAssignment assignment) {
    if (!assignment.equals(assignments.put(assignment.logId(), assignment))) { sentChangeCount = -1; }
  }

  public void removeAssignment(long logId) {
    assignments.remove(logId); sentChangeCount = -1;
  }

  private void updatePeers() { loop.schedule(INTERVAL_NANOS, this::updatePeers);
if (sentChangeCount == programs.getChangeCount()) { return; }
sentChangeCount = programs.getChangeCount();
    Map<String, Boolean> isSuccessorByServer = new TreeMap<>();
    for (LogAssignment assignment : assignments.values()) {
      for (String server : assignment.replicas()) {
        isSuccessorByServer.merge(
            server, assignment.primary().equals(localName), Boolean::logicalOr);
      }
    }
    isSuccessorByServer.remove(localName);
    sentSignaturesByServer.keySet().retainAll(isSuccessorByServer.keySet());
    Map<String, FlowNode> junctions = programs.getPrecompilableJunctions();
    isSuccessorByServer.forEach(
        (server, isSuccessor) -> updatePeer(server, isSuccessor ? junctions : Map.of()));
  }

  private void updatePeer(String server, Map<String, FlowNode> junctions) {
    boolean hasSession = sentSignaturesByServer.containsKey(server);
    Set<String> sent = sentSignaturesByServer.computeIfAbsent(server, _ -> new HashSet<>());
    sent.retainAll(junctions.keySet());
    List<FlowNode> unsent =
        junctions.values().stream()
            .filter(node -> !sent.contains(node.signature()))
            .limit(MAX_JUNCTIONS_PER_MESSAGE)
            .toList();
    unsent.forEach(node -> sent.add(node.signature()));
    if (unsent.size() == MAX_JUNCTIONS_PER_MESSAGE) { sentChangeCount = -1; }
if (!hasSession || !unsent.isEmpty()) {
      endpoint.send(server, Network.Lane.LIVE, new StandbyJunctions(unsent));
    }
  }
}
