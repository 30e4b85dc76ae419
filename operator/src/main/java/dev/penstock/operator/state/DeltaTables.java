package dev.penstock.operator.state;

import java.nio.charset.StandardCharsets;

/** Moves the entries of a delta to the tables of another state id. */
public final class DeltaTables {
  private DeltaTables() {}

  /** {@code delta} may have only puts, as a result of {@link StateTransfer#scanEntries} does. */
  public static byte[] replaceStateId(byte[] delta, long stateId) {
    ByteWriter output = new ByteWriter(delta.length + 64);
    output.writeBytes(delta, 0, Math.min(1, delta.length));
    for (ByteReader input = new ByteReader(delta, 1); input.getPosition() < delta.length; ) {
      int start = input.getPosition();
      int operation = input.readByte();
      if (operation == DeltaWriter.SELECT) {
        String name = new String(input.readSizedBytes(), StandardCharsets.UTF_8);
        byte[] newName =
            (Long.toString(stateId, Character.MAX_RADIX) + name.substring(name.indexOf('/')))
                .getBytes(StandardCharsets.UTF_8);
        output.writeByte(operation);
        output.writeSizedBytes(newName, 0, newName.length);
      } else if (operation == DeltaWriter.PUT) {
        input.skipBytes(input.readLength());
        input.readVarint();
        input.skipBytes(input.readLength());
        output.writeBytes(delta, start, input.getPosition() - start);
      } else {
        throw new IllegalArgumentException("Expected a put, but found operation=" + operation);
      }
    }
    return output.toByteArray();
  }
}
