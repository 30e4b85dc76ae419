package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The primary of each kind of node is paused as a change starts, and killed as two drain. */
final class StackedChangesFailoverTest extends ClusterFixture {
  StackedChangesFailoverTest() {
    super(3, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"in", "tag", "count", "buffer", "relay", "out"})
  void finishesTheDrainAfterAPauseAndAKill(String node) throws IOException {
    CheckedPipeline pipeline = startPipeline();
    String nodeId = pipeline.getId(node);
    if (!node.equals("in")) {
      // Nodes start beside their input, so the node is moved to fail without its ingestor.
      String ingestorPrimary = cluster.getPrimary(pipeline.getId("in"));
      String target =
          cluster.listServers("data").stream()
              .filter(name -> !name.equals(ingestorPrimary))
              .findFirst()
              .orElseThrow();
      cluster.runConfirmed("admin move " + nodeId + " " + target);
      waitUntil(nodeId + " is on " + target, () -> cluster.getPrimary(nodeId).equals(target));
    }
    sink.setMode(pipeline.getId("out"), RecordingSink.Mode.STALL);
    pipeline.waitForReceipts();

    String paused = cluster.getPrimary(nodeId);
    Change first = pipeline.putEmitter(pipeline.editTag(createChange()), "out", "csv");
    CompletableFuture<JsonNode> outcome =
        CompletableFuture.supplyAsync(first::commit, Thread::startVirtualThread);
    cluster.pauseServer(paused);
    outcome.join();
    waitUntil(nodeId + " has left " + paused, () -> !cluster.getPrimary(nodeId).equals(paused));
    pipeline.waitForReceipts();
    cluster.resumeServer(paused);
    cluster.waitUntilUp(paused);

    Change second = pipeline.putEmitter(pipeline.editTag(createChange()), "out", "json");
    second.commit();
    String killed = cluster.getPrimary(nodeId);
    sink.setMode(pipeline.getId("out"), RecordingSink.Mode.ACCEPT);
    cluster.killServer(killed);
    pipeline.waitForDelivery();
    first.waitUntilRetired();
    second.waitUntilRetired();
  }
}
