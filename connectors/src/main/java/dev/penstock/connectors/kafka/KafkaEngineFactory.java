package dev.penstock.connectors.kafka;

import java.security.KeyStore;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Gives a Kafka client, which creates it by name, the context in {@link #CONTEXT_PROPERTY}. */
public final class KafkaEngineFactory implements SslEngineFactory {
  static final String CONTEXT_PROPERTY = "penstock.ssl.context";

  private @Nullable SSLContext context;

  @Override
  public void configure(Map<String, ?> config) {
    context = (SSLContext) config.get(CONTEXT_PROPERTY);
  }

  @Override
  public SSLEngine createClientSslEngine(String host, int port, String endpointIdentification) {
    SSLEngine engine = Objects.requireNonNull(context).createSSLEngine(host, port);
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    throw new UnsupportedOperationException("A Kafka client accepts no connections");
  }

  @Override
  public boolean shouldBeRebuilt(Map<String, Object> nextConfig) {
    return false;
  }

  @Override
  public Set<String> reconfigurableConfigs() {
    return Set.of();
  }

  @Override
  public @Nullable KeyStore keystore() {
    return null;
  }

  @Override
  public @Nullable KeyStore truststore() {
    return null;
  }

  @Override
  public void close() {}
}
