package dev.penstock.control.api;

import dev.penstock.graph.FlowSuffixes;
import org.jspecify.annotations.Nullable;

/**
 * The id suffixes of a flow in the revisions from its previous period to {@code beforeRevision}.
 *
 * @param destination where an emitter delivered with them; null for other nodes, and if a repair
 *     cannot repeat the emitter's suffix
 */
public record IdPeriod(
    long nodeKey,
    long ingestorKey,
    long beforeRevision,
    @Nullable String destination,
    FlowSuffixes suffixes) {}
