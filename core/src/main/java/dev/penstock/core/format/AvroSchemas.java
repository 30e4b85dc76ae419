package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The Avro schemas that the {@code avro} format writes, and the constants of Avro's framing. */
final class AvroSchemas {
  static final byte[] CONTAINER_MAGIC = {'O', 'b', 'j', 1};
  static final byte[] MESSAGE_MAGIC = {(byte) 0xC3, 1};
  static final int SYNC_LENGTH = 16;

  private static final long FINGERPRINT_SEED = 0xc15d213aa4d7a795L;

  private AvroSchemas() {}

  /** Returns {@code schema} with names that Avro allows. */
  static Schema renameFields(Schema schema) {
    return FieldNames.renameFields(
        schema, name -> name.replaceAll("\\W", "_").replaceFirst("^\\d", "_$0"));
  }

  static ObjectNode createSchema(Schema schema, boolean withIdentity) {
    return createSchema(schema, withIdentity, true);
  }

  /** Returns the header of the single-object encoding: the magic and the schema's fingerprint. */
  static byte[] createMessageHeader(Schema schema, boolean withIdentity) {
    // Without logical types, the text is Avro's parsing canonical form.
    long fingerprint = FINGERPRINT_SEED;
    for (byte next :
        createSchema(schema, withIdentity, false).toString().getBytes(StandardCharsets.UTF_8)) {
      fingerprint ^= next & 0xFF;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        fingerprint = (fingerprint >>> 1) ^ (FINGERPRINT_SEED & -(fingerprint & 1));
      }
    }
    byte[] header = Arrays.copyOf(MESSAGE_MAGIC, MESSAGE_MAGIC.length + Long.BYTES);
    Bytes.putLong(header, MESSAGE_MAGIC.length, fingerprint);
    return header;
  }

  private static ObjectNode createSchema(
      Schema schema, boolean withIdentity, boolean withLogicalTypes) {
    ObjectNode root =
        JsonMapper.shared()
            .createObjectNode()
            .put("name", "dev.penstock.Record")
            .put("type", "record");
    ArrayNode fields = root.putArray("fields");
    if (withIdentity) {
      fields.addObject().put("name", "_id").put("type", "string");
      fields.addObject().put("name", "_revision").put("type", "long");
    }
    for (Field field : schema.fields()) {
      JsonNode type =
          root.stringNode(
              switch (field.type()) {
                case BOOL -> "boolean";
                case INT, TIMESTAMP -> "long";
                case STRING, BYTES, DOUBLE -> field.type().getName();
              });
      if (withLogicalTypes && field.type() == FieldType.TIMESTAMP) {
        type = root.objectNode().put("type", "long").put("logicalType", "timestamp-nanos");
      }
      fields
          .addObject()
          .put("name", field.name())
          .set("type", field.optional() ? root.arrayNode().add("null").add(type) : type);
    }
    return root;
  }
}
