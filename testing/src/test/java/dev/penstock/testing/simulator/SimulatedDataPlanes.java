package dev.penstock.testing.simulator;

import dev.penstock.core.ShardSlots;
import dev.penstock.engine.DataPlane;
import dev.penstock.engine.api.Partitions;
import dev.penstock.log.storage.Resharding;
import dev.penstock.simulation.SimulatedProcess;
import dev.penstock.simulation.SimulatedShard;
import dev.penstock.slice.Barrier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/** The data planes of one simulated process. Each request runs on the shard of its partition. */
record SimulatedDataPlanes(List<SimulatedShard> shards, List<DataPlane> planes)
    implements Partitions {
  /**
   * Converts the log directory and returns {@code shardCount}, or the stored count on a full disk.
   */
  static int convertDirectory(SimulatedProcess process, int shardCount) {
    try {
      return Resharding.convertDirectory(process.getDisk(), shardCount, process.getRandom());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Partitions getPartitions() {
    return planes.size() == 1 ? planes.getFirst().getPartitions() : this;
  }

  @Override
  public void append(AppendRequest request, Consumer<AppendResult> callback) {
    long id = request.partitionId();
    selectElement(shards, id)
        .execute(() -> selectElement(planes, id).getPartitions().append(request, callback));
  }

  @Override
  public void runAfterRecovery(long id, Runnable task) {
    selectElement(shards, id)
        .execute(() -> selectElement(planes, id).getPartitions().runAfterRecovery(id, task));
  }

  @Override
  public boolean isAssignedPrimary(long id) {
    return selectElement(planes, id).getPartitions().isAssignedPrimary(id);
  }

  @Override
  public Barrier.IngestorLogic getLogic(long id) {
    return selectElement(planes, id).getPartitions().getLogic(id);
  }

  private static <T> T selectElement(List<T> byShard, long id) {
    return byShard.get(ShardSlots.selectShard(id, byShard.size()));
  }
}
