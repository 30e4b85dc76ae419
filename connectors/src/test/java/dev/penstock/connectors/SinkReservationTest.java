package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.penstock.core.connector.SinkReservation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SinkReservationTest {
  @TempDir Path secrets;

  @Test
  void deliversOnTheReservedConnection() throws IOException {
    try (SinkFixture fixture = new SinkFixture(secrets);
        ServerSocket listener = openListener()) {
      String sink = "{'type':'http','url':'http://%s/'}".formatted(formatAddress(listener));
      SinkReservation reservation = reserveSink(fixture, sink);
      var connection = fixture.openSink(sink);
      reservation.close();
      var _ = fixture.sendRecords(connection, 1, "json", false);
      try (Socket socket = listener.accept()) {
        assertThat(new String(socket.getInputStream().readNBytes(4), StandardCharsets.US_ASCII))
            .isEqualTo("POST");
      }
    }
  }

  @Test
  void closesAnUnusedConnectionWithItsLastReservation() throws IOException {
    try (SinkFixture fixture = new SinkFixture(secrets);
        ServerSocket listener = openListener()) {
      SinkReservation first = reserveSink(fixture, formatNativeSink(listener));
      try (Socket socket = listener.accept()) {
        assertThat(socket.getInputStream().read()).isNotNegative();
        SinkReservation second = reserveSink(fixture, formatNativeSink(listener));
        first.close();
        assertThat(second.isConnecting()).isTrue();
        second.close();
        assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
      }
    }
  }

  @Test
  void stopsConnectingWhenTheAttemptFails() throws IOException {
    try (SinkFixture fixture = new SinkFixture(secrets);
        ServerSocket listener = openListener()) {
      SinkReservation reservation = reserveSink(fixture, formatNativeSink(listener));
      assertThat(reservation.isConnecting()).isTrue();
      listener.accept().close();
      await().until(() -> !reservation.isConnecting());
    }
  }

  private static SinkReservation reserveSink(SinkFixture fixture, String json) {
    return fixture.registry.reserveSink("north.billing", SinkFixture.parseJson(json));
  }

  private static ServerSocket openListener() throws IOException {
    return new ServerSocket(0, 4, InetAddress.ofLiteral("127.0.0.1"));
  }

  private static String formatAddress(ServerSocket listener) {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private static String formatNativeSink(ServerSocket listener) {
    return "{'type':'native','address':'%s'}".formatted(formatAddress(listener));
  }
}
