package dev.penstock.server.replay;

import dev.penstock.control.api.Job;
import dev.penstock.server.inspection.ClusterServices;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Runs the parts of replays that the leader gives to this server. Thread-safe. */
public final class ReplayService {

  /** For each part. */
  private static final long MAX_STATE_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final ClusterServices services;
  private final String serverName;
  private final Executor executor;
  private final Set<Job.RunReplay> jobs = ConcurrentHashMap.newKeySet();

  public ReplayService(ClusterServices services, String serverName, Executor executor) {
    this.services = services;
    this.serverName = serverName;
    this.executor = executor;
  }

  /** Has no effect while the part runs or waits for a thread. */
  public void startPart(Job.RunReplay job) {
    if (jobs.add(job)) {
      executor.execute(() -> {
        try {
          ReplayRunner.runPart(services, serverName, job, MAX_STATE_BYTES);
        } finally {
          jobs.remove(job);
        }
      });
    }
  }
}
