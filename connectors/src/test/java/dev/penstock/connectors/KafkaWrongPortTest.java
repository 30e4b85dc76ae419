package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.penstock.core.connector.SinkConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaWrongPortTest {
  @ParameterizedTest
  @ValueSource(strings = {"", ",'sasl':'PLAIN','username':'u','password':{'file':'password'}"})
  void refusesToAllocateTheLengthThatAnHttpResponseSeemsToHave(
      String properties, @TempDir Path secrets) throws Exception {
    Files.writeString(secrets.resolve("password"), "hunter2");
    try (SinkFixture fixture = new SinkFixture(secrets);
        ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      SinkConnection sink =
          fixture.openSink(
              "{'type':'kafka','brokers':['127.0.0.1:%d'],'topic':'t'%s}"
                  .formatted(server.getLocalPort(), properties));
      var _ = fixture.sendRecords(sink, 1, "json", false);
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write("HTTP/1.1 400 Bad Request".getBytes(StandardCharsets.UTF_8));
        await()
            .forever()
            .untilAsserted(() ->
                assertThat(sink.getWarning()).contains("Kafka's protocol", "sizeBytes=1213486160"));
      } finally {
        sink.close();
      }
    }
  }
}
