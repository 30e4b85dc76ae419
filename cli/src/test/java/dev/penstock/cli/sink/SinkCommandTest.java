package dev.penstock.cli.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;

class SinkCommandTest {
  @Test
  void storesRecordsOfBothProtocolsBeforeAcknowledging(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("records");
    StringWriter errors = new StringWriter();
    CommandLine command = new CommandLine(new SinkCommand()).setErr(new PrintWriter(errors));
    Thread thread =
        Thread.ofPlatform()
            .start(() -> command.execute("--listen", "0", "--file", file.toString()));
    try (ConnectorRegistry connectors = new ConnectorRegistry(new SecretResolver("", null))) {
      await().until(() -> errors.toString().contains("native)"));
      String address = errors.toString().split(" ", -1)[2];
      SinkConnection http =
          connectors.openSink(
              "p.out",
              JsonMapper.shared().valueToTree(Map.of("type", "http", "url", "http://" + address)));
      SinkConnection binary =
          connectors.openSink(
              "p.out",
              JsonMapper.shared().valueToTree(Map.of("type", "native", "address", address)));

      deliverRecord(http, "csv", 0);
      deliverRecord(http, "csv", 1);
      deliverRecord(binary, "binary", 2);

      List<String> lines = Files.readAllLines(file);
      assertThat(lines).hasSize(4);
      assertThat(lines.get(0)).contains("_id", "meter");
      assertThat(lines.get(2)).contains("7-1", "m1");
      assertThat(lines.get(3)).contains("\"_id\":\"7-2\"", "\"meter\":\"m2\"");
    } finally {
      thread.interrupt();
      thread.join();
    }
  }

  @Test
  void startsANewLineAfterAPartialWrite(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("records"), "{\"n\":");
    try (RecordWriter writer = new RecordWriter(file, new PrintWriter(new StringWriter()))) {
      writer.writeBody("json", "{\"n\":1}\n".getBytes(StandardCharsets.UTF_8)).join();
    }
    assertThat(Files.readAllLines(file)).endsWith("{\"n\":1}");
  }

  private static void deliverRecord(SinkConnection sink, String format, int number)
      throws Exception {
    Batch batch =
        Batch.fromRows(
            Schema.of(new Field("meter", FieldType.STRING, false)), List.of(List.of("m" + number)));
    CompletableFuture<List<RecordFailure>> done = new CompletableFuture<>();
    sink.send(
        new SinkConnection.Delivery(
            Records.of(new Origin(7, number, 1, 0), batch, batch.columns().getFirst()),
            format,
            false,
            done::complete));
    assertThat(done.get(30, TimeUnit.SECONDS)).isEmpty();
  }
}
