package dev.penstock.bench.load;

import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** How a run reaches and controls its cluster. Thread-safe. */
public interface ClusterAccess {
  /** An HTTP status and its JSON body. */
  record Response(int status, JsonNode body) {}

  /** Returns the cluster file with the current process ids. */
  ClusterFile readClusterFile() throws IOException;

  /**
   * Calls the HTTP API, and retries on other servers after no answer, 429 or 503.
   *
   * @param serverHint selects the first server to try
   */
  Response sendRequest(
      int serverHint, String method, String path, Map<String, String> headers, byte[] body)
      throws IOException;

  /** Returns one server's response to a GET request, without retrying. */
  String readText(ClusterFile.Server server, String path) throws IOException;

  /** Returns the process of a server of a local cluster, if it is running. */
  Optional<ProcessHandle> findProcess(ClusterFile.Server server);

  /** Starts a stopped server of a local cluster again. */
  void restartServer(String name) throws IOException;
}
