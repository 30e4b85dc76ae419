package dev.penstock.cli.setup;

import dev.penstock.cli.terminal.Terminal;
import dev.penstock.runtime.mesh.HostPort;
import dev.penstock.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code penstock cluster}. */
@Command(
    name = "cluster",
    description = "Write and rotate the certificates and configurations of a cluster.",
    subcommands = {
      RotationCommand.RotateToken.class,
      RotationCommand.RotateCertificate.class,
      RotationCommand.RotateAuthority.class,
      RotationCommand.RevokeServer.class,
      RotationCommand.FinishRotation.class
    })
public final class ClusterCommand {
  @Spec private CommandSpec spec;

  /** The servers that a command writes. */
  static final class ServerOptions {
    @Option(
        names = "--dir",
        defaultValue = "penstock-cluster",
        paramLabel = "DIRECTORY",
        description = "The cluster's directory. Default: ${DEFAULT-VALUE}.")
    private Path directory;

    @Option(
        names = "--control",
        split = ",",
        paramLabel = "NAME=HOST[@ZONE]",
        description = "A control server.")
    private List<String> controlServers = new ArrayList<>();

    @Option(
        names = "--data",
        split = ",",
        paramLabel = "NAME=HOST[@ZONE]",
        description = "A data server. A server in both options has both roles.")
    private List<String> dataServers = new ArrayList<>();

    @Option(
        names = "--port",
        defaultValue = "7400",
        paramLabel = "PORT",
        description =
            "The first port; each server on a host takes three. Default: ${DEFAULT-VALUE}.")
    private int firstPort;

    @Option(
        names = "--data-directory",
        defaultValue = "/var/lib/penstock",
        paramLabel = "PATH",
        description = "Each server stores its data in PATH/NAME. Default: ${DEFAULT-VALUE}.")
    private String dataDirectory;

    /** Creates the configurations of the listed servers, beside the {@code existing} ones. */
    List<ServerConfig> createConfigs(List<ServerConfig> existing) throws IOException {
      List<Placement> placements =
          Stream.concat(controlServers.stream(), dataServers.stream())
              .distinct()
              .map(Placement::parse)
              .toList();
      Map<String, Integer> nextPorts = new HashMap<>();
      Map<String, String> controlAddresses = new TreeMap<>();
      for (ServerConfig config : existing) {
        controlAddresses.putAll(config.controlServers());
        if (placements.stream().noneMatch(placement -> placement.name.equals(config.name()))) {
          nextPorts.merge(config.host(), config.ports().peer() + 3, Math::max);
        }
      }
      Map<String, Integer> ports = new HashMap<>();
      Set<String> dataNames = new HashSet<>();
      for (Placement placement : placements) {
        // A revoked server is not in existing, but its configuration remains.
        Path formerFile = new ClusterSetup(directory).getConfigFile(placement.name);
        if (dataServers.contains(placement.text)
            || (!existing.isEmpty()
                && Files.exists(formerFile)
                && ServerConfig.read(formerFile).hasRole(ServerConfig.DATA_ROLE))) {
          dataNames.add(placement.name);
        }
        int port = Math.max(firstPort, nextPorts.getOrDefault(placement.host, 0));
        nextPorts.put(placement.host, port + 3);
        if (ports.put(placement.name, port) != null) {
          throw new IllegalArgumentException("Two hosts or zones for name=" + placement.name);
        }
        if (controlServers.contains(placement.text)
            || controlAddresses.containsKey(placement.name)) {
          controlAddresses.put(placement.name, new HostPort(placement.host, port).toString());
        }
      }

      return placements.stream()
          .map(p ->
              createConfig(
                  p,
                  Objects.requireNonNull(ports.get(p.name)),
                  controlAddresses,
                  dataNames,
                  existing))
          .toList();
    }

