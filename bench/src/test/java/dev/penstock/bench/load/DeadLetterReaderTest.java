package dev.penstock.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.Resolution;
import dev.penstock.bench.history.SinkHistory;
import dev.penstock.bench.history.SinkRecorder;
import dev.penstock.bench.reference.Operation;
import dev.penstock.bench.reference.Readings;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

class DeadLetterReaderTest {
  private static final YAMLMapper YAML = new YAMLMapper();
  private static final String PATH = "/v1/dead-letters?node=a.divide";

  @Test
  void skipsTheLettersOfAnEarlierRun() throws IOException, InterruptedException {
    // Both runs failed on the same reading, and the earlier one's letter fills the first page.
    var cluster =
        new PagedCluster(
            Map.of(
                PATH,
                createPage("1-0", 6, "first"),
                PATH + "&after=first",
                createPage("2-0", 7, "second")));
    var readings = new Readings(7, List.of("a.in"), 3, 1, 0, false);
    var recorder =
        new SinkRecorder(readings, Resolution.PER_RECORD, SinkRecorder.LatencyExclusion.NONE);
    var creation =
        new ControlHistory.Change(
            "create",
            "create",
            List.of(new Operation("a.divide", YAML.readTree("{kind: junction, steps: []}"))),
            true,
            ControlHistory.Outcome.ACTIVE,
            List.of(7L),
            0,
            0,
            null,
            List.of(),
            "");
    var reader = new DeadLetterReader(new ControlApi(cluster), recorder, List.of(creation));

    reader.readNewLetters();
    reader.readNewLetters();

    SinkHistory history = recorder.buildHistory(0);
    assertThat(history.violations()).isEmpty();
    assertThat(history.duplicateCount()).isZero();
    assertThat(history.delivered())
        .extracting(digest -> digest.key().revision())
        .containsExactly(7L);
  }

  private static JsonNode createPage(String id, long revision, String next) {
    return YAML.readTree(
        "{next: %s, records: [{id: %s, revision: %d, data: {meter: m0, site: 0, seq: 0, time: '2027-01-01T00:00:00Z'}}]}"
            .formatted(next, id, revision));
  }

  /** Answers each path with its page, and any other with an empty one. */
  private record PagedCluster(Map<String, JsonNode> pages) implements ClusterAccess {
    @Override
    public Response sendRequest(
        int serverHint, String method, String path, Map<String, String> headers, byte[] body) {
      return new Response(200, pages.getOrDefault(path, YAML.readTree("{records: []}")));
    }

    @Override
    public ClusterFile readClusterFile() {
      throw new UnsupportedOperationException();
    }

    @Override
    public String readText(ClusterFile.Server server, String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Optional<ProcessHandle> findProcess(ClusterFile.Server server) {
      return Optional.empty();
    }

    @Override
    public void restartServer(String name) {
      throw new UnsupportedOperationException();
    }
  }
}
