package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.penstock.client.sink.RecordsRejectedException;
import dev.penstock.client.sink.SinkDelivery;
import dev.penstock.client.sink.SinkHandler;
import dev.penstock.client.sink.SinkServer;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.RecordFailure;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NativeSinkTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir Path secrets;

  @Test
  void pipelinesAndCompletesOnlyWhatIsAcknowledgedInOrder() {
    List<CompletableFuture<Void>> acknowledgements = new CopyOnWriteArrayList<>();
    SinkHandler handler =
        _ -> {
          acknowledgements.add(new CompletableFuture<>());
          return acknowledgements.getLast();
        };
    try (SinkFixture fixture = new SinkFixture(secrets);
        SinkServer server = SinkServer.start(ANY_PORT, 1, handler)) {
      SinkConnection sink = fixture.openSink(formatSink(server, ""));
      List<CompletableFuture<List<RecordFailure>>> outcomes =
          Stream.of("json", "csv", "binary")
              .map(format -> fixture.sendRecords(sink, 5, format, false))
              .toList();
      await().until(() -> acknowledgements.size() == 3);
      acknowledgements.get(2).complete(null);
      acknowledgements.get(0).complete(null);
      outcomes.get(0).join();
      assertThat(outcomes.get(2)).isNotDone();
      acknowledgements.get(1).complete(null);
      assertThat(fixture.waitForOutcomes()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsHelloOnAPreparedConnectionOnlyAfterTheCommit(boolean isCommitted) throws IOException {
    try (SinkFixture fixture = new SinkFixture(secrets);
        ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String settings = "{'type':'native','address':'127.0.0.1:" + listener.getLocalPort() + "'}";
      SinkConnection sink =
          Objects.requireNonNull(
              fixture.registry.openSinkBeforeCommit("p.out", SinkFixture.parseJson(settings)));
      try (Socket socket = listener.accept()) {
        socket.setSoTimeout(300);
        assertThatThrownBy(socket.getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
        if (isCommitted) {
          sink.startSession();
          assertThat(socket.getInputStream().read()).isNotNegative();
        } else {
          sink.close();
          assertThat(socket.getInputStream().readAllBytes()).isEmpty();
        }
      }
    }
  }

  @Test
  void keepsOrderThroughHandlerFailures() {
    Random random = new Random(1);
    try (SinkFixture fixture = new SinkFixture(secrets);
        SinkServer server =
            SinkServer.start(
                ANY_PORT,
                1,
                delivery -> {
                  if (random.nextInt(20) == 0) {
                    throw new IllegalStateException("database restarting");
                  }
                  return storeDelivery(fixture, delivery);
                })) {
      SinkConnection sink = fixture.openSink(formatSink(server, ",'maxRequestBytes':'8KiB'"));
      for (int i = 0; i < 100; i++) {
        var _ = fixture.sendRecords(sink, 200, "json", false);
      }
      fixture.assertDeliveredInOrder();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatesRejectedRecordsAmongPipelinedDeliveries(boolean isAsynchronous) {
    try (SinkFixture fixture = new SinkFixture(secrets);
        SinkServer server =
            SinkServer.start(
                ANY_PORT,
                1,
                delivery -> {
                  CompletableFuture<?> stored = storeUnlessRejected(fixture, delivery);
                  return isAsynchronous ? stored.thenRunAsync(() -> {}) : stored;
                })) {
      SinkConnection sink = fixture.openSink(formatSink(server, ",'maxRequestBytes':'8KiB'"));
      for (int i = 0; i < 20; i++) {
        var _ = fixture.sendRecords(sink, 200, "json", true);
      }
      assertThat(fixture.waitForOutcomes())
          .allMatch(failure -> failure.error().contains("value is out of range"))
          .extracting(RecordFailure::id)
          .containsExactly("7-5", "7-700", "7-701");
      assertThat(sink.getError()).isNull();
      if (!isAsynchronous) {
        fixture.assertDeliveredInOrder(5L, 700L, 701L);
      }
    }
  }

  @Test
  void retriesARejectedRecordByDefaultAndNamesIt() {
    AtomicBoolean isRejecting = new AtomicBoolean(true);
    try (SinkFixture fixture = new SinkFixture(secrets);
        SinkServer server =
            SinkServer.start(
                ANY_PORT,
                1,
                delivery ->
                    isRejecting.get()
                        ? storeUnlessRejected(fixture, delivery)
                        : storeDelivery(fixture, delivery))) {
      SinkConnection sink = fixture.openSink(formatSink(server, ""));
      CompletableFuture<?> outcome = fixture.sendRecords(sink, 20, "json", false);
      await().until(() -> String.valueOf(sink.getError()).contains("record 7-5: INVALID_RECORDS"));
      assertThat(outcome).isNotDone();
      isRejecting.set(false);
      fixture.assertDeliveredInOrder();
    }
  }

  @Test
  void showsARefusedTokenUntilNewSettingsReplaceIt() throws IOException {
    Files.writeString(secrets.resolve("token"), "expected");
    try (SinkFixture fixture = new SinkFixture(secrets);
        SinkServer server =
            SinkServer.start(
                ANY_PORT, 1, null, "expected", delivery -> storeDelivery(fixture, delivery))) {
      SinkConnection sink = fixture.openSink(formatSink(server, ""));
      var _ = fixture.sendRecords(sink, 10, "json", false);
      await().until(() -> String.valueOf(sink.getError()).contains("UNAUTHORIZED"));
      sink.updateSettings(SinkFixture.parseJson(formatSink(server, ",'token':{'file':'token'}")));
      fixture.assertDeliveredInOrder();
      assertThat(sink.getError()).isNull();
    }
  }

  @Test
  void verifiesTheSinksCertificateAndHostName() throws Exception {
    X509Bundle bundle = createCertificate();
    SslContext tls = SslContextBuilder.forServer(bundle.toKeyManagerFactory()).build();
    try (SinkFixture fixture = new SinkFixture(secrets);
        SinkServer server =
            SinkServer.start(ANY_PORT, 1, tls, "", delivery -> storeDelivery(fixture, delivery))) {
      String trusted = formatTrust(bundle);
      SinkConnection wrongName = fixture.openSink(formatSink(server, trusted));
      SinkConnection untrusted =
          fixture.openSink(formatSink(server, ",'tls':true").replace("127.0.0.1", "localhost"));
      try (SinkFixture refused = new SinkFixture(secrets)) {
        var _ = refused.sendRecords(wrongName, 1, "json", false);
        var _ = refused.sendRecords(untrusted, 1, "json", false);
      }
      await().until(() -> String.valueOf(wrongName.getError()).contains("subject alternative"));
      await().until(() -> String.valueOf(untrusted.getError()).contains("PKIX"));
      assertThat(fixture.bodies).isEmpty();

      var _ =
          fixture.sendRecords(
              fixture.openSink(formatSink(server, trusted).replace("127.0.0.1", "localhost")),
              50_000,
              "json",
              false);
      fixture.assertDeliveredInOrder();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesAnOpenConnectionAfterAnEditOfItsTrustOrToken(boolean editsToken) throws Exception {
    Files.writeString(secrets.resolve("right"), "expected");
    Files.writeString(secrets.resolve("wrong"), "other");
    X509Bundle bundle = createCertificate();
    SslContext tls = SslContextBuilder.forServer(bundle.toKeyManagerFactory()).build();
    try (SinkFixture fixture = new SinkFixture(secrets);
        SinkServer server =
            SinkServer.start(
                ANY_PORT, 1, tls, "expected", delivery -> storeDelivery(fixture, delivery))) {
      String valid =
          formatSink(server, formatTrust(bundle) + ",'token':{'file':'right'}")
              .replace("127.0.0.1", "localhost");
      String invalid =
          editsToken
              ? valid.replace("'right'", "'wrong'")
              : valid.replace(formatTrust(bundle), formatTrust(createCertificate()));
      SinkConnection sink = fixture.openSink(valid);
      fixture.sendRecords(sink, 1, "json", false).join();

      sink.updateSettings(SinkFixture.parseJson(invalid));
      CompletableFuture<?> outcome = fixture.sendRecords(sink, 1, "json", false);

      await().until(() -> outcome.isDone() || sink.getError() != null);
      assertThat(fixture.bodies).hasSize(1);
      sink.updateSettings(SinkFixture.parseJson(valid));
      fixture.assertDeliveredInOrder();
    }
  }

  private static X509Bundle createCertificate() throws Exception {
    return new CertificateBuilder()
        .subject("CN=localhost")
        .addSanDnsName("localhost")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static String formatTrust(X509Bundle bundle) {
    return ",'tls':true,'trustedCertificates':'"
        + bundle.getCertificatePEM().replaceAll("\\R", "\\\\n")
        + "'";
  }

  private static CompletableFuture<?> storeDelivery(SinkFixture fixture, SinkDelivery delivery) {
    fixture.bodies.add(new String(delivery.payload(), StandardCharsets.UTF_8));
    return CompletableFuture.completedFuture(null);
  }

  private static CompletableFuture<?> storeUnlessRejected(
      SinkFixture fixture, SinkDelivery delivery) {
    String body = new String(delivery.payload(), StandardCharsets.UTF_8);
    return body.matches("(?s).*\"value\":(5|700|701)\\b.*")
        ? CompletableFuture.failedFuture(new RecordsRejectedException("value is out of range"))
        : storeDelivery(fixture, delivery);
  }

  private static String formatSink(SinkServer server, String properties) {
    return "{'type':'native','address':'127.0.0.1:%d'%s}"
        .formatted(server.getAddress().getPort(), properties);
  }
}
