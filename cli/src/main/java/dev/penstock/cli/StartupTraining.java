package dev.penstock.cli;

import com.sun.net.httpserver.HttpServer;
import dev.penstock.client.ClientOptions;
import dev.penstock.client.PenstockClient;
import dev.penstock.client.ProducerOptions;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs common commands against a stub API, so that the JVM records the classes that they load.
 * {@code bin/penstock} creates its ahead-of-time cache from this run. Outcomes are ignored.
 */
public final class StartupTraining {
  private static final String GRAPH =
      """
      pipelines:
        p:
          nodes:
            in: {kind: ingestor, key: meter, schema: {meter: string, time: timestamp, kwh: double}}
            clean:
              kind: junction
              inputs: [in]
              steps: [{filter: kwh >= 0.0}, {set: {wh: kwh * 1000.0}}]
            out: {kind: emitter, inputs: [clean], sink: {type: http, url: "http://127.0.0.1/"}}
      """;

  private StartupTraining() {}

  /** Takes an existing directory for its files. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    String graph = Files.writeString(directory.resolve("graph.yaml"), GRAPH).toString();
    String records =
        Files.writeString(
                directory.resolve("records.csv"), "meter,time,kwh\nm,2026-01-02T03:04:05Z,1.5\n")
            .toString();
    HttpServer api =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    api.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write(new byte[] {'{', '}'});
          exchange.close();
        });
    api.start();
    ServerSocket nativePort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    ClusterFile cluster =
        new ClusterFile(
            "token",
            null,
            List.of(
                new ClusterFile.Server(
                    "stub",
                    List.of("data"),
                    null,
                    "http://localhost:" + api.getAddress().getPort(),
                    "localhost:" + nativePort.getLocalPort(),
                    null,
                    null)));
    cluster.write(directory.resolve(ClusterFile.FILE_NAME));
    try (nativePort;
        PenstockClient client = new PenstockClient(ClientOptions.of(cluster))) {
      var _ = client.openProducer("p.in", ProducerOptions.DEFAULT);
      runCommand("--help");
      runCommand("validate", "-f", graph);
      runCommand("schema", "infer", records);
      runCommand("status", "--cluster=" + directory);
      runCommand("history", "--cluster=" + directory, "--output=json");
      runCommand("plan", "--cluster=" + directory, "-f", graph);
    } finally {
      api.stop(0);
    }
  }

  private static void runCommand(String... arguments) {
    PrintWriter discarded = new PrintWriter(Writer.nullWriter());
    Main.createCommandLine(arguments).setOut(discarded).setErr(discarded).execute(arguments);
  }
}
