package dev.penstock.operator.state;

/**
 * Copies a table whose pages are mostly free into a new one, in bounded steps. The source repeats
 * each of its writes in the copy meanwhile. Not thread-safe.
 */
final class TableCompaction {
  private static final int MAX_STEP_BYTES = 256 << 10;

  /** What visiting an entry or a segment of the directory counts towards a step. */
  private static final int VISIT_BYTES = 256;

  private final StateTable source;
  private final StateTable copy;
  private long position;
  private long stepBytes;

  TableCompaction(StateTable source, StateTable copy) {
    this.source = source;
    this.copy = copy;
  }

  StateTable getCopy() {
    return copy;
  }

  /** Copies further entries, and returns whether the copy is complete. */
  boolean runStep() {
    stepBytes = 0;
    long startPosition = position;
    while (position != StateTable.END && stepBytes < MAX_STEP_BYTES) {
      position = source.scanEntries(position, address -> visitEntry(address, startPosition));
      stepBytes += VISIT_BYTES;
    }
    return position == StateTable.END;
  }

  void copyEntry(int address) {
    copy.loadEntry(
        source.copyKey(address),
        source.getTimeNanos(address),
        source.readValue(address),
        source.getValueLength(address));
  }

  void removeEntry(int address) {
    copy.unloadEntry(source.copyKey(address));
  }

  /** A scan resumes at a hash, so a step takes all entries of the hash that it starts at. */
  private boolean visitEntry(int address, long startPosition) {
    byte[] key = source.copyKey(address);
    if (stepBytes >= MAX_STEP_BYTES
        && Integer.toUnsignedLong(KeyIndex.hashBytes(key, 0, key.length)) != startPosition) {
      return false;
    }
    copyEntry(address);
    stepBytes += VISIT_BYTES + key.length + source.getValueLength(address);
    return true;
  }
}
