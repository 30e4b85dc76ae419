package dev.penstock.operator.state;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores the latest {@link SourceChange} of each source, beside the {@link StreamHistory}. */
public final class SourceHistory {
  private static final int KEY_BYTES = Long.BYTES + 1;

  private final PagedStateStore store;

  public SourceHistory(StateStore store) {
    this.store = (PagedStateStore) store;
  }

  public @Nullable SourceChange findChange(long nodeKey, boolean isRekeyed) {
    StateTable table = store.findTable(StreamHistory.TABLE_NAME);
    int address =
        table == null ? StateTable.ABSENT : table.findAddress(createKey(nodeKey, isRekeyed));
    if (table == null || address == StateTable.ABSENT) {
      return null;
    }
    ByteReader input = new ByteReader(table.readValue(address), 0);
    var _ = input.readVarint();
    return readChange(input);
  }

  /** Stores the change of {@code revision}, unless its source has a later one. */
  public void addChange(long revision, SourceChange change) {
    StateTable table = store.openTable(StreamHistory.TABLE_NAME);
    byte[] key = createKey(change.source().nodeKey(), change.source().isRekeyed());
    int address = table.findAddress(key);
    if (address != StateTable.ABSENT
        && new ByteReader(table.readValue(address), 0).readVarint() >= revision) {
      return;
    }
    ByteWriter output = new ByteWriter(32);
    output.writeVarint(revision);
    writeNode(change.source(), output);
    output.writeByte(change.isConnected() ? 1 : 0);
    output.writeVarint(change.successors().size());
    change.successors().forEach(successor -> writeNode(successor, output));
    table.putEntry(address, key, 0, output);
  }

  /** Adds an entry of a former instance if it is a change. Idempotent. */
  void addInherited(byte[] key, ByteReader value) {
    if (key.length == KEY_BYTES) {
      addChange(value.readVarint(), readChange(value));
    }
  }

  private static SourceChange readChange(ByteReader input) {
    SourceNode source = readNode(input);
    boolean isConnected = input.readByte() != 0;
    List<SourceNode> successors = new ArrayList<>();
    for (int count = input.readLength(); count > 0; count--) {
      successors.add(readNode(input));
    }
    return new SourceChange(source, isConnected, successors);
  }

  private static SourceNode readNode(ByteReader input) {
    return new SourceNode(input.readVarint(), input.readLength(), input.readByte() != 0);
  }

  private static void writeNode(SourceNode node, ByteWriter output) {
    output.writeVarint(node.nodeKey());
    output.writeVarint(node.partitionCount());
    output.writeByte(node.isRekeyed() ? 1 : 0);
  }

  private static byte[] createKey(long nodeKey, boolean isRekeyed) {
    return Bytes.concat(Longs.toByteArray(nodeKey), new byte[] {(byte) (isRekeyed ? 1 : 0)});
  }
}
