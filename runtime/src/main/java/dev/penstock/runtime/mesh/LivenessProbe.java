package dev.penstock.runtime.mesh;

import dev.penstock.runtime.Network;
import dev.penstock.runtime.ShardAddresses;
import java.util.List;

/**
 * Tells a busy peer from a dead one. When a session of the data plane falls silent, this asks the
 * peer's supervisor thread over the control plane's connection, and an answer extends the session's
 * timeout.
 */
public final class LivenessProbe {
  /** A question, or its answer. */
  record LivenessMessage(boolean isAnswer) {}

  private final MeshNetwork control;
  private final List<MeshNetwork> shards;
  private final Network.Endpoint<LivenessMessage> endpoint;

  private LivenessProbe(MeshNetwork control, List<MeshNetwork> shards) {
    this.control = control;
    this.shards = shards;
    endpoint = control.openEndpoint(LivenessMessage.class, this::receiveMessage);
  }

  /** Connects the meshes of one server. Called on the thread of {@code control}. */
  public static void install(MeshNetwork control, MeshNetwork... shards) {
    LivenessProbe probe = new LivenessProbe(control, List.of(shards));
    probe.shards.forEach(data -> data.loop.execute(() -> data.silenceListener = probe::askPeer));
  }

  private void askPeer(String peer) {
    control.loop.execute(() ->
        endpoint.send(
            ShardAddresses.getServer(peer), Network.Lane.CONTROL, new LivenessMessage(false)));
  }

  private void receiveMessage(String peer, LivenessMessage message) {
    if (message.isAnswer()) {
      for (MeshNetwork data : shards) {
        data.loop.execute(() -> data.listPeers(peer).forEach(Peer::onProofOfLiveness));
      }
    } else {
      endpoint.send(peer, Network.Lane.CONTROL, new LivenessMessage(true));
    }
  }
}
