package dev.penstock.server.api;

import dev.penstock.graph.GraphJson;
import dev.penstock.operator.TableHashes;
import dev.penstock.server.response.HttpProblem;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;

/** The upload of lookup tables. */
public final class TableEndpoints {
  private static final int MAX_CONCURRENT_UPLOADS = 2;

  /** Stores a table durably and returns its hash. It may block. */
  @FunctionalInterface
  public interface TableHandler {
    String storeTable(byte[] content) throws IOException;
  }

  private final TableHandler tables;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_UPLOADS);

  TableEndpoints(TableHandler tables) {
    this.tables = tables;
  }

  List<Endpoint> getEndpoints() {
    return List.of(new Endpoint(HandlerType.PUT, "/v1/tables", Permission.CHANGE, this::putTable));
  }

  private void putTable(Call call) throws IOException {
    call.allowParameters();
    if (!permits.tryAcquire()) {
      throw new HttpProblem(429, "Other tables are being uploaded; repeat the request");
    }
    try {
      byte[] content = call.readBytes(TableHashes.MAX_TABLE_BYTES);
      if (content.length == 0) {
        throw new HttpProblem(400, "The body is empty; expected a CSV file with a header row");
      }
      call.sendJson(
          GraphJson.MAPPER
              .createObjectNode()
              .put("table", TableHashes.PREFIX + storeTable(content))
              .put("sizeBytes", content.length));
    } finally {
      permits.release();
    }
  }

  private String storeTable(byte[] content) {
    try {
      return tables.storeTable(content);
    } catch (IOException e) {
      throw new HttpProblem(503, e.getMessage() + "; repeat the request");
    }
  }
}
