package dev.penstock.runtime.mesh;

import java.util.ArrayList;
import java.util.List;

/**
 * Carries messages to another shard of this process, in order, with one wake-up for those of a loop
 * iteration. Used on the sender's loop.
 */
final class SiblingLink {
  private final MeshNetwork source;
  private final MeshNetwork target;
  private List<Runnable> deliveries = new ArrayList<>();

  SiblingLink(MeshNetwork source, MeshNetwork target) {
    this.source = source;
    this.target = target;
  }

  void sendMessage(int protocolId, Object message) {
    deliveries.add(() -> target.deliverMessage(source.getLocalName(), protocolId, message));
    if (deliveries.size() == 1) {
      source.loop.execute(this::submitDeliveries);
    }
  }

  private void submitDeliveries() {
    List<Runnable> submitted = deliveries;
    deliveries = new ArrayList<>();
    target.loop.execute(() -> submitted.forEach(Runnable::run));
  }
}
