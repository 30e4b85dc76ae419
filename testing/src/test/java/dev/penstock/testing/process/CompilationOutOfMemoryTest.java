package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pipeline whose compiled regular expressions need more memory than its server has. */
final class CompilationOutOfMemoryTest extends ClusterFixture {
  CompilationOutOfMemoryTest() {
    super(1, 1);
  }

  @ParameterizedTest
  @CsvSource({"24, 100", "6, 400"})
  void deliversThroughExpressionsThatDoNotFitInTheHeapTogether(
      int junctionCount, int repetitionCount) throws IOException {
    String name = allocatePipelineName();
    createChange()
        .putNode(name + ".j0", "kind: ingestor, key: key, schema: {key: string}")
        .commit();
    for (int index = 1; index <= junctionCount; index++) {
      createChange()
          .putNode(
              name + ".j" + index,
              "kind: junction, inputs: [j%d], steps: [{filter: '!key.matches(\"%d(?:[a-z]{1,400}){%d}\")'}]"
                  .formatted(index - 1, index, repetitionCount))
          .commit();
    }
    sink.setMode(name, RecordingSink.Mode.FORBID);
    createChange()
        .putNode(name + ".out", formatEmitter("j" + junctionCount, name, "json"))
        .commit();
    String records = "{\"key\":\"1%s\"}\n{\"key\":\"k\"}".formatted("a".repeat(repetitionCount));
    assertThat(postRecords(name + ".j0", 1, records).statusCode()).isEqualTo(200);
    cluster.killServer("data-1");
    sink.acceptAll();

    Process server = SmallHeapServer.startServer(cluster);
    try {
      waitUntil(
          "the record is delivered", () -> sink.countDistinctIds(name) > 0 || !server.isAlive());
      assertThat(server.isAlive()).isTrue();
      assertThat(sink.countDistinctIds(name)).isOne();
    } finally {
      server.destroyForcibly().onExit().join();
    }
  }
}
