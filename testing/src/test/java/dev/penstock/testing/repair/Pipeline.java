package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.Main;
import dev.penstock.cli.api.ApiClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One test's pipeline {@code source -> step -> out} in a local cluster, driven through the command
 * line.
 */
final class Pipeline {
  record Result(int exitCode, String out, String err) {
    JsonNode getJson() {
      return JsonMapper.shared().readTree(out);
    }
  }

  /** Further properties of the sink, each after a comma. */
  String sinkProperties = "";

  String ingestorProperties = "partitions: 2";

  /** Whether the junction {@code gate}, which passes every record, precedes {@code step}. */
  boolean hasGate;

  private final Path directory;
  private final ApiClient api;
  private final RecordingSink sink;
  private final String name;

  Pipeline(Path directory, ApiClient api, RecordingSink sink, String name) {
    this.directory = directory;
    this.api = api;
    this.sink = sink;
    this.name = name;
  }

  /** Writes the graph file and returns its path. An empty {@code sinkPath} omits the emitter. */
  String writeGraph(String steps, String sinkPath) throws IOException {
    String emitter =
        "      out: {kind: emitter, inputs: [step], onReject: deadLetter, sink: {type: http, url: \""
            + sink.getUrl(sinkPath)
            + "\""
            + sinkProperties
            + "}}";
    String gate =
        hasGate
            ? "\n      gate: {kind: junction, inputs: [source], steps: [{filter: 'true'}]}"
            : "";
    String text =
        """
        pipelines:
          %s:
            nodes:
              source: {kind: ingestor, key: key, %s, schema: {key: string, value: int}}
              step: {kind: junction, inputs: [%s], steps: [%s]}
        %s
        """
            .formatted(
                name,
                ingestorProperties,
                hasGate ? "gate" : "source",
                steps,
                (sinkPath.isEmpty() ? "" : emitter) + gate);
    return Files.writeString(directory.resolve(name + ".yaml"), text).toString();
  }

  /** Applies the graph without a preview, and returns its revision. */
  String applyGraph(String steps, String sinkPath) throws IOException {
    return applyFile(writeGraph(steps, sinkPath));
  }

  /** Like {@link #applyGraph}, for a change that drains a sort. */
  void applyReorderingGraph(String steps, String sinkPath) throws IOException {
    runJson(
        "apply",
        "--yes",
        "--preview-timeout=0",
        "--allow-reorder",
        "-f",
        writeGraph(steps, sinkPath));
  }

  String applyText(String graph) throws IOException {
    return applyFile(Files.writeString(directory.resolve(name + ".yaml"), graph).toString());
  }

  private String applyFile(String path) {
    return runJson("apply", "--yes", "--preview-timeout=0", "-f", path).path("revision").toString();
  }

  /** Sends the values {@code first} to {@code last} in one request, and returns their ids. */
  List<String> sendValues(long first, long last) throws IOException {
    String body =
        LongStream.rangeClosed(first, last)
            .mapToObj(value -> "{\"key\":\"k" + value % 7 + "\",\"value\":" + value + "}\n")
            .collect(Collectors.joining());
    return api.send(
            "POST",
            "/v1/ingestors/" + name + ".source/records?receipts=true",
            Map.of(
                "Content-Type",
                "application/x-ndjson",
                "Penstock-Producer-Id",
                name,
                "Penstock-Sequence",
                Long.toString(first)),
            body.getBytes(StandardCharsets.UTF_8))
        .path("receipts")
        .valueStream()
        .map(receipt -> receipt.path("id").asString())
        .toList();
  }

  /** Runs a command that must succeed, and returns its document. */
  JsonNode runJson(String... arguments) {
    Result result =
        runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--output=json")).toArray(String[]::new));
    assertThat(result.exitCode()).as(result.toString()).isZero();
    return result.getJson();
  }

  Result runCommand(String... arguments) {
    String[] all =
        Stream.concat(
                Stream.of(arguments), Stream.of("--cluster=" + directory.resolve("cluster.json")))
            .toArray(String[]::new);
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    CommandLine commandLine =
        Main.createCommandLine(all)
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true));
    return new Result(commandLine.execute(all), out.toString(), err.toString());
  }
}
