package dev.penstock.testing.repair;

import static org.awaitility.Awaitility.await;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import dev.penstock.graph.GraphJson;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/**
 * One cluster of real processes, with one control server, and one sink for all tests of a class.
 */
@SuppressWarnings("NullAway.Init")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class RepairFixture {
  /** An assertion that may call the API. */
  interface Assertion {
    void check() throws IOException;
  }

  Path directory;
  ApiClient api;

  /** Answers 503 at the path {@code dead}, and 400 at {@code rejecting}. */
  RecordingSink sink;

  private final int dataServerCount;

  RepairFixture(int dataServerCount) {
    this.dataServerCount = dataServerCount;
  }

  @BeforeAll
  void startCluster(@TempDir Path clusterDirectory) throws IOException {
    directory = clusterDirectory;
    sink = new RecordingSink();
    sink.setStatus("dead", 503);
    sink.setStatus("rejecting", 400);
    api = new ApiClient(LocalCluster.start(directory, dataServerCount, 1));
  }

  @AfterAll
  void stopCluster() throws IOException {
    LocalCluster.stop(directory);
    api.close();
    sink.close();
  }

  final Pipeline createPipeline(String name) {
    return new Pipeline(directory, api, sink, name);
  }

  /** Parses an object that is written with single quotes. */
  static ObjectNode parseJson(String text) {
    return GraphJson.MAPPER.readTree(text.replace('\'', '"')).asObject();
  }

  static void waitUntil(Assertion assertion) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .untilAsserted(assertion::check);
  }
}
