package dev.penstock.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.Main;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RevokedServerTest {
  @Test
  void keepsItsDataRoleWhenAddedAsAControlServer(@TempDir Path directory) throws IOException {
    String servers = "s1=127.0.0.1,s2=127.0.0.1,s3=127.0.0.1";
    runCommand(directory, "cluster init --control " + servers + " --data " + servers);
    // This is what revoke-server changes in the directory once the cluster has committed it.
    ClusterFile cluster = ClusterFile.read(directory);
    new ClusterFile(cluster.token(), cluster.caCertificate(), cluster.servers().subList(1, 3))
        .write(directory.resolve(ClusterFile.FILE_NAME));

    runCommand(directory, "cluster add --control s1=127.0.0.1");

    assertThat(ClusterFile.read(directory).getServer("s1").roles())
        .containsExactlyInAnyOrder("control", "data");
  }

  private static void runCommand(Path directory, String words) {
    String[] arguments =
        Stream.concat(Arrays.stream(words.split(" ")), Stream.of("--dir", directory.toString()))
            .toArray(String[]::new);
    assertThat(
            Main.createCommandLine(arguments)
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute(arguments))
        .isZero();
  }
}
