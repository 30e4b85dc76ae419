package dev.penstock.server;

import dev.penstock.ingest.IngestService;
import dev.penstock.runtime.tls.TlsIdentity;
import dev.penstock.server.api.ApiServer;
import dev.penstock.server.config.CertificateStore;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Gives a new identity to every port, and closes the connections of a revoked certificate. */
final class CertificateSwitcher implements CertificateStore.Listener {
  private final ServerLoops loops;
  private final IngestService ingest;
  private final ApiServer api;
  private final boolean usesClientTls;

  /** For each earlier certificate, what closes the clients' connections that were open with it. */
  private final Map<X509Certificate, List<Runnable>> closers = new HashMap<>();

  private X509Certificate certificate;

  CertificateSwitcher(
      ServerLoops loops,
      IngestService ingest,
      ApiServer api,
      boolean usesClientTls,
      X509Certificate certificate) {
    this.loops = loops;
    this.ingest = ingest;
    this.api = api;
    this.usesClientTls = usesClientTls;
    this.certificate = certificate;
  }

  @Override
  public void onIdentityChanged(TlsIdentity identity) throws IOException {
    loops.controlNetwork.setIdentity(identity);
    for (ServerLoops.ShardLoop shard : loops.shards) {
      shard.network().setIdentity(identity);
    }
    if (usesClientTls && !identity.getCertificate().equals(certificate)) {
      closers.put(
          certificate,
          List.of(
              ingest.replaceTls(identity.createNativeServerContext()),
              api.replaceTls(identity.createHttpServerContext())));
      certificate = identity.getCertificate();
    }
    for (X509Certificate earlier : List.copyOf(closers.keySet())) {
      if (identity.isRevoked(earlier)) {
        Objects.requireNonNull(closers.remove(earlier)).forEach(Runnable::run);
      }
    }
  }
}
