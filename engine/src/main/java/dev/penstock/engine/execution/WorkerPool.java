package dev.penstock.engine.execution;

import dev.penstock.operator.WorkMeter;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs costly evaluations on low-priority threads. A free thread goes to the pipeline that has used
 * the least time, and a pipeline gets at most half of them. When a pipeline has none and none is
 * free, the job that has run longest is stopped and starts again later. It may first run twice as
 * long as the waiting job has, so every job finishes. Used only on the event loop.
 */
public final class WorkerPool {
  private static final long MIN_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long PREEMPTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** An evaluation that has no effect if it is stopped, so that it can be repeated. */
  public final class Job<T> {
    private final Client client;
    private final Object input;
    private final @Nullable String nodeId = runningNodeId.get();
    private final Supplier<T> evaluation;
    private final Consumer<Outcome<T>> callback;

    /** Held while the evaluation runs. */
    private final Semaphore runPermit = new Semaphore(1);

    private volatile boolean shouldStop;
    private boolean isCancelled;
    private long startNanos;
    private long stoppedRunNanos;

    /** The worker writes this and {@link #runNanos} before the callback runs. */
    private long cost;

    private long runNanos;
    private boolean hasBlocked;

    private Job(
        Client client, Object input, Supplier<T> evaluation, Consumer<Outcome<T>> callback) {
      this.client = client;
      this.input = input;
      this.evaluation = evaluation;
      this.callback = callback;
    }

    /** Stops the evaluation soon. The callback will not run. */
    public void cancel() {
      isCancelled = true;
      shouldStop = true;
      long waitingNanos = getWaitingNanos(client.account);
      if (client.waitingJobs.remove(this)) {
        client.account.addThrottledNanos(client.waitingJobs.isEmpty() ? waitingNanos : 0);
        removeIfIdle(client);
        startJobs();
      }
    }

    /** Cancels the job, and waits for its next test of the {@link WorkMeter} or for its end. */
    public void cancelAndWait() {
      cancel();
      runPermit.acquireUninterruptibly();
      runPermit.release();
    }

    boolean hasBlocked() {
      return hasBlocked;
    }

    long getCost() {
      return cost;
    }

    long getRunNanos() {
      return runNanos;
    }

    private long getTotalRunNanos(long nowNanos) {
      return stoppedRunNanos + nowNanos - startNanos;
    }

    /** Runs on a worker. */
    private Outcome<T> runEvaluation() {
      runPermit.acquireUninterruptibly();
      long threadId = Thread.currentThread().threadId();
      try {
        nodeIdsByThreadId.compute(threadId, (_, _) -> nodeId);
        long runStartNanos = loop.getMonotonicNanos();
        WorkMeter meter =
            new WorkMeter(_ -> {
              progressListener.run();
              return shouldStop;
            });
        meter.allowBlocking();
        Outcome<T> outcome =
            shouldStop
                ? new Outcome<>(null, new WorkMeter.StoppedException())
                : Outcome.compute(meter, evaluation);
        cost = meter.getCost();
        hasBlocked = meter.hasBlocked();
        loop.chargeCost(cost);
        runNanos = loop.getMonotonicNanos() - runStartNanos;
        return outcome;
      } finally {
        runPermit.release();
      }
    }
  }

  /** A pipeline that has jobs. */
  private static final class Client {
    final PipelineAccount account;
    final LinkedHashSet<Job<?>> waitingJobs = new LinkedHashSet<>();
    final List<Job<?>> runningJobs = new ArrayList<>();

    /** Its time on workers, counted from the lowest of the other clients when it arrived. */
    long virtualNanos;

    long waitStartNanos;

    Client(PipelineAccount account, long virtualNanos) {
      this.account = account;
      this.virtualNanos = virtualNanos;
    }
  }

  private final EventLoop loop;
  private final int threadCount;
  private final Supplier<@Nullable String> runningNodeId;
  private final Map<Long, String> nodeIdsByThreadId = new ConcurrentHashMap<>();
  private final ArrayDeque<Worker> idleWorkers = new ArrayDeque<>();
  private final Map<PipelineAccount, Client> clients = new LinkedHashMap<>();
  private final Set<Job<?>> runningJobs = new LinkedHashSet<>();
  private volatile Runnable progressListener = () -> {};
  private boolean isPreemptionScheduled;

  WorkerPool(EventLoop loop, int threadCount, Supplier<@Nullable String> runningNodeId) {
    this.loop = loop;
    this.threadCount = threadCount;
    this.runningNodeId = runningNodeId;
  }

  /** Sets what each worker runs at intervals during an evaluation. */
  public void setProgressListener(Runnable listener) {
    progressListener = listener;
  }

  /** Returns the node of each thread's running or last job, by thread id. Thread-safe. */
  public Map<Long, String> getLatestNodeIds() {
    return new HashMap<>(nodeIdsByThreadId);
  }

