package dev.penstock.testing.process;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A pipeline whose compiled regular expressions need more memory than its server has. */
final class CompilationOutOfMemoryTest extends ClusterFixture {
  private static final int JUNCTION_COUNT = 6;

  CompilationOutOfMemoryTest() {
    super(1, 1);
  }

  @Test
  void reportsTheNodeWhoseCompilationExhaustsTheHeap() throws IOException, InterruptedException {
    createChange().putNode("p.j0", "kind: ingestor, key: key, schema: {key: string}").commit();
    for (int index = 1; index <= JUNCTION_COUNT; index++) {
      createChange()
          .putNode(
              "p.j" + index,
              "kind: junction, inputs: [j%d], steps: [{filter: '!key.matches(\"%d(?:[a-z]{1,400}){400}\")'}]"
                  .formatted(index - 1, index))
          .commit();
    }
    sink.setMode("p", RecordingSink.Mode.FORBID);
    createChange().putNode("p.out", formatEmitter("j" + JUNCTION_COUNT, "p", "json")).commit();
    assertThat(postRecords("p.j0", 1, "{\"key\":\"k\"}").statusCode()).isEqualTo(200);
    cluster.killServer("data-1");

    SmallHeapServer.runUntilOutOfMemory(cluster);

    List<String> reportedNodeIds = SmallHeapServer.listPendingReports(cluster);
    expectFailure("K19", () -> assertThat(reportedNodeIds).anyMatch(id -> id.startsWith("p.")));
  }
}
