package dev.penstock.ingest;

import dev.penstock.core.data.FieldBinding;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

  /** The outcome of a token check, with the binding of a token that is granted. */
  record Authorization(Kind kind, @Nullable FieldBinding binding) {
    public static final Authorization GRANTED = new Authorization(Kind.GRANTED, null);
    public static final Authorization DENIED = new Authorization(Kind.DENIED, null);

    /** This server may lack the cluster's latest tokens. */
    public static final Authorization UNAVAILABLE = new Authorization(Kind.UNAVAILABLE, null);

    /** Whether the producer may send. */
    public enum Kind {
      GRANTED,
      DENIED,
      UNAVAILABLE
    }
  }
}
