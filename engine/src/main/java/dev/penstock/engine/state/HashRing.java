package dev.penstock.engine.state;

import dev.penstock.engine.entry.StateUpdate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.BitUtil;

/** The latest 128-bit hashes of a source, two longs in each slot. An unused slot is zero. */
public final class HashRing {
  private static final int CHECKPOINT_STEP_SLOT_COUNT = 8192;

  /** Creates the update that writes consecutive slots of this ring. */
  interface UpdateFactory {
    StateUpdate createUpdate(int firstSlot, long[] hashes, int nextSlot);
  }

  private final int slotCount;
  private final UpdateFactory factory;

  /** Grows in powers of two up to {@code slotCount} slots. */
  private long[] slots = {};

  private int nextSlot;

  HashRing(int slotCount, UpdateFactory factory) {
    this.slotCount = slotCount;
    this.factory = factory;
  }

  /** Returns the array itself, which the caller must not modify. */
  public long[] getSlots() {
    return slots;
  }

  public int getNextSlot() {
    return nextSlot;
  }

  /** Returns how far {@link #getNextSlot} is ahead of {@code formerSlot}, within one turn. */
  public int countSlotsSince(long formerSlot) {
    return Math.floorMod(nextSlot - formerSlot, slotCount);
  }

  /** Returns the slots, oldest first. */
  public long[] copyHashes() {
    long[] hashes = new long[slots.length];
    int oldestLength = slots.length - 2 * nextSlot;
    System.arraycopy(slots, 2 * nextSlot, hashes, 0, oldestLength);
    System.arraycopy(slots, 0, hashes, oldestLength, 2 * nextSlot);
    return hashes;
  }

  /** Returns the update that overwrites the oldest slots with {@code hashes}. */
  public StateUpdate createAppend(long[] hashes) {
    return factory.createUpdate(nextSlot, hashes, (nextSlot + hashes.length / 2) % slotCount);
  }

  /**
   * Adds the update that appends the used slots of {@code otherSlots}, unless this ring ends with
   * them. Their order matters, so a hash that this ring has elsewhere is appended again.
   */
  void collectMerge(long[] otherSlots, List<StateUpdate> updates) {
    long[] hashes = selectUsedSlots(otherSlots);
    long[] own = selectUsedSlots(copyHashes());
    if (own.length < hashes.length && Arrays.equals(own, 0, own.length, hashes, 0, own.length)) {
      // The source has returned to the ingestor from which it came.
      updates.add(createAppend(Arrays.copyOfRange(hashes, own.length, hashes.length)));
    } else if (!Arrays.equals(
        own, Math.max(0, own.length - hashes.length), own.length, hashes, 0, hashes.length)) {
      updates.add(createAppend(hashes));
    }
  }

  private static long[] selectUsedSlots(long[] hashes) {
    return IntStream.range(0, hashes.length)
        .filter(i -> hashes[i & ~1] != 0 || hashes[i | 1] != 0)
        .mapToLong(i -> hashes[i])
        .toArray();
  }

  void putHashes(int firstSlot, long[] hashes, int newNextSlot) {
    int usedCount =
        Math.clamp(
            Math.max(firstSlot + hashes.length / 2, newNextSlot),
            CHECKPOINT_STEP_SLOT_COUNT,
            slotCount);
    if (slots.length < 2 * usedCount) {
      slots = Arrays.copyOf(slots, 2 * BitUtil.findNextPositivePowerOfTwo(usedCount));
    }
    for (int i = 0; i < hashes.length; i++) {
      slots[(2 * firstSlot + i) % slots.length] = hashes[i];
    }
    nextSlot = newNextSlot;
  }

  long getSizeBytes() {
    return (long) slots.length * Long.BYTES;
  }

  /** Returns the steps of a checkpoint. Each reads its slots when it is called. */
  List<Supplier<StateUpdate>> listSteps() {
    List<Supplier<StateUpdate>> steps = new ArrayList<>();
    for (int slot = 0; 2 * slot < slots.length; slot += CHECKPOINT_STEP_SLOT_COUNT) {
      int firstSlot = slot;
      int endSlot = slot + CHECKPOINT_STEP_SLOT_COUNT;
      steps.add(() ->
          factory.createUpdate(
              firstSlot, Arrays.copyOfRange(slots, 2 * firstSlot, 2 * endSlot), nextSlot));
    }
    return steps;
  }
}
