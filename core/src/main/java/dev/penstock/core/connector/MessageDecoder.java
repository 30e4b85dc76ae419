package dev.penstock.core.connector;

import org.jspecify.annotations.Nullable;

/** Decodes the message of a dead letter. See {@link Connectors#createMessageDecoder}. */
public interface MessageDecoder {
  DecodedMessage decodeMessage(String location, byte @Nullable [] key, byte[] payload);
}
