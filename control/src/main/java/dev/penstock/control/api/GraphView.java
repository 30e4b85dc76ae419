package dev.penstock.control.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One revision of the graph: each node's definition as submitted, sorted by node id.
 *
 * @param currentRevision null from a leader of release 0.2.0
 * @param currentIds the id at {@code currentRevision} of each node that has another one by then
 */
public record GraphView(
    long revision,
    Map<String, String> definitionJsonByNodeId,
    @Nullable Long currentRevision,
    Map<String, String> currentIds) {}
