package dev.penstock.ingest;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Frame.Status;
import dev.penstock.ingest.ClusterDirectory.Lookup;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The route of a {@link NativeSession}'s ingestor, as its producer was last told. Confined to the
 * channel's I/O thread.
 */
final class SessionLayout {
  private static final int BATCH_INTERVAL_MICROS = 2_000;

  private final NativeSession session;
  private final NativeSession.Context context;
  private final String ingestorId;
  private final LoopHandOff handOff;
  private @Nullable IngestorRoute route;
  private boolean isLocating;

  SessionLayout(
      NativeSession session,
      NativeSession.Context context,
      String ingestorId,
      LoopHandOff handOff) {
    this.session = session;
    this.context = context;
    this.ingestorId = ingestorId;
    this.handOff = handOff;
  }

  boolean hasRoute() {
    return route != null;
  }

  IngestorRoute getRoute() {
    return Objects.requireNonNull(route);
  }

  /** Adopts the schema that the primary of {@code partitionId} has reported. */
  void updateSchema(long partitionId, AppendOutcome.StaleSchema current) {
    IngestorRoute known = getRoute();
    route = known.hasPartition(partitionId) ? known.withSchema(current) : known;
  }

  void locateIngestor() {
    if (!isLocating) {
      isLocating = true;
      handOff.addRequest(
          () -> context.routes().refreshRoute(ingestorId, lookup -> confirmLookup(lookup)));
    }
  }

  /**
   * Sends the layout. Without the control leader, a partition confirms the schema, and a second
   * layout says that the primaries are unconfirmed. Runs on the event loop.
   */
  private void confirmLookup(Lookup lookup) {
    if (!(lookup instanceof Lookup.Found(var cached, var current)) || current) {
      session.runOnChannel(() -> sendLayout(lookup));
      return;
    }
    new SchemaProbe(schema ->
        session.runOnChannel(() -> {
          if (schema == null) {
            sendLayout(lookup);
          } else {
            context.routes().updateSchema(ingestorId, cached.firstPartitionId(), schema);
            sendLayout(new Lookup.Found(cached.withSchema(schema), true));
            sendLayout(new Lookup.Found(cached.withSchema(schema), false));
          }
        }))
        .queryPrimaries(context.routing().loop(), context.routing().forwarder(), cached);
  }

  private void sendLayout(Lookup lookup) {
    isLocating = false;
    switch (lookup) {
      case Lookup.Found(var found, var current) -> {
        route = found;
        session.sendFrame(
            new Frame.Layout(
                current,
                BATCH_INTERVAL_MICROS,
                found.schema(),
                found.keyField(),
                found.firstPartitionId(),
                found.primaries().stream().map(IngestorRoute.Server::nativeAddress).toList(),
                found.replicas().stream().map(IngestorRoute.Server::nativeAddress).toList(),
                context.clusterId(),
                found.options(),
                found.formerKeys(),
                context.routing().loop().getEpochNanos(),
                found.restoreGaps(),
                found.lineage(),
                session.getBinding()));
      }
      case Lookup.NotFound _ ->
          session.failConnection(Status.INGESTOR_NOT_FOUND, "No such ingestor: " + ingestorId);
      case Lookup.Unavailable _ ->
          session.failConnection(Status.UNAVAILABLE, "Cannot locate ingestor " + ingestorId);
    }
  }

  /** Sends the layout and returns true if this server knows of a later partition count. */
  boolean followRepartitioning() {
    IngestorRoute latest = context.routes().findRoute(ingestorId);
    if (latest == null || !latest.hasFormerPartition(getRoute().firstPartitionId())) {
      return false;
    }
    sendLayout(new Lookup.Found(latest, true));
    return true;
  }

  /** Sends a new layout if a primary has moved. Until the producer follows, it is forwarded. */
  void checkLayout() {
    IngestorRoute latest = context.routes().findRoute(ingestorId);
    if (latest != null && latest.hasMovedSince(getRoute())) {
      locateIngestor();
    }
  }
}
