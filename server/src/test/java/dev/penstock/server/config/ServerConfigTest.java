package dev.penstock.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigTest {
  private static final String VALID =
      """
      name: d1
      roles: [data]
      host: 127.0.0.1
      ports: {peer: 1, http: 2, ingest: 3}
      controlServers: {c1: "127.0.0.1:4"}
      dataDirectory: data
      """;

  @TempDir private Path directory;

  private ServerConfig parseConfig(String text) throws IOException {
    return ServerConfig.read(Files.writeString(directory.resolve("server.yaml"), text));
  }

  @Test
  void usesTlsByDefault() throws IOException {
    assertThat(parseConfig(VALID).toUrl()).isEqualTo("https://127.0.0.1:2");
  }

  @Test
  void refusesPlainClientPortsBeyondLoopback() throws IOException {
    ServerConfig config = parseConfig(VALID + "clientTls: false\nbindHost: 0.0.0.0\n");
    assertThatThrownBy(config::resolveBindAddress).hasMessageContaining("needs a loopback address");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          name: d1            | name: ../d1 | name=../d1
          [data]              | [date]      | roles must list
          [data]              | [control]   | controlServers must list name=d1
          http: 2             | http: 1     | must differ
          127.0.0.1:4         | nowhere     | Expected host:port
          dataDirectory: data | zone: a     | dataDirectory is missing
          name: d1            | {name: d1   | Invalid configuration
          """)
  void namesTheInvalidProperty(String valid, String invalid, String expectedMessage) {
    assertThatThrownBy(() -> parseConfig(VALID.replace(valid, invalid)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesAnUnknownProperty() {
    assertThatThrownBy(() -> parseConfig(VALID + "zones: a\n"))
        .hasMessageContaining("Unknown property zones");
  }

  @Test
  void refusesTheDataDirectoryOfAnotherServerOrCluster() throws IOException {
    DataDirectory.open(directory, "one", "d1", Duration.ZERO).close();
    assertThatThrownBy(() -> DataDirectory.open(directory, "two", "d1", Duration.ZERO))
        .hasMessageContaining("clusterId=one");
    assertThatThrownBy(() -> DataDirectory.open(directory, "one", "d2", Duration.ZERO))
        .hasMessageContaining("server=d1");
  }

  @Test
  void refusesAnEditedFormatVersionAndKeepsTheFile() throws IOException {
    DataDirectory.open(directory, "one", "d1", Duration.ZERO).close();
    Path stampFile = directory.resolve("identity");
    String edited = Files.readString(stampFile).replace("formatVersion=2", "formatVersion=99");
    Files.writeString(stampFile, edited);

    assertThatThrownBy(() -> DataDirectory.open(directory, "one", "d1", Duration.ZERO))
        .hasMessageContaining("formatVersion=99, but this server has formatVersion=2");
    assertThat(stampFile).hasContent(edited);
  }

  @ParameterizedTest
  @CsvSource({"data, data/d1", "data/d1, data"})
  void findsItsDataWithOrWithoutTheServerNameInThePath(String used, String configured)
      throws IOException {
    DataDirectory.open(directory.resolve(used), "one", "d1", Duration.ZERO).close();

    try (var reopened =
        DataDirectory.open(directory.resolve(configured), "one", "d1", Duration.ZERO)) {
      assertThat(reopened.getLogDirectory()).isEqualTo(directory.resolve(used).resolve("log"));
    }
  }

  @Test
  void replacesACorruptStamp() throws IOException {
    DataDirectory.open(directory, "one", "d1", Duration.ZERO).close();
    Path stampFile = directory.resolve("identity");
    String stamp = Files.readString(stampFile);
    Files.writeString(stampFile, stamp.replace("one", "onf"));
    DataDirectory.open(directory, "one", "d1", Duration.ZERO).close();
    assertThat(stampFile).hasContent(stamp);
  }
}
