package dev.penstock.server;

import dev.penstock.control.api.Job;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.system.ThreadPriority;
import dev.penstock.server.guard.GuardService;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.replay.ReplayService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/** Passes the leader's jobs to the services that run them on threads of low priority. */
final class JobDispatcher implements Consumer<Job> {
  private static final int NICE_VALUE = 5;

  private final GuardService guards;
  private final ReplayService replays;

  JobDispatcher(ClusterServices services, String serverName, EventLoop loop) {
    replays =
        new ReplayService(
            services, serverName, Executors.newCachedThreadPool(createThreads("replay")));
    guards =
        new GuardService(services, loop, Executors.newSingleThreadExecutor(createThreads("guard")));
  }

  @Override
  public void accept(Job job) {
    switch (job) {
      case Job.WatchChange watch -> guards.requestSample(watch);
      case Job.RunReplay part -> replays.startPart(part);
    }
  }

  private static ThreadFactory createThreads(String name) {
    return task ->
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(() -> {
              ThreadPriority.setNiceValue(ThreadPriority.CURRENT_THREAD_ID, NICE_VALUE);
              task.run();
            });
  }
}
