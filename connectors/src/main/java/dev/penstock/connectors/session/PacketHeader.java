package dev.penstock.connectors.session;

/**
 * What a broker tells about one transmission of a message.
 *
 * @param packetId from 1 to 65,535, or 0 for a message that is never sent again
 * @param isDuplicate whether the broker may have sent the message before
 * @param omittedBytes the length of the end of an oversized payload, which was not kept
 */
public record PacketHeader(int packetId, boolean isDuplicate, int omittedBytes) {
  public static final PacketHeader NONE = new PacketHeader(0, false, 0);
}
