package dev.penstock.cli.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.cli.Main;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.graph.GraphFile;
import dev.penstock.graph.GraphJson;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the commands against two scripted servers. JSON is written with single quotes. */
@SuppressWarnings("NullAway.Init")
class GraphCommandsTest {
  private static final String FILE =
      """
      pipelines:
        p:
          nodes:
            in: {kind: ingestor, key: k, schema: {k: int}}
            relay:
              kind: relay
              inputs: [in]
      """;
  private static final String GRAPH =
      "{'revision':3,'pipelines':{'p':{'nodes':{'in':{'kind':'ingestor','key':'k','schema':{'k':'int'}},'old':{}}}}}";
  private static final String PLAN =
      "{'state':'planned','planHash':'h','diff':[{'node':'p.relay','action':'add','after':{'description':'\\u001b[2J'}}],"
          + "'scope':{'gates':[{'node':'p.relay','ingestors':['p.in']}],'pipelines':['p']}}";

  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private final List<HttpServer> servers = new ArrayList<>();
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();
  @TempDir private Path directory;

  private record Response(int status, String body) {}

  private record Request(int port, String uri, JsonNode body) {}

  @BeforeEach
  void startServers() throws IOException {
    List<ClusterFile.Server> entries = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      HttpServer server =
          HttpServer.create(
              new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), 0),
              0,
              "/",
              this::answerRequest);
      server.start();
      servers.add(server);
      entries.add(
          new ClusterFile.Server(
              "s" + i,
              List.of("data"),
              null,
              "http://127.0.0.1:" + server.getAddress().getPort(),
              "",
              null,
              null));
    }
    new ClusterFile("token", null, entries).write(directory.resolve(ClusterFile.FILE_NAME));
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void commitsTheShownPlanWithOneIdAcrossServers() throws IOException {
    responses.addAll(
        List.of(
            new Response(200, GRAPH),
            new Response(200, PLAN),
            new Response(500, "{'detail':'No preview'}"),
            new Response(503, "{}"),
            new Response(200, "{'state':'active','revision':4}")));

    assertThat(runOnCluster("apply", "--yes", "--force", "-f", writeFile(FILE))).isZero();

    Request commit = requests.get(3);
    assertThat(commit.body().path("planHash").asString()).isEqualTo("h");
    assertThat(commit.body().toString()).contains("\"baseRevision\":3,\"dependsOn\":[\"p\"]");
    assertThat(
            commit
                .body()
                .path("operations")
                .valueStream()
                .map(op -> op.path("op").asString() + " " + op.path("node").asString()))
        .containsExactly("delete p.old", "put p.relay");
    assertThat(requests.get(4).body()).isEqualTo(commit.body());
    assertThat(requests.get(4).port()).isNotEqualTo(commit.port());
    assertThat(out.toString())
        .contains(
            "add p.relay",
            "p.relay  from p.in",
            "The preview is unavailable: No preview",
            "Revision 4 is active.")
        .doesNotContain("\u001b");
  }

  @Test
  void commitsNothingAfterAnIncompletePreview() throws IOException {
    responses.addAll(
        List.of(
            new Response(200, GRAPH),
            new Response(200, PLAN),
            new Response(
                200, "{'complete':false,'notes':['128 of 129 ingestors'],'refusals':[]}")));

    assertThat(runOnCluster("apply", "--yes", "-f", writeFile(FILE))).isEqualTo(1);

    assertThat(requests).hasSize(3);
    assertThat(out.toString()).contains("128 of 129 ingestors");
    assertThat(err.toString()).contains("--force");
  }

  @Test
  void commitsNothingWithoutConfirmation() throws IOException {
    responses.addAll(
        List.of(
            new Response(200, GRAPH),
            new Response(200, PLAN),
            new Response(200, "{'complete':true}")));
    InputStream original = System.in;
    System.setIn(new ByteArrayInputStream(new byte[0]));
    try {
      assertThat(runOnCluster("apply", "-f", writeFile(FILE))).isEqualTo(1);
    } finally {
      System.setIn(original);
    }

    assertThat(requests)
        .map(Request::uri)
        .containsExactly(
            "/v1/graph?pipeline=p", "/v1/changes?dryRun=true", "/v1/previews?timeoutMillis=10000");
    assertThat(err.toString()).contains("--yes");
  }

  @Test
  void plansADirectoryAndReportsADiffInTheExitCode() throws IOException {
    Path graphs = Files.createDirectories(directory.resolve("graphs/north")).getParent();
    Files.writeString(graphs.resolve("north/p.yml"), FILE);
    Files.writeString(graphs.resolve("q.json"), "{\"pipelines\": {\"q\": {\"nodes\": {}}}}");
    for (String name : List.of("north/p.test.yaml", ".hidden.yaml", "notes.txt")) {
      Files.writeString(graphs.resolve(name), "not a graph");
    }
    responses.addAll(
        List.of(
            new Response(200, GRAPH),
            new Response(200, PLAN),
            new Response(200, "{}"),
            new Response(200, "{'revision':3}")));

    assertThat(runOnCluster("plan", "--exit-code", "-f", graphs.toString())).isEqualTo(3);
    assertThat(runOnCluster("plan", "--exit-code", "-f", graphs.resolve("q.json").toString()))
        .isZero();

    assertThat(requests.getFirst().uri()).isEqualTo("/v1/graph?pipeline=p&pipeline=q");
  }

  @Test
  void printsBacklogsAndRemovalsBeforeOtherEdits() throws IOException {
    responses.addAll(
        List.of(
            new Response(200, GRAPH),
            new Response(200, PLAN.replace("}}],", "}},{'node':'p.z','action':'remove'}],")),
            new Response(
                200,
                "{'complete':true,'backlogs':[{'node':'p.out','records':7,'ageSeconds':1,'redirected':true}]}")));

    assertThat(runOnCluster("plan", "-f", writeFile(FILE))).isZero();

    assertThat(out.toString()).containsSubsequence("7 record(s)", "remove p.z", "add p.relay");
  }

  @Test
  void filtersTheHistoryAndShowsAnOngoingPause() {
    responses.add(new Response(200, "{'changes':[{'revision':1,'waitingMillis':12000.0}]}"));

    assertThat(runOnCluster("history", "--pipeline", "p", "--search", "a&b c")).isZero();

    assertThat(requests.getFirst().uri()).contains("&pipeline=p", "&search=a%26b%20c");
    assertThat(out.toString()).contains("12s, ongoing");
  }

  @Test
  void addsLinesToTheServersProblems() throws IOException {
    responses.addAll(
        List.of(
            new Response(200, GRAPH),
            new Response(
                400,
                "{'problems':[{'node':'p.relay','property':'inputs[0]','message':'Bad'},{'node':'q.out','property':'','message':'Other'}]}")));

    assertThat(runOnCluster("plan", "-f", writeFile(FILE))).isEqualTo(1);

    assertThat(err.toString()).contains("graph.yaml:7: p.relay: inputs[0]: Bad", "q.out: Other");
  }

  @Test
  void draftsARollbackAgainAfterAConcurrentChange() {
    Response draft =
        new Response(200, "{'baseRevision':3,'operations':[{'op':'delete','node':'p.old'}]}");
    responses.addAll(
        List.of(
            draft,
            new Response(200, PLAN),
            new Response(200, "{'refusals':['Only apply refuses']}"),
            new Response(409, "{'detail':'In revision 4, ann changed q.new.'}"),
            new Response(200, "{'baseRevision':4,'operations':[{'op':'delete','node':'q.new'}]}"),
            new Response(409, "{}"),
            new Response(200, "{'baseRevision':5,'operations':[{'op':'delete','node':'q.new'}]}"),
            new Response(200, PLAN),
            new Response(200, "{'state':'active','revision':6}")));

    assertThat(runOnCluster("rollback", "2", "--yes", "--output", "json")).isZero();

    assertThat(requests)
        .filteredOn(request -> request.uri().equals("/v1/changes"))
        .map(request -> request.body().path("baseRevision").asInt())
        .containsExactly(3, 5);
    assertThat(err.toString()).contains("ann changed q.new");
    assertThat(GraphJson.MAPPER.readTree(out.toString()).path("revision").asInt()).isEqualTo(6);
  }

  @Test
  void exportsAFileThatParsesToTheSameDefinitions() {
    String definition =
        "{'description':'a: #\\n\\u001b\\u009b\\u202e','no':'007','yes':'true','initial':0.0,'empty':'','none':null,'steps':[]}";
    responses.add(
        new Response(
            200, "{'revision':3,'pipelines':{'1':{'nodes':{'null':" + definition + "}}}}"));

    assertThat(runOnCluster("export")).isZero();

    assertThat(String.valueOf(GraphFile.parse(out.toString()).getDefinitions().get("1.null")))
        .isEqualTo(GraphJson.MAPPER.readTree(definition.replace('\'', '"')).toString());
  }

  @Test
  void escapesControlCharactersInTheHistory() {
    responses.add(
        new Response(200, "{'changes':[{'revision':1,'message':'\\u001b]0;x\\nforged'}]}"));

    assertThat(runOnCluster("history")).isZero();

    assertThat(out.toString()).hasLineCount(2).contains("\\u001b]0;x\\u000aforged");
  }

  @Test
  void validatesFilesWithoutACluster() throws IOException {
    assertThat(runCommand("validate", "-f", writeFile(FILE))).isZero();
    assertThat(
            runCommand(
                "validate",
                "-f",
                writeFile(FILE.replace("[in]", "[on]").replace("key: k", "key: k, key: z"))))
        .isEqualTo(1);

    assertThat(err.toString())
        .contains(
            ":4: pipelines.p.nodes.in.key: Duplicate key",
            ":4: p.in: key: ",
            ":7: p.relay: inputs[0]: ");
  }

  private String writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("graph.yaml"), text).toString();
  }

  private int runOnCluster(String... arguments) {
    return runCommand(
        Stream.concat(Arrays.stream(arguments), Stream.of("--cluster", directory.toString()))
            .toArray(String[]::new));
  }

  private int runCommand(String... arguments) {
    return Main.createCommandLine(arguments)
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(arguments);
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      requests.add(
          new Request(
              exchange.getLocalAddress().getPort(),
              exchange.getRequestURI().toString(),
              GraphJson.MAPPER.readTree(exchange.getRequestBody().readAllBytes())));
      Response response =
          Objects.requireNonNullElse(
              responses.poll(), new Response(500, "{'detail':'Unexpected request'}"));
      exchange.sendResponseHeaders(response.status(), 0);
      exchange
          .getResponseBody()
          .write(response.body().replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
  }
}
