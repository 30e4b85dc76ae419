package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A pipeline whose compiled regular expressions need more memory than its server has. */
final class CompilationOutOfMemoryTest extends ClusterFixture {
  private static final int JUNCTION_COUNT = 24;

  CompilationOutOfMemoryTest() {
    super(1, 1);
  }

  @Test
  void deliversThroughExpressionsThatDoNotFitInTheHeapTogether() throws IOException {
    createChange().putNode("p.j0", "kind: ingestor, key: key, schema: {key: string}").commit();
    for (int index = 1; index <= JUNCTION_COUNT; index++) {
      createChange()
          .putNode(
              "p.j" + index,
              "kind: junction, inputs: [j%d], steps: [{filter: '!key.matches(\"%d(?:[a-z]{1,400}){100}\")'}]"
                  .formatted(index - 1, index))
          .commit();
    }
    sink.setMode("p", RecordingSink.Mode.FORBID);
    createChange().putNode("p.out", formatEmitter("j" + JUNCTION_COUNT, "p", "json")).commit();
    String records = "{\"key\":\"1%s\"}\n{\"key\":\"k\"}".formatted("a".repeat(100));
    assertThat(postRecords("p.j0", 1, records).statusCode()).isEqualTo(200);
    cluster.killServer("data-1");
    sink.acceptAll();

    Process server = SmallHeapServer.startServer(cluster);
    try {
      waitUntil(
          "the record is delivered", () -> sink.countDistinctIds("p") > 0 || !server.isAlive());
      assertThat(server.isAlive()).isTrue();
      assertThat(sink.countDistinctIds("p")).isOne();
    } finally {
      server.destroyForcibly();
    }
  }
}
