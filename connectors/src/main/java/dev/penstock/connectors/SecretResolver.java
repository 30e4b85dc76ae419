package dev.penstock.connectors;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads the secrets that an operator may refer to. Thread-safe.
 *
 * @param environmentPrefix what the name of a readable environment variable starts with
 * @param directory holds the readable files; null if there are none
 */
public record SecretResolver(String environmentPrefix, @Nullable Path directory) {
  private static final int MAX_SECRET_BYTES = 64 << 10;

  /**
   * Returns the secret's current value without surrounding white space. May block on the disk.
   *
   * @throws IllegalArgumentException if it is out of bounds or unreadable; never quotes the value
   */
  public String resolveSecret(Secret secret) {
    return (secret.store() == Secret.Store.FILE
            ? readFile(secret.name())
            : readVariable(secret.name()))
        .strip();
  }

  /** Like {@link #resolveSecret}, for the value of a header. */
  public String resolveSingleLine(Secret secret) {
    String value = resolveSecret(secret);
    if (!value.matches("[ -~]*")) {
      throw new IllegalArgumentException(
          "The secret %s is not one line of ASCII text".formatted(secret.name()));
    }
    return value;
  }

  private String readVariable(String name) {
    if (environmentPrefix.isEmpty() || !name.startsWith(environmentPrefix)) {
      throw new IllegalArgumentException(
          "The environment variable %s does not start with the prefix '%s'"
              .formatted(name, environmentPrefix));
    }
    String value = System.getenv(name);
    if (value == null) {
      throw new IllegalArgumentException(
          "The environment variable %s is not set on the server".formatted(name));
    }
    return value;
  }

  private String readFile(String name) {
    if (directory == null) {
      throw new IllegalArgumentException(
          "The server has no secrets directory for the file " + name);
    }
    try {
      Path file = directory.resolve(name).toRealPath();
      if (file.startsWith(directory.toRealPath())
          && Files.isRegularFile(file)
          && Files.size(file) <= MAX_SECRET_BYTES) {
        return Files.readString(file);
      }
    } catch (IOException _) {
      // One message for every cause, so that it reveals nothing about other files.
    }
    throw new IllegalArgumentException(
        "The secrets directory has no readable text file %s of at most %d bytes"
            .formatted(name, MAX_SECRET_BYTES));
  }
}
