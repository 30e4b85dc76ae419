package dev.penstock.cli.local;

import dev.penstock.cli.setup.ClusterSetup;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.server.config.ServerConfig;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The process of one server of a local cluster, found through its recorded pid. */
record ServerProcess(ClusterSetup setup, ClusterFile.Server server) {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(15);
  private static final String EXTRA_OPTIONS_VARIABLE = "PENSTOCK_SERVER_JAVA_OPTS";
  private static final String CACHE_PROPERTY = "penstock.server.cache";
  private static final String HEAP_OPTION = "-Xmx1g";

  /** Launches the JVM on this one's class path, in a session of its own. */
  ServerProcess launch(boolean bootstrap) throws IOException {
    Path configFile = setup.getConfigFile(server.name());
    Path optionsFile = configFile.resolveSibling("java.options");
    Files.writeString(optionsFile, formatJavaOptions());
    List<String> command = new ArrayList<>();
    // setsid replaces itself with the JVM, so the pid stays the same.
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(path -> Files.isExecutable(Path.of(path)))
        .findFirst()
        .ifPresent(command::add);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "@" + optionsFile,
            LocalCluster.MAIN_CLASS_NAME,
            "server",
            "--config",
            "" + configFile));
    if (bootstrap) {
      command.add("--bootstrap");
    }
    Files.createDirectories(Objects.requireNonNull(getLogFile().getParent()));
    Process process =
        new ProcessBuilder(command)
            .directory(setup.directory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
    return new ServerProcess(setup, server.withPid(process.pid()));
  }

  Path getLogFile() {
    return setup.directory().resolve("logs").resolve(server.name() + ".log");
  }

  boolean isRunning() {
    return findProcess().isPresent();
  }

  void kill() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
  }

  /** Sends SIGTERM, and SIGKILL after a timeout. */
  void terminate() throws IOException {
    findProcess().ifPresent(ProcessHandle::destroy);
    if (!Readiness.pollUntil(() -> !isRunning(), EXIT_TIMEOUT)) {
      kill();
      waitForExit();
    }
  }

  void waitForExit() throws IOException {
    if (!Readiness.pollUntil(() -> !isRunning(), EXIT_TIMEOUT)) {
      throw new IOException("Server " + server.name() + " does not exit: pid=" + server.pid());
    }
  }

  /** Checks the arguments, which a zombie or another process with the same pid does not have. */
  Optional<ProcessHandle> findProcess() {
    return Optional.ofNullable(server.pid())
        .flatMap(ProcessHandle::of)
        .filter(process -> namesConfigFile(process.info().arguments().orElse(new String[0])));
  }

  private boolean namesConfigFile(String[] arguments) {
    int index = Arrays.asList(arguments).indexOf("--config") + 1;
    try {
      return index > 0
          && index < arguments.length
          && Files.isSameFile(Path.of(arguments[index]), setup.getConfigFile(server.name()));
    } catch (IOException _) {
      return false;
    }
  }

  private String formatJavaOptions() throws IOException {
    String classPath =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    boolean hasDataRole = server.hasRole(ServerConfig.DATA_ROLE);
    String cachePath = System.getProperty(CACHE_PROPERTY);
    return String.join(
        "\n",
        readResource("/common.options"),
        readResource("/server.options"),
        HEAP_OPTION,
        hasDataRole ? "" : readResource("/control.options"),
        "-Dpenstock.faults=true",
        cachePath == null ? "" : quoteArgument("-XX:AOTCache=" + cachePath),
        System.getenv().getOrDefault(EXTRA_OPTIONS_VARIABLE, ""),
        "-cp " + quoteArgument(classPath) + "\n");
  }

  private static String quoteArgument(String argument) {
    return "\"" + argument.replace("\\", "\\\\").replace("\"", "\\\"") + "\"";
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(ServerProcess.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
