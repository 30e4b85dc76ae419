package dev.penstock.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProducerTableTest {
  private final ProducerTable table = new ProducerTable();

  @Test
  void listsIdleWindowsInTheOrderOfTheirLastUse() {
    table.addReceipt("a", createReceipt(1, 0), 10);
    table.addReceipt("b", createReceipt(1, 0), 20);
    table.addReceipt("c", createReceipt(1, 0), 30);
    table.addReceipt("a", createReceipt(2, 0), 40);
    table.putWindow(table.captureWindow("b"));

    assertThat(table.listIdleWindowIds(35, 10)).containsExactly("b", "c");
  }

  @Test
  void dropsAllReceiptsOfTheOldestRequestTogetherAndReleasesTheirMemory() {
    for (int sequence = 0; sequence <= Partitions.RECEIPT_WINDOW; sequence++) {
      table.addReceipt("i:h:a", createReceipt(sequence, 0), 0);
      table.addReceipt("i:h:a", createReceipt(sequence, 1), 0);
    }
    assertThat(table.listReceipts("i:h:a"))
        .hasSize(2 * Partitions.RECEIPT_WINDOW)
        .startsWith(createReceipt(1, 0));

    table.putWindow(new StateUpdate.ProducerWindow("i:h:a", 0, List.of()));

    assertThat(table.getMemoryBytes()).isZero();
    assertThat(table.hasPrefixedWindows()).isFalse();
  }

  private static Receipt createReceipt(long sequence, int schemaIndex) {
    return new Receipt(sequence, 0, 0, 1, 1, schemaIndex, 0);
  }
}
