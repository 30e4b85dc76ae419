package dev.penstock.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * This build with a patch, by default {@code next-release.patch}: the patched classes and schemas
 * precede the others.
 */
record NextRelease(String classPath) {
  static final String VERSION = "next";

  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  private static final String SCHEMA_ROOT = "protocol/src/main/protobuf";

  static NextRelease build(Path directory) throws IOException {
    return build(directory, "next-release.patch");
  }

  static NextRelease build(Path directory, String patchName) throws IOException {
    Path patch = ROOT.resolve("testing").resolve(patchName);
    List<String> schemas =
        listFiles(ROOT.resolve(SCHEMA_ROOT)).stream()
            .map(file -> ROOT.relativize(file).toString())
            .toList();
    List<String> sources =
        Files.readAllLines(patch).stream()
            .filter(line -> line.startsWith("+++ b/") && line.endsWith(".java"))
            .map(line -> line.substring("+++ b/".length()))
            .toList();
    for (String file : Stream.concat(schemas.stream(), sources.stream()).toList()) {
      Files.createDirectories(directory.resolve(file).getParent());
      Files.copy(ROOT.resolve(file), directory.resolve(file));
    }
    runProgram(directory, List.of(), "patch", "--batch", "--strip=1", "--input=" + patch);

    Path classes = directory.resolve("classes");
    Path descriptors = Files.createDirectories(classes.resolve("dev/penstock/protocol"));
    String protoc =
        listFiles(ROOT.resolve("protocol/target/protobuf-maven-plugin")).stream()
            .filter(file -> file.toString().endsWith(".exe"))
            .findFirst()
            .orElseThrow()
            .toString();
    String descriptorOption = "--descriptor_set_out=" + descriptors.resolve("schemas.binpb");
    runProgram(directory, schemas, protoc, "--proto_path=" + SCHEMA_ROOT, descriptorOption);
    String classPath = System.getProperty("java.class.path");
    runProgram(
        directory,
        sources,
        getJdkProgram("javac"),
        "-proc:none",
        "-cp",
        classPath,
        "-d",
        "classes");
    return new NextRelease(classes + File.pathSeparator + classPath);
  }

  /** Launches a server of this release, after SIGTERM if one runs. */
  void launchServer(TestCluster cluster, String name) {
    runLocal(cluster, "restart", name);
  }

  /** Runs {@code penstock local} of this release. */
  void runLocal(TestCluster cluster, String... arguments) {
    runProgram(
        cluster.directory,
        Stream.of(
                List.of("local"),
                List.of(arguments),
                List.of("--dir", cluster.directory.toString()))
            .flatMap(List::stream)
            .toList(),
        getJdkProgram("java"),
        "-XX:TieredStopAtLevel=1",
        "-cp",
        classPath,
        LocalCluster.MAIN_CLASS_NAME);
  }

  private static void runProgram(Path directory, List<String> lastArguments, String... command) {
    List<String> words = new ArrayList<>(List.of(command));
    words.addAll(lastArguments);
    try {
      Process process =
          new ProcessBuilder(words).directory(directory.toFile()).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(process.onExit().join().exitValue()).as("%s: %s", command[0], output).isZero();
    } catch (IOException e) {
      throw new AssertionError("Cannot run program=" + command[0], e);
    }
  }

  private static String getJdkProgram(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }
}
