package dev.penstock.slice;

import dev.penstock.graph.StreamChange;
import dev.penstock.operator.state.SourceChange;
import java.util.List;

/**
 * The barrier that a junction with a {@code window} or a {@code sort} appends to its own stream.
 * The barriers of its inputs carry it, so the junction needs no control plane for that.
 *
 * @param barrier its {@code ingestorKey} is the junction's key
 * @param inputKeys the old and new input streams whose barriers the junction aligns
 * @param previousRevision the revision of the stream's previous barrier, or 0
 * @param endsStream whether the revision removes the junction or its step
 * @param gainsRecords see {@link StreamChange#gainsRecords}
 * @param gainsIngestor see {@link StreamChange#gainsIngestor}
 * @param excessSkewNanos see {@link StreamChange#excessSkewNanos}
 */
public record StreamBarrier(
    Barrier barrier,
    List<Long> inputKeys,
    StreamChange.Release release,
    long previousRevision,
    boolean endsStream,
    boolean gainsRecords,
    boolean gainsIngestor,
    List<SourceChange> sourceChanges,
    long excessSkewNanos) {}
