package dev.penstock.server.inspection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.Mark;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.SliceItem;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogReaderTest {
  private static final long START_OFFSET = 10;

  /** Every server that answers has dropped the entries before {@link #START_OFFSET}. */
  private static LogReader readFromStart(String replica) {
    Inspector inspector =
        Reflection.newProxy(
            Inspector.class,
            (_, _, arguments) ->
                arguments[0].equals("unreachable")
                    ? CompletableFuture.failedFuture(new IOException("No answer"))
                    : CompletableFuture.completedFuture(
                        new Inspector.EntryPage(
                            START_OFFSET, Mark.START, 20, 20, List.of(), null)));
    LogReader reader =
        new LogReader(inspector, new SliceItem.Location(1024, 1, "primary"), List.of(replica));
    assertThat(reader.readPage(0).startOffset()).isEqualTo(START_OFFSET);
    return reader;
  }

  @Test
  void isUnavailableIfAnUnreachableReplicaCanHaveMissingEntries() {
    assertThatThrownBy(readFromStart("unreachable")::requireReplicas)
        .isInstanceOfSatisfying(
            HttpProblem.class, problem -> assertThat(problem.getStatus()).isEqualTo(503));
  }

  @Test
  void acceptsEntriesThatEveryReplicaLacks() {
    assertThatCode(readFromStart("reachable")::requireReplicas).doesNotThrowAnyException();
  }
}
