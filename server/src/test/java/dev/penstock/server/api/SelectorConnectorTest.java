package dev.penstock.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SelectorConnectorTest {
  private static final String HEADERS = " HTTP/1.1\r\nHost: s1\r\nAuthorization: Bearer admin\r\n";

  @AutoClose private final ApiFixture api = new ApiFixture();

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    StringBuilder requests = new StringBuilder();
    List<String> expectedBodies = new ArrayList<>();
    for (int length = 0; length < 100; length++) {
      requests.append(
          "POST /v1/ingestors/north.meters/records%sContent-Length: %d\r\n\r\n%s"
              .formatted(HEADERS, length, "x".repeat(length)));
      expectedBodies.add("{\"accepted\":" + length + ",");
      if (length % 10 == 0) {
        requests.append("GET /healthz" + HEADERS + "\r\n");
        expectedBodies.add("ok\n");
      }
    }
    requests.append("GET /healthz" + HEADERS + "Connection: close\r\n\r\n");
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(requests.toString().getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence(expectedBodies);
    }
  }
}
