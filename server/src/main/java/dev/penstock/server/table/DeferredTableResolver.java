package dev.penstock.server.table;

import dev.penstock.operator.TableResolver;
import java.io.IOException;
import java.util.function.Supplier;

/** Forwards to a resolver that is created after the compiler which uses it. */
public record DeferredTableResolver(Supplier<TableResolver> delegate) implements TableResolver {
  @Override
  public byte[] readTable(String hash) throws IOException {
    return delegate.get().readTable(hash);
  }

  @Override
  public void retainTable(String hash) throws IOException {
    delegate.get().retainTable(hash);
  }
}
