package dev.penstock.control.state;

import java.util.Map;

/**
 * In a snapshot of a release before 0.4.0, the records that an emitter has delivered to a sink
 * without a suffix: those of one ingestor in a range of revisions.
 *
 * @param emitterKey 0 for a merged claim of several emitters
 * @param idScope empty for a merged claim on several sinks
 * @param closeRevision the end of the range, exclusive
 * @param routesByJunction routes that all those records have taken, by the junction's signature
 */
public record PlainIdClaim(
    long ingestorKey,
    long emitterKey,
    String idScope,
    long openRevision,
    long closeRevision,
    Map<String, String> routesByJunction) {}
