package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.penstock.connectors.delivery.PeerAddress;
import dev.penstock.connectors.tls.TlsCredentials;
import dev.penstock.runtime.system.LoopbackPorts;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509KeyManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AddressFailoverTest {
  private static final int DROP_CONNECTION = -1;

  private final int port = LoopbackPorts.reservePort();

  @ParameterizedTest
  @ValueSource(ints = {DROP_CONNECTION, 503})
  void leavesAnAddressThatAcceptsConnectionsButNoRequest(int status, @TempDir Path secrets)
      throws IOException {
    try (SinkFixture fixture = new SinkFixture(secrets)) {
      HttpServer failing = startServer("127.0.0.2", status, fixture);
      HttpServer healthy = startServer("127.0.0.3", 200, fixture);
      try {
        String sink = "{'type':'http','url':'http://%s:%d/'}".formatted(TestNameService.HOST, port);
        var _ = fixture.sendRecords(fixture.openSink(sink), 100, "json", true);
        fixture.assertDeliveredInOrder();
      } finally {
        failing.stop(0);
        healthy.stop(0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadsToTheSecondAddressUnderTheNameOfTheEndpoint(
      boolean hasMatchingCertificate, @TempDir Path secrets) throws Exception {
    Process openssl =
        new ProcessBuilder(
                "sh",
                "-ec",
                "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=s3 -addext subjectAltName=DNS:%s -keyout key -out crt"
                    .formatted(hasMatchingCertificate ? TestNameService.HOST : "other.test"))
            .directory(secrets.toFile())
            .start();
    assertThat(openssl.waitFor()).isZero();
    String certificate = Files.readString(secrets.resolve("crt"));
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.3"), port), 0);
    SSLContext context = SSLContext.getInstance("TLS");
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    var identity =
        (X509KeyManager)
            new TlsCredentials(null, certificate, Files.readString(secrets.resolve("key")), null)
                .createKeyManagers()
                .getKeyManagers()[0];
    String alias = identity.chooseClientAlias(new String[] {"RSA"}, null, null);
    store.setKeyEntry(
        "s3", identity.getPrivateKey(alias), new char[0], identity.getCertificateChain(alias));
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    context.init(keys.getKeyManagers(), null, null);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    CompletableFuture<String> host = new CompletableFuture<>();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            host.complete(exchange.getRequestHeaders().getFirst("Host"));
            exchange.getResponseHeaders().add("ETag", "a");
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    try (SinkFixture fixture = new SinkFixture(secrets)) {
      String authority = TestNameService.HOST + ":" + port;
      var sink =
          fixture.openSink(
              "{'type':'s3','endpoint':'https://%s','bucket':'lake','trustedCertificates':'%s'}"
                  .formatted(authority, certificate.replace("\n", "\\n")));
      var outcome = fixture.sendRecords(sink, 1, "json", false);
      sink.flush();
      if (hasMatchingCertificate) {
        assertThat(outcome.get()).isEmpty();
        assertThat(host).isCompletedWithValue(authority);
      } else {
        await().untilAsserted(() -> assertThat(sink.getError()).contains("subject alternative"));
        assertThat(host).isNotDone();
      }
      sink.close();
    } finally {
      server.stop(0);
    }
  }

  @Test
  void noticesThatTheNameHasLostAConnectionsAddress() {
    PeerAddress listed = connectPeer("127.0.0.3");
    PeerAddress former = connectPeer("127.0.0.4");
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          assertThat(listed.checkStale()).isFalse();
          assertThat(former.checkStale()).isTrue();
        });
  }

  private PeerAddress connectPeer(String address) {
    PeerAddress peer =
        new PeerAddress(InetSocketAddress.createUnresolved(TestNameService.HOST, port));
    peer.recordConnection(
        new EmbeddedChannel() {
          @Override
          public SocketAddress remoteAddress() {
            return new InetSocketAddress(InetAddress.ofLiteral(address), port);
          }
        });
    return peer;
  }

  private HttpServer startServer(String address, int status, SinkFixture fixture)
      throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(address), port),
            0,
            "/",
            exchange -> {
              try (exchange) {
                String body =
                    new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                if (status == 200) {
                  fixture.bodies.add(body);
                }
                if (status != DROP_CONNECTION) {
                  exchange.sendResponseHeaders(status, -1);
                }
              }
            });
    server.start();
    return server;
  }
}
