package dev.penstock.operator.step;

import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StateTransfer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts the entries that a replay has rebuilt into those of the live junction. They are
 * otherwise as after {@link LargeFields#inlineFields}.
 *
 * @param revision the one that installs them
 * @param baseVersion is added to the version of each window, and of each emitted interval
 */
public record InstalledEntries(long revision, long baseVersion)
    implements StateTransfer.ValueResolver {
  @Override
  public @Nullable ByteWriter resolveValue(StateStore store, StateTable table, int address) {
    if (StateTable.hasWindowPages(table.getName())) {
      byte[] page =
          convertPage(Arrays.copyOf(table.readValue(address), table.getValueLength(address)));
      ByteWriter value = new ByteWriter(page.length);
      value.writeBytes(page, 0, page.length);
      return value;
    }
    ByteWriter inlined = LargeFields.inlineFields(store, table, address);
    if (!table.holdsWindows() && !KeyReads.isEntryTable(table)) {
      return inlined;
    }
    ByteReader input =
        new ByteReader(
            inlined != null
                ? inlined.toByteArray()
                : Arrays.copyOf(table.readValue(address), table.getValueLength(address)),
            0);
    ByteWriter output = new ByteWriter(256);
    if (table.holdsWindows()) {
      convertWindows(input, output);
    } else {
      KeyReads.raiseVersions(input, baseVersion, output);
    }
    return output;
  }

  private void convertWindows(ByteReader input, ByteWriter output) {
    KeyWindows entry = KeyWindowsCodec.readCurrentEntry(input);
    for (OpenWindow window : entry.windows) {
      window.version += baseVersion;
      window.streamRevision = revision;
    }
    KeyWindowsCodec.writeEntry(entry, false, List.of(), output, new ByteWriter(0));
  }

  private byte[] convertPage(byte[] page) {
    OpenWindow window = KeyWindowsCodec.decodeWindow(page);
    window.version += baseVersion;
    return KeyWindowsCodec.encodeWindow(window, List.of());
  }
}
