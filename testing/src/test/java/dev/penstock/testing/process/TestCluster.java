package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.Main;
import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import dev.penstock.cli.setup.ClusterSetup;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.runtime.system.LoopbackPorts;
import dev.penstock.server.config.ServerConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A local cluster of real processes, operated through the command line, the API and signals. */
final class TestCluster implements AutoCloseable {
  final Path directory;
  final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Set<String> pausedServers = ConcurrentHashMap.newKeySet();

  private TestCluster(Path directory) {
    this.directory = directory;
  }

  static TestCluster start(Path parent, int dataCount, int controlCount) throws IOException {
    Path directory = parent.resolve("cluster");
    LocalCluster.start(directory, dataCount, controlCount);
    return new TestCluster(directory);
  }

  /** Runs a {@code penstock} command in this JVM, and returns its output if it succeeds. */
  static String runPenstock(String... arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine(arguments)
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(output, true))
            .execute(arguments);
    assertThat(exitCode).as("penstock %s%n%s", String.join(" ", arguments), output).isZero();
    return output.toString();
  }

  /** Runs a command that asks for confirmation; {@code words} is split at spaces. */
  void runConfirmed(String words) {
    runPenstock(
        Stream.concat(
                Arrays.stream(words.split(" ")),
                Stream.of("--yes", "--cluster", directory.toString()))
            .toArray(String[]::new));
  }

  ClusterFile readFile() throws IOException {
    return ClusterFile.read(directory);
  }

  List<String> listServers(String role) throws IOException {
    return readFile().servers().stream()
        .filter(server -> server.hasRole(role))
        .map(ClusterFile.Server::name)
        .toList();
  }

  /** Opens a client of the servers that are not paused, since a paused one accepts connections. */
  ApiClient openApi() throws IOException {
    ClusterFile file = readFile();
    return new ApiClient(
        new ClusterFile(
            file.token(),
            null,
            file.servers().stream()
                .filter(server -> !pausedServers.contains(server.name()))
                .toList()),
        Waits.TIMEOUT);
  }

  JsonNode getDocument(String path) throws IOException {
    try (ApiClient api = openApi()) {
      return api.get(path);
    }
  }

  /** Starts a request to one server, with the administrator's token. */
  HttpRequest.Builder createRequest(String server, String path) throws IOException {
    ClusterFile file = readFile();
    return HttpRequest.newBuilder(URI.create(file.getServer(server).url() + path))
        .timeout(Waits.TIMEOUT)
        .header("Authorization", "Bearer " + file.token());
  }

  HttpRequest.Builder createIngestRequest(
      String server, String ingestorId, long sequence, String lines) throws IOException {
    return createRequest(server, "/v1/ingestors/" + ingestorId + "/records?receipts=true")
        .header("Content-Type", "application/x-ndjson")
        .header("Penstock-Producer-Id", "source")
        .header("Penstock-Sequence", Long.toString(sequence))
        .POST(HttpRequest.BodyPublishers.ofString(lines));
  }

  HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Repeats a request while the answer is 429 or 503, as the API asks of its clients. */
  HttpResponse<String> sendWithRetries(HttpRequest.Builder request) {
    List<HttpResponse<String>> responses = new ArrayList<>();
    waitUntil(
        "a final answer",
        () -> {
          responses.add(sendRequest(request));
          return !Set.of(429, 503).contains(responses.getLast().statusCode());
        });
    return responses.getLast();
  }

  JsonNode getNode(String nodeId) throws IOException {
    return getDocument("/v1/nodes/" + nodeId);
  }

  boolean isBacklogEmpty(String nodeId) throws IOException {
    JsonNode status = getNode(nodeId);
    return status.path("backlogComplete").asBoolean()
        && status.path("backlogRecords").asLong() == 0;
  }

  String getPrimary(String nodeId) throws IOException {
    return getNode(nodeId).at("/instances/0/primary").asString();
  }

  String getLeader() throws IOException {
    return getDocument("/v1/cluster").path("leader").asString();
  }

  /** Returns the server's entry in the cluster's status, or a missing node. */
  JsonNode getServerStatus(String name) throws IOException {
    return getDocument("/v1/cluster")
        .path("servers")
        .valueStream()
        .filter(server -> server.path("name").asString().equals(name))
        .findAny()
        .orElse(JsonMapper.shared().missingNode());
  }

  void waitUntilDown(String name) {
    waitUntil(
        name + " is down", () -> getServerStatus(name).path("state").asString().equals("down"));
  }

  /** Waits for the server's new process, whose predecessor the leader may still report as up. */
  void waitUntilUp(String name) {
    waitUntil(
        name + " is up",
        () ->
            getProbeStatus(name, "/readyz") == 200
                && getServerStatus(name).path("state").asString("").equals("up"));
  }

  /** Returns the status code of a probe, or 0 if the server does not answer. */
  int getProbeStatus(String name, String path) throws InterruptedException {
    try {
      return sendRequest(createRequest(name, path)).statusCode();
    } catch (IOException _) {
      return 0;
    }
  }

  Optional<ProcessHandle> findProcess(String name) throws IOException {
    return LocalCluster.findProcess(directory, readFile().getServer(name));
  }

  void killServer(String name) throws IOException {
    findProcess(name).orElseThrow().destroyForcibly();
    waitUntil(name + " has exited", () -> findProcess(name).isEmpty());
    pausedServers.remove(name);
  }

  /** Returns the size of the reachable objects in a server's heap. */
  long measureLiveHeapBytes(String name) throws IOException {
    String total =
        runDiagnosticCommand(name, "GC.class_histogram").stream()
            .filter(line -> line.startsWith("Total"))
            .findAny()
            .orElseThrow();
    return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1));
  }

  List<String> runDiagnosticCommand(String name, String command) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String pid = Long.toString(findProcess(name).orElseThrow().pid());
    try (BufferedReader output = new ProcessBuilder(jcmd, pid, command).start().inputReader()) {
      return output.lines().toList();
    }
  }

  void pauseServer(String name) throws IOException {
    pausedServers.add(name);
    sendSignal("STOP", name);
  }

  void resumeServer(String name) throws IOException {
    sendSignal("CONT", name);
    pausedServers.remove(name);
  }

  /** Makes each write of a running server fail while its disk reports free space, or ends that. */
  void setWritesFailing(String name, boolean isFailing) throws IOException {
    String pid = Long.toString(findProcess(name).orElseThrow().pid());
    Process prlimit =
        new ProcessBuilder("prlimit", "--pid", pid, isFailing ? "--fsize=0:" : "--fsize=unlimited:")
            .start();
    assertThat(prlimit.onExit().join().exitValue()).isZero();
  }

  /** Launches a server again, after SIGTERM if it runs. */
  void launchServer(String name) {
    runPenstock("local", "restart", "--dir", directory.toString(), name);
  }

  void restartServer(String name) {
    launchServer(name);
    waitUntilUp(name);
  }

  /** Starts every server that is stopped or paused, and waits until all are up. */
  void startAll() throws IOException {
    for (String name : List.copyOf(pausedServers)) {
      resumeServer(name);
    }
    runPenstock("local", "start", "--dir", directory.toString());
  }

  /** Replaces the ports that {@code cluster add} chose, which another cluster may be using. */
  void assignReservedPorts(String name) throws IOException {
    List<Integer> reserved = LoopbackPorts.reservePorts(3);
    var ports = new ServerConfig.Ports(reserved.get(0), reserved.get(1), reserved.get(2));
    ClusterSetup setup = new ClusterSetup(directory);
    for (ServerConfig config : setup.readConfigs()) {
      Map<String, String> controlServers = new TreeMap<>(config.controlServers());
      controlServers.replace(name, config.host() + ":" + ports.peer());
      new ServerConfig(
              config.name(),
              config.roles(),
              config.zone(),
              config.host(),
              config.bindHost(),
              config.name().equals(name) ? ports : config.ports(),
              controlServers,
              config.dataDirectory(),
              config.clientTls(),
              config.secretsDirectory(),
              config.diskBudgetMiB(),
              config.cacheMiB(),
              config.minDataServers(),
              config.shards())
          .write(getConfigFile(config.name()));
    }
    setup.putServers(List.of(ServerConfig.read(getConfigFile(name))));
  }

  Path getDataDirectory(String name) throws IOException {
    return Path.of(readFile().getServer(name).dataDirectory());
  }

  Path getConfigFile(String name) {
    return new ClusterSetup(directory).getConfigFile(name);
  }

  /** Counts how often a leader has found a server that matches {@code namePattern} slow or down. */
  long countSlownessReports(String namePattern) throws IOException {
    long count = 0;
    for (String server : listServers("control")) {
      count +=
          readLog(server)
              .lines()
              .filter(line -> line.matches(".*Server " + namePattern + " is (slow|down).*"))
              .count();
    }
    return count;
  }

  String readLog(String name) throws IOException {
    return Files.readString(
        directory.resolve("logs").resolve(name + ".log"), StandardCharsets.ISO_8859_1);
  }

  /** Stops the servers, and fails if one has ever crashed. */
  @Override
  public void close() throws IOException {
    http.shutdownNow();
    LocalCluster.stop(directory);
    for (ClusterFile.Server server : readFile().servers()) {
      assertThat(readLog(server.name())).doesNotContain("Halting after", "OutOfMemoryError");
    }
  }

  private void sendSignal(String signal, String name) throws IOException {
    long pid = findProcess(name).orElseThrow().pid();
    Process kill = new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid).start();
    assertThat(kill.onExit().join().exitValue()).isZero();
  }
}
