package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A pipeline that needs more memory than its server has. */
final class OutOfMemoryTest extends ClusterFixture {
  /** The branches hold 42 MiB at once, and merging them doubles that. */
  private static final int COPY_COUNT = 28;

  OutOfMemoryTest() {
    super(1, 1);
  }

  @Test
  void pausesTheNodeThatExhaustsTheHeapAndLosesNoRecord() throws IOException, InterruptedException {
    String name = allocatePipelineName();
    Change change =
        createChange()
            .putNode(name + ".in", "kind: ingestor, key: key, schema: {key: string, text: string}")
            .putNode(
                name + ".grow",
                "kind: junction, inputs: [in], steps: ["
                    + "{set: {text: text + text}}, ".repeat(19)
                    + "{explode: {values: '[0, 1, 2]', as: copy}}]");
    List<String> inputs = new ArrayList<>();
    for (int index = 0; index < COPY_COUNT; index++) {
      change.putNode(
          name + ".copy" + index,
          "kind: junction, inputs: [grow], steps: "
              + Collections.nCopies(4, "{set: {text: text + key}}"));
      inputs.add("copy" + index);
    }
    change.putNode(
        name + ".merge", "kind: junction, inputs: " + inputs + ", steps: [{drop: [text]}]");
    change.putNode(name + ".out", formatEmitter("merge", name, "json")).commit();
    cluster.runConfirmed("pause " + name + ".grow");
    assertThat(postRecords(name + ".in", 1, "{\"key\":\"k\",\"text\":\"x\"}").statusCode())
        .isEqualTo(200);
    // The record then stays in the emitter's backlog, however far a process gets.
    sink.setMode(name, RecordingSink.Mode.FORBID);
    cluster.runConfirmed("resume " + name + ".grow");
    cluster.killServer("data-1");

    SmallHeapServer.runUntilOutOfMemory(cluster);
    SmallHeapServer.runUntilOutOfMemory(cluster);
    cluster.restartServer("data-1");

    waitUntil("a node is paused", () -> !listPausedNodes().isEmpty());
    sink.acceptAll();
    waitUntil(
        "every record is delivered",
        () -> {
          listPausedNodes().forEach(nodeId -> cluster.runConfirmed("resume " + nodeId));
          return sink.countDistinctIds(name) == 3 * COPY_COUNT;
        });
  }

  private List<String> listPausedNodes() throws IOException {
    return cluster
        .getDocument("/v1/audit")
        .path("records")
        .valueStream()
        .filter(record -> record.path("author").asString().equals("data-1"))
        .map(record -> record.path("action").asString())
        .filter(action -> action.startsWith("pause "))
        .map(action -> action.substring("pause ".length()))
        .toList();
  }
}
