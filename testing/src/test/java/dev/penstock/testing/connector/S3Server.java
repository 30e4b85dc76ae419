package dev.penstock.testing.connector;

import dev.penstock.runtime.system.LoopbackPorts;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;
import tools.jackson.databind.json.JsonMapper;

/** SeaweedFS with one bucket, whose objects are read with the AWS SDK and queried with DuckDB. */
final class S3Server extends ExternalServer {
  static final String BUCKET = "lake";
  static final String SECRET_FILE = "s3-secret";

  /** The access key id of a user who may not write. */
  static final String READER = "reader";

  final int plainPort = LoopbackPorts.reservePort();
  final S3Client client;
  private final Map<String, Integer> portsByOption = new LinkedHashMap<>();

  S3Server() throws Exception {
    super("s3");
    for (String name :
        List.of(
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
            "s3.port.grpc")) {
      portsByOption.put(name, LoopbackPorts.reservePort());
    }
    // With these settings explicit, the SDK reads no profile and asks no instance metadata service.
    client =
        S3Client.builder()
            .endpointOverride(URI.create("http://" + HOST + ":" + plainPort))
            .forcePathStyle(true)
            // SeaweedFS 4.18 refuses large uploads with the SDK's default trailing checksum.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create("admin", "admin-secret")))
            .overrideConfiguration(options ->
                options
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(AwsRetryStrategy.doNotRetry()))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .proxyConfiguration(proxy ->
                        proxy.useSystemPropertyValues(false).useEnvironmentVariablesValues(false)))
            .build();
    changePassword(FIRST_PASSWORD);
    start();
  }

  /** Returns a sink that writes over TLS as a user who may not list or read. */
  Map<String, Object> createSink(String prefix, String rollAfter) {
    Map<String, Object> sink = new LinkedHashMap<>(createAccess("s3", SECRET_FILE));
    sink.remove("tls");
    sink.put("accessKeyId", sink.remove("username"));
    sink.put("secretAccessKey", sink.remove("password"));
    sink.put("endpoint", "https://" + HOST + ":" + tlsPort);
    sink.putAll(Map.of("bucket", BUCKET, "prefix", prefix, "rollAfter", rollAfter));
    return sink;
  }

  List<String> listKeys(String prefix) {
    return client
        .listObjectsV2Paginator(request -> request.bucket(BUCKET).prefix(prefix))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  String readText(String key) {
    return client
        .getObjectAsBytes(request -> request.bucket(BUCKET).key(key))
        .asString(StandardCharsets.ISO_8859_1);
  }

  /**
   * Downloads the objects under {@code prefix}, and runs {@code sql} with {@code FILES} replaced by
   * a glob of them. Returns each row's values joined by {@code |}, or no row if there is no object.
   */
  List<String> queryObjects(String prefix, String sql) throws Exception {
    Path downloads = directory.resolve("downloads");
    List<String> keys = listKeys(prefix + "/");
    if (keys.isEmpty()) {
      return List.of();
    }
    for (String key : keys) {
      Path file = downloads.resolve(key);
      if (!Files.exists(file)) {
        Files.createDirectories(file.getParent());
        client.getObject(request -> request.bucket(BUCKET).key(key), file);
      }
    }
    Properties options = new Properties();
    options.setProperty("autoinstall_known_extensions", "false");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", options);
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                sql.replace("FILES", "'" + downloads.resolve(prefix) + "/**'"))) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          row.add(result.getString(i));
        }
        rows.add(row.toString());
      }
      return rows;
    }
  }

  @Override
  List<String> createCommand() {
    List<String> command =
        new ArrayList<>(
            List.of(
                findProgram("weed"),
                "-logtostderr",
                "server",
                "-dir=" + directory,
                "-ip=" + HOST,
                "-ip.bind=" + HOST,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=32",
                "-volume.minFreeSpace=100MiB",
                "-volume.preStopSeconds=0",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.config=s3.json",
                "-s3.port=" + plainPort,
                "-s3.port.https=" + tlsPort,
                "-s3.port.iceberg=0",
                "-s3.cert.file=server.crt",
                "-s3.key.file=server.key",
                "-s3.cacert.file=clients.crt",
                "-s3.tlsVerifyClientCert"));
    portsByOption.forEach((option, port) -> command.add("-" + option + "=" + port));
    return command;
  }

  @Override
  void changePassword(String password) throws Exception {
    Files.writeString(
        directory.resolve("s3.json"),
        """
        {"identities": [
          {"name": "admin", "credentials": [{"accessKey": "admin", "secretKey": "admin-secret"}], "actions": ["Admin"]},
          {"name": "%1$s", "credentials": [{"accessKey": "%1$s", "secretKey": %3$s}], "actions": ["Write"]},
          {"name": "%2$s", "credentials": [{"accessKey": "%2$s", "secretKey": %3$s}], "actions": ["Read", "List"]}]}
        """
            .formatted(USERNAME, READER, JsonMapper.shared().writeValueAsString(password)));
  }

  @Override
  void checkReady() throws Exception {
    super.checkReady();
    if (client.listBuckets().buckets().isEmpty()) {
      client.createBucket(request -> request.bucket(BUCKET));
    }
    client.putObject(
        request -> request.bucket(BUCKET).key("ready"), RequestBody.fromString("ready"));
  }

  @Override
  String getStopSignal() {
    return "KILL";
  }

  @Override
  public void close() throws Exception {
    client.close();
    super.close();
    // No option moves these sockets, and a killed server leaves them behind.
    for (String role : List.of("master", "volume", "filer", "s3")) {
      Files.deleteIfExists(
          Path.of(
              "/tmp/seaweedfs-%s-grpc-%d.sock"
                  .formatted(role, portsByOption.get(role + ".port.grpc"))));
    }
  }
}
