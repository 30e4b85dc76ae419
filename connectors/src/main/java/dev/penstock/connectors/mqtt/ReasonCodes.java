package dev.penstock.connectors.mqtt;

import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5DisconnectException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5PubAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5UnsubAckException;
import com.hivemq.client.mqtt.mqtt5.message.Mqtt5ReasonCode;
import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Describes the reason codes of MQTT 5, which the client library's error messages omit. */
final class ReasonCodes {
  private ReasonCodes() {}

  /** Returns an exception that names the broker's reason for {@code failure}, if it gave one. */
  static Throwable addReason(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      String reason = findReason(cause);
      if (reason != null) {
        return new IOException("The broker answered " + reason, failure);
      }
    }
    return failure;
  }

  static String formatReason(Mqtt5ReasonCode code, Optional<?> reasonString) {
    return "%s (0x%02X%s)"
        .formatted(
            code.toString().toLowerCase(Locale.ROOT).replace('_', ' '),
            code.getCode(),
            reasonString.map(text -> ": " + text).orElse(""));
  }

  private static @Nullable String findReason(Throwable failure) {
    return switch (failure) {
      case Mqtt5PubAckException e ->
          formatReason(e.getMqttMessage().getReasonCode(), e.getMqttMessage().getReasonString());
      case Mqtt5DisconnectException e when e.getCause() == null ->
          formatReason(e.getMqttMessage().getReasonCode(), e.getMqttMessage().getReasonString());
      case Mqtt5UnsubAckException e ->
          e.getMqttMessage().getReasonCodes().stream()
              .filter(Mqtt5ReasonCode::isError)
              .findFirst()
              .map(code -> formatReason(code, e.getMqttMessage().getReasonString()))
              .orElse(null);
      default -> null;
    };
  }
}
