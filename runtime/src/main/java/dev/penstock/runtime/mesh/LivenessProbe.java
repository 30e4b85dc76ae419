package dev.penstock.runtime.mesh;

import dev.penstock.runtime.Network;

/**
 * Tells a busy peer from a dead one. When a session of the data plane falls silent, this asks the
 * peer's supervisor thread over the control plane's connection, and an answer extends the session's
 * timeout.
 */
public final class LivenessProbe {
  /** A question, or its answer. */
  record LivenessMessage(boolean isAnswer) {}

  private final MeshNetwork control;
  private final MeshNetwork data;
  private final Network.Endpoint<LivenessMessage> endpoint;

  private LivenessProbe(MeshNetwork control, MeshNetwork data) {
    this.control = control;
    this.data = data;
    endpoint = control.openEndpoint(LivenessMessage.class, this::receiveMessage);
  }

  /** Connects the two meshes of one server. Called on the thread of {@code control}. */
  public static void install(MeshNetwork control, MeshNetwork data) {
    LivenessProbe probe = new LivenessProbe(control, data);
    data.loop.execute(() -> data.silenceListener = probe::askPeer);
  }

  private void askPeer(String peer) {
    control.loop.execute(
        () -> endpoint.send(peer, Network.Lane.CONTROL, new LivenessMessage(false)));
  }

  private void receiveMessage(String peer, LivenessMessage message) {
    if (message.isAnswer()) {
      data.loop.execute(() -> data.getPeer(peer).onProofOfLiveness());
    } else {
      endpoint.send(peer, Network.Lane.CONTROL, new LivenessMessage(true));
    }
  }
}
