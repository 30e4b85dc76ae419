package dev.penstock.connectors.postgres;

import javax.net.ssl.SSLContext;
import org.postgresql.ssl.WrappedFactory;

/** The driver creates it by name, on the thread that connects. */
public final class TlsSocketFactory extends WrappedFactory {
  static final ScopedValue<SSLContext> CONTEXT = ScopedValue.newInstance();

  public TlsSocketFactory() {
    factory = CONTEXT.get().getSocketFactory();
  }
}
