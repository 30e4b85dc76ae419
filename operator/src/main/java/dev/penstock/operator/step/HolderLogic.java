package dev.penstock.operator.step;

import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What is needed to compile a junction again from its {@code window} or {@code sort} on.
 *
 * @param inputSchema the input of that step, with the state variables
 * @param visibleSchema the same without them
 */
record HolderLogic(JsonNode definition, Schema inputSchema, Schema visibleSchema) {
  static HolderLogic decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes, 0);
    return new HolderLogic(
        JsonMapper.shared().readTree(input.readSizedBytes()),
        BatchCodec.decodeSchema(input.readSizedBytes()),
        BatchCodec.decodeSchema(input.readSizedBytes()));
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter(1024);
    for (byte[] part :
        List.of(
            JsonMapper.shared().writeValueAsBytes(definition),
            BatchCodec.encodeSchema(inputSchema),
            BatchCodec.encodeSchema(visibleSchema))) {
      output.writeSizedBytes(part, 0, part.length);
    }
    return output.toByteArray();
  }
}
