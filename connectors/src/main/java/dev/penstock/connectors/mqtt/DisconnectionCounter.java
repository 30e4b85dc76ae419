package dev.penstock.connectors.mqtt;

import java.util.Arrays;
import java.util.List;

/**
 * Recognizes a message that exceeds a broker's packet size, to which MQTT 3.1.1 has no answer but a
 * disconnection. It outlives connections, and is used by one at a time.
 */
final class DisconnectionCounter {
  private static final int MIN_DISCONNECTION_COUNT = 3;

  /** Before any acknowledgement, a missing permission is the likelier cause up to this size. */
  static final int MIN_ASSUMED_LIMIT_BYTES = 1024;

  private int maxAcknowledgedBytes;
  private int payloadHash;
  private int disconnectionCount;

  void recordAcknowledgement(List<MqttLink.Outgoing> messages) {
    disconnectionCount = 0;
    for (MqttLink.Outgoing message : messages) {
      maxAcknowledgedBytes = Math.max(maxAcknowledgedBytes, getSizeBytes(message));
    }
  }

  /**
   * Notes that a connection ended with only {@code message} in flight. Returns whether to reject
   * it.
   */
  boolean recordDisconnection(MqttLink.Outgoing message) {
    int hash = Arrays.hashCode(message.payload());
    disconnectionCount = hash == payloadHash ? disconnectionCount + 1 : 1;
    payloadHash = hash;
    return disconnectionCount >= MIN_DISCONNECTION_COUNT
        && getSizeBytes(message)
            > (maxAcknowledgedBytes > 0 ? maxAcknowledgedBytes : MIN_ASSUMED_LIMIT_BYTES);
  }

  private static int getSizeBytes(MqttLink.Outgoing message) {
    return message.topic().length() + message.payload().length;
  }
}
