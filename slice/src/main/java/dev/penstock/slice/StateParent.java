package dev.penstock.slice;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The logs that held a junction's state before its partition count changed.
 *
 * @param stateId only the junction's versions with this id use that state
 * @param hasOpenWindows whether the change has kept windows open
 * @param ingestorKey the ingestor whose partitions take over the windows; 0 if they keep theirs
 */
public record StateParent(
    long nodeKey,
    int partitionCount,
    long stateId,
    boolean hasFixedWidthKey,
    boolean hasOpenWindows,
    long ingestorKey,
    int ingestorPartitionCount) {
  /** Returns the logs that can have keys of instance {@code childIndex} of {@code childCount}. */
  public List<Long> listLogIds(long childIndex, int childCount) {
    int divisor = BigInteger.valueOf(partitionCount).gcd(BigInteger.valueOf(childCount)).intValue();
    return LongStream.range(0, partitionCount)
        .filter(index -> index % divisor == childIndex % divisor)
        .mapToObj(index -> nodeKey + index)
        .toList();
  }
}
