package dev.penstock.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.Main;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.server.config.Credentials;
import dev.penstock.server.config.ServerConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
  @TempDir private Path directory;
  private final StringWriter errors = new StringWriter();
  private ClusterSetup setup;

  private int runCommand(String command) {
    String[] arguments = ("cluster " + command + " --dir " + directory).split(" ", -1);
    return Main.createCommandLine(arguments)
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(errors))
        .execute(arguments);
  }

  private ServerConfig readConfig(String name) throws IOException {
    return ServerConfig.read(setup.getConfigFile(name));
  }

  @BeforeEach
  void initializeCluster() {
    setup = new ClusterSetup(directory);
    assertThat(runCommand("init --control a=h1@z1,b=h2,c=h3 --data a=h1@z1,d=h1")).isZero();
  }

  @Test
  void writesConfigurationsAndPrivateCredentials() throws IOException {
    assertThat(readConfig("a").roles()).containsExactly("control", "data");
    assertThat(readConfig("d").toUrl()).isEqualTo("https://h1:7404");
    Path serverDirectory = setup.getConfigFile("d").getParent();
    assertThat(Credentials.read(serverDirectory).identity().getName()).isEqualTo("d");
    for (Path secret : List.of(serverDirectory.resolve("server.key"), setup.getClusterFilePath())) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void givesEachServerAPrivateSecretsDirectoryWithoutItsOwnCredentials() throws IOException {
    assertThat(runCommand("add --data e=h5")).isZero();
    for (String name : List.of("a", "e")) {
      Path secrets = setup.getConfigFile(name).resolveSibling(readConfig(name).secretsDirectory());
      assertThat(secrets).isEmptyDirectory();
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secrets)))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void addsADataServerAndMovesAControlServer() throws IOException {
    assertThat(runCommand("add --data e=h5 --control c=h6")).isZero();
    assertThat(ClusterFile.read(directory).servers()).hasSize(5);
    assertThat(readConfig("d").controlServers()).containsEntry("c", "h6:7400");
  }

  @Test
  void keepsBothRolesOfAReplacedServer() throws IOException {
    for (String options : List.of("--control a=h7", "--data a=h8")) {
      assertThat(runCommand("add " + options)).isZero();
      assertThat(readConfig("a").roles()).containsExactly("control", "data");
    }
    assertThat(readConfig("d").controlServers()).containsEntry("a", "h8:7400");
  }

  @Test
  void refusesASecondInitAndANewControlServer() {
    assertThat(runCommand("init --control a=h1 --data a=h1")).isOne();
    assertThat(runCommand("add --control x=h9")).isOne();
    assertThat(errors.toString()).contains("already exists", "one of these names");
  }
}
