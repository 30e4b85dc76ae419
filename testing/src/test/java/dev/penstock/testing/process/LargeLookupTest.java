package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A table of a million meters is replaced by an ordinary change. */
final class LargeLookupTest extends ClusterFixture {
  private static final String LOOKUP =
      "kind: junction, inputs: [in], steps: [{lookup: {table: '%s', key: meter, fields: {feeder: string, tariff: int}}}]";
  private static final String READING = "{\"meter\":\"m999999\"}\n";

  LargeLookupTest() {
    super(3, 1);
  }

  @Test
  void eachRecordUsesTheTableOfItsRevision() throws IOException {
    sink.setMode("grid", RecordingSink.Mode.FORBID);
    createChange()
        .putNode("grid.in", "kind: ingestor, key: meter, schema: {meter: string}")
        .putNode("grid.tariffs", LOOKUP.formatted(uploadTable(1)))
        .putNode("grid.out", formatEmitter("tariffs", "grid", "json"))
        .commit();
    assertThat(postRecords("grid.in", 1, READING).statusCode()).isEqualTo(200);
    createChange().putNode("grid.tariffs", LOOKUP.formatted(uploadTable(2))).commit();
    assertThat(postRecords("grid.in", 2, READING).statusCode()).isEqualTo(200);
    cluster.killServer(cluster.getPrimary("grid.out"));
    sink.acceptAll();

    waitUntil("both records are delivered", () -> sink.countDistinctIds("grid") == 2);
    assertThat(
            sink.getRows("grid").stream()
                .map(row -> row.fields().get("feeder") + " " + row.fields().get("tariff"))
                .distinct())
        .containsExactly("f999 1", "f999 2");
  }

  private String uploadTable(int tariff) throws IOException {
    String csv =
        IntStream.range(0, 1_000_000)
            .mapToObj(i -> "m" + i + ",f" + i % 1000 + "," + tariff + "\n")
            .collect(Collectors.joining("", "meter,feeder,tariff\n", ""));
    HttpRequest.Builder request =
        cluster
            .createRequest("control-1", "/v1/tables")
            .header("Content-Type", "text/csv")
            .PUT(HttpRequest.BodyPublishers.ofString(csv));
    return JsonMapper.shared()
        .readTree(cluster.sendWithRetries(request).body())
        .required("table")
        .asString();
  }
}
