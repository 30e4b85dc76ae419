package dev.penstock.control.leader;

import com.google.common.hash.Hashing;
import dev.penstock.control.protocol.ProgramTable;
import dev.penstock.graph.FlowNode;
import dev.penstock.protocol.RecordCodec;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Collects the slice items of one message. */
final class UpdatePart {
  /** A part takes no further item once it has this size. */
  private static final int FULL_BYTES = 1 << 20;

  private static final int INPUT_OVERHEAD_BYTES = 8;

  final List<SliceItem> upserts = new ArrayList<>();
  final List<String> removedKeys = new ArrayList<>();
  final ProgramTable.Builder programs = new ProgramTable.Builder();

  private long sizeBytes;

  /** Returns the digest of {@code item}. */
  long addItem(SliceItem item) {
    if (item instanceof SliceItem.Program(FlowNode node)) {
      if (!programs.addNode(node)) {
        sizeBytes += node.signature().length();
        node.inputs()
            .forEach(input ->
                sizeBytes +=
                    INPUT_OVERHEAD_BYTES
                        + input.signature().length()
                        + input.idSuffix().length()
                        + Objects.toString(input.route(), "").length());
      } else {
        sizeBytes += RecordCodec.of(SliceItem.class).encode(item).length;
      }
      return Hashing.farmHashFingerprint64().hashUnencodedChars(node.signature()).asLong();
    }
    upserts.add(item);
    byte[] encoded = RecordCodec.of(SliceItem.class).encode(item);
    sizeBytes += encoded.length;
    return Hashing.farmHashFingerprint64().hashBytes(encoded).asLong();
  }

  void addRemoval(String key) {
    removedKeys.add(key);
    sizeBytes += key.length();
  }

  boolean isEmpty() {
    return sizeBytes == 0;
  }

  /** Returns whether the part must end, after {@code keyCount} keys were rendered for it. */
  boolean isFull(int keyCount) {
    return sizeBytes >= FULL_BYTES || keyCount >= SlicePublisher.MAX_KEYS_PER_TASK;
  }
}
