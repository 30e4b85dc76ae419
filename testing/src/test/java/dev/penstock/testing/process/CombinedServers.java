package dev.penstock.testing.process;

import dev.penstock.runtime.system.LoopbackPorts;
import dev.penstock.server.config.ServerConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Configures servers that have both roles. */
final class CombinedServers {
  private static final String HOST = "127.0.0.1";

  private CombinedServers() {}

  static List<ServerConfig> createConfigs(Path directory, List<String> names) {
    List<Integer> ports = LoopbackPorts.reservePorts(3 * names.size());
    Map<String, String> controlServers = new TreeMap<>();
    names.forEach(
        name -> controlServers.put(name, HOST + ":" + ports.get(3 * names.indexOf(name))));
    return IntStream.range(0, names.size())
        .mapToObj(i ->
            new ServerConfig(
                names.get(i),
                List.of(ServerConfig.CONTROL_ROLE, ServerConfig.DATA_ROLE),
                null,
                HOST,
                null,
                new ServerConfig.Ports(
                    ports.get(3 * i), ports.get(3 * i + 1), ports.get(3 * i + 2)),
                controlServers,
                directory.resolve("data").resolve(names.get(i)).toString(),
                true,
                null,
                null,
                null,
                names.size(),
                null))
        .toList();
  }
}
