package dev.penstock.server.config;

import dev.penstock.control.api.TrustPolicy;
import dev.penstock.runtime.tls.Pem;
import dev.penstock.runtime.tls.TlsIdentity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running server's certificates: its files, which it reads again when they change, and the
 * cluster's {@link TrustPolicy}, of which it keeps a copy for its next start. Thread-safe.
 */
public final class CertificateStore {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateStore.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Puts a new identity to use. It may block. */
  public interface Listener {
    void onIdentityChanged(TlsIdentity identity) throws IOException;
  }

  private final Path configDirectory;
  private final DataDirectory dataDirectory;
  private final AtomicReference<TrustPolicy> receivedPolicy;
  private final Semaphore wakeUps = new Semaphore(0);

  // Confined to the reload thread, once that runs.
  private TlsIdentity fileIdentity;
  private TrustPolicy appliedPolicy;
  private List<String> fileContents = List.of();

  private volatile TlsIdentity identity;
  private volatile @Nullable String error;

  public CertificateStore(
      TlsIdentity fileIdentity, Path configDirectory, DataDirectory dataDirectory)
      throws IOException {
    this.fileIdentity = fileIdentity;
    this.configDirectory = configDirectory;
    this.dataDirectory = dataDirectory;
    appliedPolicy = dataDirectory.readTrust();
    receivedPolicy = new AtomicReference<>(appliedPolicy);
    identity = applyPolicy(fileIdentity, appliedPolicy);
    if (identity.isRevoked(identity.getCertificate())) {
      throw new IOException(
          "The certificate in "
              + configDirectory
              + " is revoked; copy this server's current files there");
    }
  }

  public TlsIdentity getIdentity() {
    return identity;
  }

  /** Returns why the server does not use its current files, or null. */
  public @Nullable String getError() {
    return error;
  }

  /** Adds to the trust policy, without blocking. */
  public void mergePolicy(TrustPolicy policy) {
    receivedPolicy.accumulateAndGet(policy, TrustPolicy::merge);
    wakeUps.release();
  }

  /** Returns {@code identity} under {@code policy}. */
  public static TlsIdentity applyPolicy(TlsIdentity identity, TrustPolicy policy) {
    return identity.withTrust(
        policy.authorities().stream()
            .flatMap(text -> Pem.parseCertificates(text).stream())
            .toList(),
        policy.revokedFingerprints());
  }

  /** Starts the thread that passes each change to {@code listener}. */
  public void startReloading(Listener listener) {
    Thread.ofPlatform()
        .name("certificates")
        .daemon()
        .start(() -> {
          try {
            while (true) {
              var _ = wakeUps.tryAcquire(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
              reloadCertificates(listener);
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private void reloadCertificates(Listener listener) {
    TrustPolicy policy = receivedPolicy.get();
    boolean hasNewPolicy = !policy.equals(appliedPolicy);
    if (!reloadFiles(policy) && !hasNewPolicy) {
      return;
    }
    try {
      TlsIdentity updated = applyPolicy(fileIdentity, policy);
      listener.onIdentityChanged(updated);
      identity = updated;
      if (hasNewPolicy) {
        dataDirectory.recordTrust(policy);
        appliedPolicy = policy;
      }
    } catch (IOException | RuntimeException e) {
      LOG.error("Cannot apply or store the certificates: {}", e.toString());
    }
  }

  /**
   * Returns whether the files hold another identity. Files that are partly copied have no effect.
   */
  private boolean reloadFiles(TrustPolicy policy) {
    try {
      List<String> contents = new ArrayList<>();
      for (Path file : Credentials.listIdentityFiles(configDirectory)) {
        contents.add(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
      if (contents.equals(fileContents)) {
        return false;
      }
      fileContents = contents;
      TlsIdentity read = Credentials.read(configDirectory).identity();
      boolean isChanged =
          !read.getCertificate().equals(fileIdentity.getCertificate())
              || !read.getAuthorities().equals(fileIdentity.getAuthorities());
      if (isChanged || !read.getKey().equals(fileIdentity.getKey())) {
        checkReplacement(read, policy);
        LOG.info(
            "Loaded a certificate: fingerprint={}",
            TlsIdentity.computeFingerprint(read.getCertificate()));
        fileIdentity = read;
      }
      error = null;
      return isChanged;
    } catch (IOException | IllegalArgumentException e) {
      fileContents = List.of();
      String failure =
          e instanceof NoSuchFileException ? "No such file: " + e.getMessage() : e.getMessage();
      if (!Objects.equals(failure, error)) {
        LOG.warn("Keeping the current certificate: {}", failure);
      }
      error = failure;
      return false;
    }
  }

  private void checkReplacement(TlsIdentity read, TrustPolicy policy) throws IOException {
    if (!read.getName().equals(identity.getName())
        || !read.getClusterId().equals(identity.getClusterId())) {
      throw new IOException(
          "server.crt is for server=%s of clusterId=%s"
              .formatted(read.getName(), read.getClusterId()));
    }
    if (!TlsIdentity.isKeyOf(read.getKey(), read.getCertificate())) {
      throw new IOException("server.key does not belong to server.crt");
    }
    if (applyPolicy(read, policy).isRevoked(read.getCertificate())) {
      throw new IOException("server.crt is revoked");
    }
  }
}
