package dev.penstock.bench.load;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.SinkRecorder;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Records the dead letters of every node of a run that ever could have any. */
final class DeadLetterReader {
  private static final int THREAD_COUNT = 16;

  private final ControlApi api;
  private final SinkRecorder recorder;

  /** For each node, the query parameter {@code after} of its next page. */
  private final Map<String, String> cursors = new TreeMap<>();

  /** Dead letters outlive their node, so those of lower revisions belong to an earlier run. */
  private final long firstRevision;

  DeadLetterReader(ControlApi api, SinkRecorder recorder, List<ControlHistory.Change> changes) {
    this.api = api;
    this.recorder = recorder;
    changes.stream()
        .flatMap(change -> change.operations().stream())
        .filter(put ->
            put.definition() != null
                && (put.definition().has("steps") || put.definition().has("onReject")))
        .forEach(put -> cursors.put(put.node(), ""));
    firstRevision =
        changes.stream()
            .flatMap(change -> change.revisions().stream())
            .mapToLong(Long::longValue)
            .min()
            .orElse(0);
  }

  /** Records the dead letters that earlier calls have not seen. */
  void readNewLetters() throws IOException, InterruptedException {
    Tasks.runInParallel("dead-letters", THREAD_COUNT, cursors.entrySet(), this::readPages);
  }

  private void readPages(Map.Entry<String, String> cursor) throws IOException {
    String node = cursor.getKey();
    while (true) {
      JsonNode page =
          api.sendRequest("GET", "/v1/dead-letters?node=" + node + cursor.getValue(), new byte[0])
              .body();
      for (JsonNode letter : page.path("records")) {
        long revision = letter.path("revision").asLong();
        if (revision >= firstRevision) {
          recorder.recordDeadLetter(
              node, letter.path("id").asString(), revision, letter.path("data").toString());
        }
      }
      if (!page.hasNonNull("next") || page.path("records").isEmpty()) {
        return;
      }
      cursor.setValue(
          "&after=" + URLEncoder.encode(page.path("next").asString(""), StandardCharsets.UTF_8));
    }
  }
}
