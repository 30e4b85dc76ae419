package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.penstock.connectors.tls.TlsCredentials;
import dev.penstock.core.connector.SinkConnection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that OpenSSL has written, at an HTTPS server that trusts only the root authority. */
@Timeout(60)
class ClientCertificateTest {
  private static final String CERTIFICATE = ",'clientCertificate':{'file':'crt'}";
  private static final String IDENTITY = CERTIFICATE + ",'clientKey':{'file':'key'}";
  private static final String PASSWORD = ",'clientKeyPassword':{'file':'password'}";
  private static final String CREATE_KEY = "openssl ecparam -genkey -name prime256v1 -out key";

  @TempDir Path directory;
  private final List<String> subjects = new CopyOnWriteArrayList<>();
  private SinkFixture fixture;
  private HttpsServer server;

  @BeforeEach
  void startServer() throws Exception {
    runScript(
        """
        create() { openssl req -x509 -newkey ec -pkeyopt group:P-256 -nodes "$@"; }
        create -subj /CN=root -addext subjectAltName=IP:127.0.0.1 -keyout root.key -out root.crt
        create -subj /CN=issuer -CA root.crt -CAkey root.key -keyout issuer.key -out issuer.crt
        openssl pkcs12 -export -in root.crt -inkey root.key -passout pass:root -out root.p12
        echo hunter2 > password
        """);
    char[] password = "root".toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(directory.resolve("root.p12").toFile(), password), password);
    var trust = new TlsCredentials(readFile("root.crt"), null, null, null).createTrustManagers();
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(context) {
          @Override
          public void configure(HttpsParameters connection) {
            SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
            parameters.setNeedClientAuth(true);
            connection.setSSLParameters(parameters);
          }
        });
    server.createContext(
        "/",
        exchange -> {
          subjects.add(((HttpsExchange) exchange).getSSLSession().getPeerPrincipal().getName());
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    fixture = new SinkFixture(directory);
  }

  @AfterEach
  void stopServer() {
    fixture.close();
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CREATE_KEY,
        "openssl genrsa -out key",
        "openssl genrsa -traditional -out key",
        "openssl genrsa -aes256 -passout file:password -out key",
        "openssl genrsa -traditional -des3 -passout file:password -out key",
        "openssl genpkey -algorithm ec -pkeyopt group:P-384 -des3 -pass file:password -out key",
        "openssl genpkey -algorithm ed25519 -out key"
      })
  void presentsEachKindOfKey(String keyCommand) throws Exception {
    issueCertificate(keyCommand, "first");
    assertThat(sendRecord(fixture.openSink(formatSink(IDENTITY + PASSWORD)))).isEqualTo("CN=first");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cat root.crt issuer.crt leaf key",
        "printf '\\357\\273\\277'; cat crt key | sed 's/$/\\r/'",
        "cat key crt | sed 's/^/  /'",
        "cat key crt | sed 's/$/\\\\n/' | tr -d '\\n'",
        "printf %s \"$(cat key)\" \"$(cat crt)\"",
        "openssl pkcs12 -export -in crt -inkey key -passout pass: | openssl pkcs12 -nodes -passin pass:"
      })
  void readsOneFileWithTheChainAndTheKey(String command) throws Exception {
    issueCertificate(CREATE_KEY, "first");
    runScript("(" + command + ") > combined; mv combined crt");
    assertThat(sendRecord(fixture.openSink(formatSink(CERTIFICATE)))).isEqualTo("CN=first");
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "3.1.1"})
  void presentsAnEdDsaKeyToAnMqttBroker(String version) throws Exception {
    issueCertificate("openssl genpkey -algorithm ed25519 -out key", "first");
    var sockets = server.getHttpsConfigurator().getSSLContext().getServerSocketFactory();
    try (var broker =
        (SSLServerSocket) sockets.createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      broker.setNeedClientAuth(true);
      broker.setSoTimeout(50_000);
      SinkConnection sink =
          fixture.openSink(
              "{'type':'mqtt','address':'127.0.0.1:%d','version':'%s','topic':'t','maxMessageBytes':'1KiB','tls':true,'trustedCertificates':'%s'%s}"
                  .formatted(
                      broker.getLocalPort(),
                      version,
                      readFile("root.crt").replace("\n", "\\n"),
                      IDENTITY));
      var _ = fixture.sendRecords(sink, 1, "json", false);
      assertThat(acceptClientName(broker, sink)).isEqualTo("CN=first");
      sink.close();
    }
  }

  /**
   * Skips the failed handshakes of other clients, which can retry a former server's port. A failed
   * handshake of {@code sink} is its error before it connects again.
   */
  private static String acceptClientName(SSLServerSocket broker, SinkConnection sink)
      throws IOException {
    IOException handshakeFailure = null;
    while (true) {
      try (SSLSocket client = (SSLSocket) broker.accept()) {
        String error = sink.getError();
        if (error != null && !error.startsWith("No answer for")) {
          throw new AssertionError("The sink has failed: " + error, handshakeFailure);
        }
        try {
          client.startHandshake();
          return client.getSession().getPeerPrincipal().getName();
        } catch (IOException e) {
          handshakeFailure = e;
        }
      }
    }
  }

  @Test
  void rotatesTheCertificateWithoutAnEdit() throws Exception {
    issueCertificate(CREATE_KEY, "first");
    SinkConnection sink = fixture.openSink(formatSink(IDENTITY));
    assertThat(sendRecord(sink)).isEqualTo("CN=first");

    issueCertificate(CREATE_KEY, "second");

    await().atMost(Duration.ofSeconds(50)).until(() -> sendRecord(sink).equals("CN=second"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cp root.key key | does not belong to the clientCertificate: subject=CN=first
          cp crt key | Expected a clientKey
          cp key crt | has no PEM block CERTIFICATE
          sed -i 3d crt | PEM block 1 of clientCertificate is malformed
          openssl pkey -in root.key -aes128 -passout pass:other -out key | does not decrypt
          rm key | no readable text file key
          """)
  void refusesAChangeAndNamesTheCause(String command, String expected) throws Exception {
    issueCertificate(CREATE_KEY, "first");
    runScript(command);
    var emitter = SinkFixture.parseJson("{'sink':" + formatSink(IDENTITY + PASSWORD) + "}");
    assertThat(fixture.registry.checkEmitter(emitter, SinkFixture.SCHEMA))
        .singleElement()
        .asString()
        .contains(expected);
  }

  /** Returns the subject that the server saw. */
  private String sendRecord(SinkConnection sink) throws Exception {
    var outcome = fixture.sendRecords(sink, 1, "json", false);
    await().untilAsserted(() -> assertThat(outcome).as(sink::getError).isDone());
    return subjects.getLast();
  }

  private String formatSink(String properties) throws Exception {
    return "{'type':'http','url':'https://127.0.0.1:%d/','trustedCertificates':'%s'%s}"
        .formatted(
            server.getAddress().getPort(), readFile("root.crt").replace("\n", "\\n"), properties);
  }

  private void issueCertificate(String keyCommand, String name) throws Exception {
    runScript(
        """
        %s
        openssl req -new -key key -passin file:password -subj /CN=%s -out request
        openssl x509 -req -in request -CA issuer.crt -CAkey issuer.key -out leaf
        cat leaf issuer.crt > crt
        """
            .formatted(keyCommand, name));
  }

  private String readFile(String name) throws Exception {
    return Files.readString(directory.resolve(name));
  }

  private void runScript(String script) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-ec", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
