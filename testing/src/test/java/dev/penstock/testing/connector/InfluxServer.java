package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.system.LoopbackPorts;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** InfluxDB 1, with plain HTTP and no users. */
final class InfluxServer extends ExternalServer {
  private final int httpPort = LoopbackPorts.reservePort();
  private final HttpClient client = HttpClient.newHttpClient();

  InfluxServer() throws Exception {
    super("influx");
    Files.writeString(
        directory.resolve("influx.conf"),
        """
        reporting-disabled = true
        bind-address = "%1$s:%2$d"
        [meta]
        dir = "%3$s/meta"
        [data]
        dir = "%3$s/data"
        wal-dir = "%3$s/wal"
        [monitor]
        store-enabled = false
        [http]
        bind-address = "%1$s:%4$d"
        """
            .formatted(HOST, LoopbackPorts.reservePort(), directory, httpPort));
    start();
  }

  /** Creates a database, and returns the URL that writes to it. */
  String createDatabase(String name) throws Exception {
    queryRows(name, "CREATE DATABASE " + name);
    return "http://%s:%d/write?db=%s".formatted(HOST, httpPort, name);
  }

  /** Returns the rows of the first series, each of which starts with its time. */
  JsonNode queryRows(String database, String statement) throws Exception {
    URI uri =
        URI.create(
            "http://%s:%d/query?db=%s&q=%s"
                .formatted(
                    HOST,
                    httpPort,
                    database,
                    URLEncoder.encode(statement, StandardCharsets.UTF_8)));
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(uri)
                .timeout(TIMEOUT)
                .POST(HttpRequest.BodyPublishers.noBody())
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body()).at("/results/0/series/0/values");
  }

  @Override
  List<String> createCommand() {
    return List.of(findProgram("influxd"), "-config", directory.resolve("influx.conf").toString());
  }

  @Override
  void changePassword(String password) {
    throw new UnsupportedOperationException("The server has no users");
  }

  @Override
  void checkReady() throws Exception {
    queryRows("", "SHOW DATABASES");
  }

  @Override
  String getStopSignal() {
    return "TERM";
  }

  @Override
  public void close() throws Exception {
    client.shutdownNow();
    super.close();
  }
}
