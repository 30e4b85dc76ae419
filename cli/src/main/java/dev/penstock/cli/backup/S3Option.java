package dev.penstock.cli.backup;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.s3.S3File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The option that makes an archive's path the key of an S3 object. */
final class S3Option {
  private static final String VARIABLE_PREFIX = "AWS_";

  @Option(
      names = "--s3",
      paramLabel = "FILE",
      description =
          "A YAML file with the endpoint, bucket and credentials of S3. PATH is then a key.")
  private @Nullable Path file;

  /** Returns the object {@code key}, or null without the option. */
  @Nullable S3File openFile(String key) throws IOException {
    if (file == null) {
      return null;
    }
    if (key.isEmpty() || key.startsWith("/") || key.endsWith("/")) {
      throw new IllegalArgumentException(
          "With --s3, PATH must be a key such as backups/monday.backup: found '" + key + "'");
    }
    JsonNode properties;
    try {
      properties = YAMLMapper.shared().readTree(Files.readAllBytes(file));
    } catch (JacksonException e) {
      throw new IOException(file + " is not valid YAML: " + e.getOriginalMessage(), e);
    }
    return new S3File(
        properties, new SecretResolver(VARIABLE_PREFIX, file.toAbsolutePath().getParent()), key);
  }
}
