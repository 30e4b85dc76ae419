package dev.penstock.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the entry points need from the control plane. */
public interface ClusterDirectory {
  /** Looks up an ingestor. Called on the event loop; calls {@code callback} once, on the loop. */
  void locateIngestor(String ingestorId, Consumer<Lookup> callback);

  /** Returns the data servers that are known locally. Called on the event loop. */
  List<IngestorRoute.Server> listDataServers();

  /** Decides locally whether {@code token} may send to the ingestor. Thread-safe. */
  Authorization authorizeProducer(String token, String ingestorId);

  /** Decides again on a token that was denied locally, with the latest tokens. Thread-safe. */
  default CompletableFuture<Authorization> confirmDenial(String token, String ingestorId) {
    return CompletableFuture.completedFuture(authorizeProducer(token, ingestorId));
  }

  /** The outcome of a lookup. */
  sealed interface Lookup {
    /** The ingestor exists; {@code current} is false if it is not the control leader's answer. */
    record Found(IngestorRoute route, boolean current) implements Lookup {}

    /** The ingestor does not exist. */
    record NotFound() implements Lookup {}

    /** No server could answer. */
    record Unavailable() implements Lookup {}
  }

  /** The outcome of a token check. */
  enum Authorization {
    GRANTED,
    DENIED,
    /** This server may lack the cluster's latest tokens. */
    UNAVAILABLE
  }
}
