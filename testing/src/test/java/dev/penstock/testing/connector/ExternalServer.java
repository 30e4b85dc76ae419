package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.penstock.runtime.system.LoopbackPorts;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;

/** A real server of another system, as a child process with its own directory and ports. */
abstract class ExternalServer implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  static final String USERNAME = "penstock";

  /** It has the characters that JAAS, SQL and URLs quote. */
  static final String FIRST_PASSWORD = "first \"pass\\word'; &=";

  static final Duration TIMEOUT =
      Duration.ofSeconds(Long.getLong("penstock.test.timeoutSeconds", 120));
  static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  /** The certificate that every TLS listener requires. */
  static final X509Bundle CLIENT = createClientBundle();

  final Path directory;
  final String trustedCertificates;
  final int tlsPort = LoopbackPorts.reservePort();
  private Process process;

  ExternalServer(String name) throws Exception {
    directory = Files.createTempDirectory("penstock-" + name);
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle server =
        new CertificateBuilder()
            .subject("CN=server")
            .addSanIpAddress(HOST)
            .buildIssuedBy(authority);
    trustedCertificates = authority.getCertificatePEM();
    Files.writeString(directory.resolve("clients.crt"), CLIENT.getRootCertificatePEM());
    Files.writeString(directory.resolve("server.crt"), server.getCertificatePEM());
    Files.writeString(directory.resolve("server.key"), server.getPrivateKeyPEM());
    Files.writeString(
        directory.resolve("server.pem"), server.getPrivateKeyPEM() + server.getCertificatePEM());
  }

  private static X509Bundle createClientBundle() {
    try {
      X509Bundle authority =
          new CertificateBuilder()
              .subject("CN=clients")
              .setIsCertificateAuthority(true)
              .buildSelfSigned();
      return new CertificateBuilder().subject("CN=" + USERNAME).buildIssuedBy(authority);
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  abstract List<String> createCommand();

  /** Changes the password of {@link #USERNAME}, at the latest with the next restart. */
  abstract void changePassword(String password) throws Exception;

  /** Throws until the server accepts requests. */
  void checkReady() throws Exception {
    new Socket(InetAddress.ofLiteral(HOST), tlsPort).close();
  }

  /** Returns the signal after which the server still has everything that it acknowledged. */
  abstract String getStopSignal();

  final void start() throws IOException {
    process = launch(createCommand());
    await()
        .atMost(TIMEOUT)
        .failFast(() -> assertThat(process.isAlive()).as(this::readLog).isTrue())
        .ignoreExceptions()
        .untilAsserted(this::checkReady);
  }

  final void stop() throws Exception {
    sendSignal(getStopSignal(), List.of(process.toHandle()));
    process.waitFor();
  }

  /** Sends {@code signal} to the server and its child processes. */
  final void signalAll(String signal) throws Exception {
    sendSignal(signal, List.of(process.toHandle()));
    sendSignal(signal, process.descendants().toList());
  }

  /** Runs a program to its successful end. */
  final void runProgram(List<String> command) throws Exception {
    assertThat(launch(command).waitFor()).as(this::readLog).isZero();
  }

  /**
   * Returns the properties by which a connector reaches this server over mutual TLS, with a
   * password.
   */
  final Map<String, Object> createAccess(String type, String secretFile) {
    return new LinkedHashMap<>(
        Map.of(
            "type",
            type,
            "tls",
            true,
            "trustedCertificates",
            trustedCertificates,
            "clientCertificate",
            Map.of("file", "client.crt"),
            "clientKey",
            Map.of("file", "client.key"),
            "username",
            USERNAME,
            "password",
            Map.of("file", secretFile)));
  }

  @Override
  public void close() throws Exception {
    if (process != null && process.isAlive()) {
      signalAll("CONT");
      stop();
    }
    try (Stream<Path> files = Files.walk(directory)) {
      files.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
    }
  }

  static void waitUntil(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).untilAsserted(assertion);
  }

  static byte[] encodeReading(int number) {
    return "{\"meter\":\"m%d\",\"number\":%d}"
        .formatted(number % 100, number)
        .getBytes(StandardCharsets.UTF_8);
  }

  static void sendSignal(String signal, List<ProcessHandle> targets) throws Exception {
    for (ProcessHandle target : targets) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + target.pid()).start().waitFor();
    }
  }

  static String findProgram(String name) {
    Path prefix = ROOT.resolve(".build/test-servers");
    List<Path> directories =
        new ArrayList<>(List.of(prefix.resolve("bin"), prefix.resolve("sbin")));
    Stream.of(System.getenv("PATH").split(":")).map(Path::of).forEach(directories::add);
    directories.add(Path.of("/usr/sbin"));
    directories.add(ROOT.resolve(".build/seaweedfs/bin"));
    for (File version :
        Objects.requireNonNullElse(new File("/usr/lib/postgresql").listFiles(), new File[0])) {
      directories.add(version.toPath().resolve("bin"));
    }
    return directories.stream()
        .map(candidate -> candidate.resolve(name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new AssertionError(name + " is missing; run bin/install-test-servers"))
        .toString();
  }

  private Process launch(List<String> command) throws IOException {
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("server.log").toFile()))
        .start();
  }

  final String readLog() {
    try {
      return Files.readString(directory.resolve("server.log"));
    } catch (IOException e) {
      return e.toString();
    }
  }
}
