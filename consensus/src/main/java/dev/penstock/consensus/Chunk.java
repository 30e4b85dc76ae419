package dev.penstock.consensus;

import dev.penstock.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The content of one Raft entry. A command is cut into chunks, because Ratis limits an entry to 4
 * MB and sends no heartbeat while one is in flight.
 *
 * @param term the term in which the command was proposed; an entry of another term is skipped
 */
record Chunk(int formatVersion, long term, long commandId, int index, int count, byte[] bytes) {
  static final int FORMAT_VERSION = 1;
  static final RecordCodec<Chunk> CODEC = RecordCodec.of(Chunk.class);
  private static final int MAX_BYTES = 1 << 20;

  Chunk {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException("Unsupported Raft entry formatVersion=" + formatVersion);
    }
  }

  static List<Chunk> splitCommand(long term, long commandId, byte[] command) {
    int count = Math.max(1, Math.ceilDiv(command.length, MAX_BYTES));
    List<Chunk> chunks = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int end = Math.min(command.length, (index + 1) * MAX_BYTES);
      byte[] bytes = Arrays.copyOfRange(command, index * MAX_BYTES, end);
      chunks.add(new Chunk(FORMAT_VERSION, term, commandId, index, count, bytes));
    }
    return chunks;
  }

  static byte[] joinCommand(List<Chunk> chunks) {
    ByteBuffer command = ByteBuffer.allocate(chunks.stream().mapToInt(c -> c.bytes.length).sum());
    chunks.forEach(chunk -> command.put(chunk.bytes));
    return command.array();
  }

  boolean isSuccessorOf(Chunk other) {
    return term == other.term && commandId == other.commandId && index == other.index + 1;
  }
}
