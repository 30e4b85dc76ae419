package dev.penstock.operator.step;

import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StateTransfer;
import org.jspecify.annotations.Nullable;

/** Resolves the entries of a lookup, which must have all state of their key. */
public final class LookupEntries implements StateTransfer.ValueResolver {
  private static final int MAX_RETAINED_BYTES = 4 << 20;

  @Override
  public @Nullable ByteWriter resolveValue(StateStore store, StateTable table, int address) {
    return LargeFields.inlineReferences(store, table, address, true);
  }

  @Override
  public boolean requiresScan(StateStore store, StateTable table, int address) {
    RetainedWindows retained =
        table.holdsWindows()
            ? KeyWindowsCodec.readEntry(
                    null, table, address, new Junction.StateContext(store, 0, 0))
                .retained
            : null;
    return retained != null && retained.getMaxSizeBytes() > MAX_RETAINED_BYTES;
  }
}