    /** A replacement keeps its roles, since its replicas and its vote remain assigned to it. */
    private ServerConfig createConfig(
        Placement placement,
        int port,
        Map<String, String> control,
        Set<String> dataNames,
        List<ServerConfig> existing) {
      // Clients use one scheme for all servers.
      ServerConfig sibling = existing.isEmpty() ? null : existing.getFirst();
      List<String> roles = new ArrayList<>();
      if (control.containsKey(placement.name)) {
        roles.add(ServerConfig.CONTROL_ROLE);
      }
      if (dataNames.contains(placement.name)) {
        roles.add(ServerConfig.DATA_ROLE);
      }
      return new ServerConfig(
          placement.name,
          roles,
          placement.zone,
          placement.host,
          null,
          new ServerConfig.Ports(port, port + 1, port + 2),
          control,
          dataDirectory + "/" + placement.name,
          sibling == null || sibling.usesClientTls(),
          sibling == null ? ClusterSetup.SECRETS_DIRECTORY : sibling.secretsDirectory(),
          null,
          null,
          sibling == null
              ? Math.clamp(dataServers.size(), 1, ServerConfig.REPLICA_COUNT)
              : sibling.resolveMinDataServerCount(),
          null);
    }
  }

  private record Placement(String text, String name, String host, @Nullable String zone) {
    static Placement parse(String text) {
      if (!text.matches("[^=@]+=[A-Za-z0-9.:-]+(@[\\w.-]+)?")) {
        throw new IllegalArgumentException("Expected NAME=HOST or NAME=HOST@ZONE, not " + text);
      }
      String[] parts = text.split("[=@]", -1);
      return new Placement(text, parts[0], parts[1], parts.length > 2 ? parts[2] : null);
    }
  }

  @Command(
      name = "init",
      description = "Create an authority, a token and one directory per server.")
  void initializeCluster(@Mixin ServerOptions options) throws IOException {
    if (!List.of(1, 3, 5).contains(options.controlServers.size())
        || options.dataServers.isEmpty()) {
      throw new IllegalArgumentException(
          "A cluster needs 1, 3 or 5 --control servers and at least one --data server");
    }
    ClusterSetup setup = new ClusterSetup(options.directory);
    List<ServerConfig> configs = options.createConfigs(List.of());
    setup.createCluster(configs);
    printConfigs(setup, configs);
    new Terminal(spec.commandLine())
        .printLine("The first time, start " + configs.getFirst().name() + " with --bootstrap.");
  }

  @Command(name = "add", description = "Add data servers, or give a server a new host.")
  void addServers(@Mixin ServerOptions options) throws IOException {
    ClusterSetup setup = new ClusterSetup(options.directory);
    List<ServerConfig> existing = setup.readConfigs();
    List<ServerConfig> configs = options.createConfigs(existing);
    if (configs.isEmpty()) {
      throw new IllegalArgumentException("Name a server with --data or --control");
    }
    Map<String, String> controlServers = configs.getFirst().controlServers();
    Set<String> controlNames = existing.getFirst().controlServers().keySet();
    if (!controlServers.keySet().equals(controlNames)) {
      throw new IllegalArgumentException(
          "The control servers are " + controlNames + "; a replacement takes one of these names");
    }
    for (ServerConfig config : existing) {
      if (!config.controlServers().equals(controlServers)) {
        config.withControlServers(controlServers).write(setup.getConfigFile(config.name()));
      }
    }
    setup.putServers(configs);
    printConfigs(setup, configs);
  }

  private void printConfigs(ClusterSetup setup, List<ServerConfig> configs) {
    Terminal terminal = new Terminal(spec.commandLine());
    terminal.printTable(
        List.of("SERVER", "HOST", "CONFIGURATION"),
        configs.stream()
            .map(c -> List.of(c.name(), c.host(), setup.getConfigFile(c.name()).toString()))
            .toList());
    terminal.printLine(
        "Copy each server's directory to its host and run: penstock server --config F");
  }
}
