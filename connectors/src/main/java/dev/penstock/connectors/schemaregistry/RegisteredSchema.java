package dev.penstock.connectors.schemaregistry;

import java.util.SequencedMap;

/**
 * A schema as the registry has it.
 *
 * @param format {@code avro}, {@code protobuf} or {@code json}
 * @param references the texts of all schemas that it depends on, by name, each after its own
 */
record RegisteredSchema(String format, String text, SequencedMap<String, String> references) {}
