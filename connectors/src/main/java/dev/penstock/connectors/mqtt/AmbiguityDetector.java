package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.session.MessageDecoders;
import dev.penstock.connectors.session.MessageFilter;
import dev.penstock.connectors.session.RepetitionFilter;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import java.util.Collection;
import tools.jackson.databind.JsonNode;

/**
 * Finds apparent redeliveries that a source may drop only if it declares so: those in which an
 * identity without a time changes its value, as a breaker's {@code closed, open} does. A publisher
 * may send such a sequence again, whereas {@code identity} would drop any other repeated one.
 */
record AmbiguityDetector(MqttSource source, JsonNode ingestor, Schema schema) {
  static final String ERROR =
      "The message is either a redelivery of an appended one or an equal new one, so replay it only if its publisher has sent it twice. To prevent this, add a time or a counter to 'identity', or set 'redelivery' to drop or deliver";

  static final String NEW_ADDRESS_ERROR =
      "The message equals an appended one from the source's former address, so replay it only if the new address is another broker";

  /** {@code redelivery} and a time state nothing about the messages of another broker. */
  boolean isAmbiguous(Collection<MqttLink.Received> messages, MessageFilter filter) {
    if (!filter.isSessionUnproven()
        && (ingestor.path("source").has("redelivery")
            || schema.fields().stream()
                .anyMatch(field ->
                    field.type() == FieldType.TIMESTAMP
                        && source.identity().contains(field.name())))) {
      return false;
    }
    MessageDecoders decoders =
        new MessageDecoders(ingestor, ingestor.path("format").asString("json"), schema);
    RepetitionFilter readings = new RepetitionFilter(schema, source.identity(), decoders);
    for (MqttLink.Received message : messages) {
      try {
        var fieldValues = source.findLocationFields(message.topic().toString(), schema);
        var _ = readings.selectNewRows(decoders.decodeMessage(message.payload(), fieldValues));
      } catch (FormatException _) {
        // It has no reading, and an equal message is already a dead letter.
      }
    }
    return readings.hasChangedReading();
  }
}
