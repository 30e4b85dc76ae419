package dev.penstock.ingest;

import dev.penstock.engine.api.Partitions;
import dev.penstock.runtime.Worker;
import dev.penstock.simulation.SimulatedShard;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/**
 * The production HTTP entry point, with its admission, memory budget, routing and forwarding, on a
 * simulated server. Used on that server's shard.
 */
public final class SimulatedGateway {
  /** Small, so that a short flood exhausts it. */
  public static final long MEMORY_BUDGET_BYTES = 32 << 20;

  private final SimulatedShard shard;
  private final HttpSubmission.Context context;
  private final Map<String, PipelineAccounts.Account> accounts = new HashMap<>();
  private final AtomicLong usedBytes = new AtomicLong();

  public SimulatedGateway(SimulatedShard shard, Partitions partitions, ClusterDirectory directory) {
    this.shard = shard;
    Worker worker = shard.createWorker("ingest");
    Executor workerThread =
        task ->
            worker.submit(
                Executors.callable(task),
                _ -> {},
                error -> {
                  throw new AssertionError(error);
                });
    context =
        new HttpSubmission.Context(
            shard,
            new RouteCache(shard, shard.getNetwork(), partitions, directory),
            new Forwarder(shard, shard.getNetwork(), new LocalAppender(partitions)),
            new ProducerPool(),
            new GatewayMeter(),
            new RejectionLog(shard::getMonotonicNanos),
            new PipelineWorkers(workerThread, 2));
  }

  /** Returns the memory that the requests in progress are charged. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Posts a CSV body, and passes the status of the response. */
  public void postRecords(
      String ingestorId, String producerId, long sequence, byte[] body, IntConsumer callback) {
    Map<String, String> headers =
        Map.of(
            "Content-Type",
            "text/csv",
            "Content-Length",
            Integer.toString(body.length),
            "Penstock-Producer-Id",
            producerId,
            "Penstock-Sequence",
            Long.toString(sequence));
    PipelineAccounts.Account account =
        accounts.computeIfAbsent(
            ingestorId.substring(0, ingestorId.indexOf('.')),
            pipeline ->
                new PipelineAccounts.Account(
                    pipeline,
                    new MemoryBudget(MEMORY_BUDGET_BYTES, usedBytes),
                    new AdmissionWindow(shard::getMonotonicNanos),
                    new AdmissionWindow(shard::getMonotonicNanos)));
    Upload upload =
        new HttpUpload(context, new IngestRequest(ingestorId, headers::get, Map.of()), account);
    upload.addBytes(ByteBuffer.wrap(body));
    var _ =
        upload
            .finish(shard)
            .whenComplete((response, error) ->
                shard.execute(() -> {
                  if (error != null) {
                    throw new AssertionError("A request failed: ingestorId=" + ingestorId, error);
                  }
                  upload.close();
                  callback.accept(response.status());
                }));
  }
}