  /**
   * Runs {@code evaluation} on a worker, and then {@code callback} on the event loop.
   *
   * @param input the jobs of a pipeline with the same input run one at a time, because each can use
   *     the results of the earlier ones
   */
  public <T> Job<T> submitJob(
      PipelineAccount account,
      Object input,
      Supplier<T> evaluation,
      Consumer<Outcome<T>> callback) {
    Client client = clients.get(account);
    if (client == null) {
      client =
          new Client(
              account, clients.values().stream().mapToLong(c -> c.virtualNanos).min().orElse(0));
      clients.put(account, client);
    }
    Job<T> job = new Job<>(client, input, evaluation, callback);
    addWaitingJob(job);
    startJobs();
    return job;
  }

  /** Returns the time of the pipeline's unfinished runs, which its account does not have yet. */
  public long getRunningNanos(PipelineAccount account) {
    long nowNanos = loop.getMonotonicNanos();
    Client client = clients.get(account);
    return client == null
        ? 0
        : client.runningJobs.stream().mapToLong(job -> nowNanos - job.startNanos).sum();
  }

  /** Returns how long the pipeline's next job has waited, which its account does not have yet. */
  public long getWaitingNanos(PipelineAccount account) {
    Client client = clients.get(account);
    return client == null || client.waitingJobs.isEmpty()
        ? 0
        : loop.getMonotonicNanos() - client.waitStartNanos;
  }

  private void addWaitingJob(Job<?> job) {
    if (job.client.waitingJobs.isEmpty()) {
      job.client.waitStartNanos = loop.getMonotonicNanos();
    }
    job.client.waitingJobs.add(job);
  }

  private void startJobs() {
    for (Job<?> job; runningJobs.size() < threadCount && (job = findNextJob()) != null; ) {
      startJob(job);
    }
    if (!isPreemptionScheduled && runningJobs.size() == threadCount && findNextJob() != null) {
      isPreemptionScheduled = true;
      loop.schedule(PREEMPTION_INTERVAL_NANOS, this::preemptJob);
    }
  }

  private @Nullable Job<?> findNextJob() {
    Job<?> best = null;
    for (Client client : clients.values()) {
      if (!client.waitingJobs.isEmpty()
          && client.runningJobs.size() < Math.max(1, threadCount / 2)
          && (best == null || precedes(client, best.client))) {
        Job<?> first = client.waitingJobs.getFirst();
        boolean isBlocked =
            client.runningJobs.stream().anyMatch(running -> running.input.equals(first.input));
        best = isBlocked ? best : first;
      }
    }
    return best;
  }

  /** Orders by the number of threads, then by time used, and then with short jobs first. */
  private static boolean precedes(Client client, Client other) {
    if (client.runningJobs.size() != other.runningJobs.size()) {
      return client.runningJobs.size() < other.runningJobs.size();
    }
    return client.virtualNanos != other.virtualNanos
        ? client.virtualNanos < other.virtualNanos
        : client.waitingJobs.getFirst().stoppedRunNanos
            < other.waitingJobs.getFirst().stoppedRunNanos;
  }

  private <T> void startJob(Job<T> job) {
    Client client = job.client;
    job.startNanos = loop.getMonotonicNanos();
    job.shouldStop = false;
    client.account.addThrottledNanos(job.startNanos - client.waitStartNanos);
    client.waitStartNanos = job.startNanos;
    client.waitingJobs.remove(job);
    client.runningJobs.add(job);
    runningJobs.add(job);
    Worker worker =
        idleWorkers.isEmpty() ? loop.createLowPriorityWorker("evaluator") : idleWorkers.pop();
    worker.submit(
        job::runEvaluation,
        outcome -> finishJob(job, worker, outcome),
        failure -> finishJob(job, worker, new Outcome<>(null, failure)));
  }

  private <T> void finishJob(Job<T> job, Worker worker, Outcome<T> outcome) {
    Client client = job.client;
    long nowNanos = loop.getMonotonicNanos();
    idleWorkers.push(worker);
    runningJobs.remove(job);
    client.runningJobs.remove(job);
    client.account.addWorkerNanos(nowNanos - job.startNanos);
    client.virtualNanos += nowNanos - job.startNanos;
    if (!job.isCancelled && outcome.isStopped()) {
      job.stoppedRunNanos = job.getTotalRunNanos(nowNanos);
      addWaitingJob(job);
    } else if (!job.isCancelled) {
      job.callback.accept(outcome);
    }
    removeIfIdle(client);
    startJobs();
  }

  private void removeIfIdle(Client client) {
    if (client.waitingJobs.isEmpty() && client.runningJobs.isEmpty()) {
      clients.remove(client.account, client);
    }
  }

  private void preemptJob() {
    isPreemptionScheduled = false;
    Job<?> waiting = findNextJob();
    if (waiting != null
        && waiting.client.runningJobs.isEmpty()
        && runningJobs.size() == threadCount) {
      long nowNanos = loop.getMonotonicNanos();
      Job<?> longest =
          Collections.max(
              runningJobs, Comparator.comparingLong(job -> job.getTotalRunNanos(nowNanos)));
      if (nowNanos - longest.startNanos > MIN_RUN_NANOS + 2 * waiting.stoppedRunNanos) {
        longest.shouldStop = true;
      }
    }
    startJobs();
  }
}
