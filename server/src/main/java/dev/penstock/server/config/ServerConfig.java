package dev.penstock.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.penstock.runtime.Shard;
import dev.penstock.runtime.mesh.HostPort;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * A server's configuration file; docs/deployment.md describes each property. Paths are relative to
 * the file's directory.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ServerConfig(
    String name,
    List<String> roles,
    @Nullable String zone,
    String host,
    @Nullable String bindHost,
    Ports ports,
    Map<String, String> controlServers,
    String dataDirectory,
    @Nullable Boolean clientTls,
    @Nullable String secretsDirectory,
    @Nullable Long diskBudgetMiB,
    @Nullable Long cacheMiB,
    @Nullable Integer minDataServers,
    @Nullable Integer shards) {
  public static final String CONTROL_ROLE = "control";
  public static final String DATA_ROLE = "data";

  /** The number of replicas of a log, which is the default and the limit of minDataServers. */
  public static final int REPLICA_COUNT = 3;

  private static final int DEFAULT_SHARD_COUNT =
      Math.clamp(Integer.getInteger("penstock.shards", 1), 1, Shard.MAX_COUNT);
  private static final long MIN_DISK_MIB_PER_SHARD = 32;
  private static final long MAX_MIB = 1L << 32;

  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  /** The TCP ports for other servers, the HTTP API and the native protocol. */
  public record Ports(int peer, int http, int ingest) {
    public Ports {
      checkArgument(
          IntStream.of(peer, http, ingest).filter(p -> p > 0 && p <= 65535).distinct().count() == 3,
          "ports.peer, ports.http and ports.ingest must differ and lie between 1 and 65535");
    }
  }

  public ServerConfig {
    checkName(name);
    checkArgument(
        roles != null && !roles.isEmpty() && List.of(CONTROL_ROLE, DATA_ROLE).containsAll(roles),
        "roles must list control, data or both");
    checkArgument(host != null, "host is missing");
    checkArgument(ports != null, "ports is missing");
    checkArgument(dataDirectory != null, "dataDirectory is missing");
    checkArgument(controlServers != null && !controlServers.isEmpty(), "controlServers is missing");
    checkArgument(
        controlServers.containsKey(name) == roles.contains(CONTROL_ROLE),
        "controlServers must list name=" + name + " if and only if it has the role control");
    checkArgument(
        Stream.of(diskBudgetMiB, cacheMiB).allMatch(m -> m == null || (m > 0 && m <= MAX_MIB)),
        "diskBudgetMiB and cacheMiB must lie between 1 and " + MAX_MIB);
    checkArgument(
        minDataServers == null || (minDataServers >= 1 && minDataServers <= REPLICA_COUNT),
        "minDataServers must lie between 1 and " + REPLICA_COUNT);
    checkArgument(
        shards == null || (shards >= 1 && shards <= Shard.MAX_COUNT),
        "shards=" + shards + " must lie between 1 and " + Shard.MAX_COUNT);
    checkArgument(
        shards == null || diskBudgetMiB == null || diskBudgetMiB >= shards * MIN_DISK_MIB_PER_SHARD,
        "diskBudgetMiB=%d must be at least %d for each of shards=%d"
            .formatted(diskBudgetMiB, MIN_DISK_MIB_PER_SHARD, shards));
    controlServers = Collections.unmodifiableMap(new TreeMap<>(controlServers));
    for (String address : controlServers.values()) {
      HostPort _ = HostPort.parse(String.valueOf(address));
    }
  }

  /** Checks that a server name is safe in file names, certificates and logs. */
  public static void checkName(@Nullable String name) {
    checkArgument(
        name != null && name.matches("[A-Za-z0-9][A-Za-z0-9_-]{0,62}"),
        "name=" + name + " must have 1 to 63 letters, digits, '-' or '_'");
  }

  public static ServerConfig read(Path file) throws IOException {
    try {
      ServerConfig config = MAPPER.readValue(Files.readString(file), ServerConfig.class);
      if (config == null) {
        throw new IOException("Empty configuration " + file);
      }
      return config;
    } catch (UnrecognizedPropertyException e) {
      throw new IOException("Unknown property " + e.getPropertyName() + " in " + file, e);
    } catch (JacksonException e) {
      String cause =
          e.getCause() instanceof IllegalArgumentException invalid
              ? invalid.getMessage()
              : e.getOriginalMessage();
      throw new IOException("Invalid configuration " + file + ": " + cause, e);
    }
  }

  public void write(Path file) throws IOException {
    Files.writeString(file, MAPPER.writeValueAsString(this));
  }

  public boolean hasRole(String role) {
    return roles.contains(role);
  }

  /** Returns whether the HTTP and native ports use TLS, which is the default. */
  public boolean usesClientTls() {
    return clientTls == null || clientTls;
  }

  /** Returns how many data servers must have registered before a log is created. */
  public int resolveMinDataServerCount() {
    return minDataServers == null ? REPLICA_COUNT : minDataServers;
  }

  /**
   * Returns the number of shards. More let a server with many pipelines use more cores, so set them
   * where one shard is saturated. The default is 1, because their cost for a single pipeline and
   * for changes is not measured; see journal/several-shards.md.
   */
  public int resolveShardCount() {
    return hasRole(DATA_ROLE) ? Objects.requireNonNullElse(shards, DEFAULT_SHARD_COUNT) : 1;
  }

  public HostPort toPeerAddress() {
    return new HostPort(host, ports.peer);
  }

  public HostPort toNativeAddress() {
    return new HostPort(host, ports.ingest);
  }

  public String toUrl() {
    return (usesClientTls() ? "https://" : "http://") + new HostPort(host, ports.http);
  }

  /** Resolves the address to listen on, and refuses plain client ports beyond loopback. */
  public InetAddress resolveBindAddress() throws IOException {
    String bound = bindHost == null ? host : bindHost;
    InetAddress address = InetAddress.getByName(bound);
    checkArgument(
        usesClientTls() || address.isLoopbackAddress(),
        "clientTls=false needs a loopback address, but the server would listen on " + bound);
    return address;
  }

  /** Returns a copy with other addresses of the control servers. */
  public ServerConfig withControlServers(Map<String, String> addresses) {
    return new ServerConfig(
        name,
        roles,
        zone,
        host,
        bindHost,
        ports,
        addresses,
        dataDirectory,
        clientTls,
        secretsDirectory,
        diskBudgetMiB,
        cacheMiB,
        minDataServers,
        shards);
  }

  private static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
