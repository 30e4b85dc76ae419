package dev.penstock.operator.state;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** The inverse of each write of one call of {@link StateStore#runWithUndoLog}. Not thread-safe. */
public final class UndoLog {
  /** Reverts one write, given the arguments that were stored for it. */
  interface Inverse {
    void revertWrite(ByteReader arguments);
  }

  private final List<Inverse> inverses;
  private final IntArrayList argumentOffsets;
  private final ByteWriter arguments;

  public UndoLog(int expectedWriteCount) {
    inverses = new ArrayList<>(expectedWriteCount);
    argumentOffsets = new IntArrayList(expectedWriteCount, -1);
    arguments = new ByteWriter(expectedWriteCount * 48);
  }

  /** Reverts the writes. Those of later calls must have been reverted. */
  public void rollBack() {
    while (!inverses.isEmpty()) {
      inverses
          .removeLast()
          .revertWrite(new ByteReader(arguments.getData(), argumentOffsets.popInt()));
    }
  }

  /** Returns the buffer to which the caller appends the arguments of {@code inverse}. */
  ByteWriter addInverse(Inverse inverse) {
    inverses.add(inverse);
    argumentOffsets.addInt(arguments.getLength());
    return arguments;
  }
}
