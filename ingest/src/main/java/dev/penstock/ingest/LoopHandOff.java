package dev.penstock.ingest;

import dev.penstock.client.protocol.Transport;
import dev.penstock.runtime.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries requests from one I/O thread to the event loop, and their answers back, in order and a
 * cycle's worth at a time. If the I/O thread is the loop, a request is appended at once.
 */
final class LoopHandOff {
  private final EventLoop loop;
  private final EventExecutor ioThread;

  /** Confined to the I/O thread. */
  private List<Runnable> requests = new ArrayList<>();

  /** Confined to the event loop. */
  private List<Runnable> answers = new ArrayList<>();

  LoopHandOff(EventLoop loop, EventExecutor ioThread) {
    this.loop = loop;
    this.ioThread = ioThread;
  }

  /** Runs {@code task} on the event loop. Called on the I/O thread. */
  void addRequest(Runnable task) {
    if (loop.tryRunNow(task)) {
      return;
    }
    requests.add(task);
    if (requests.size() == 1) {
      Transport.tryExecute(ioThread, this::submitRequests);
    }
  }

  /**
   * Runs {@code task} on the I/O thread, after the loop's queued tasks: records reach their sinks
   * before their sources are answered. Called on the event loop.
   */
  void addAnswer(Runnable task) {
    answers.add(task);
    if (answers.size() == 1) {
      loop.schedule(0, this::submitAnswers);
    }
  }

  private void submitRequests() {
    List<Runnable> submitted = requests;
    requests = new ArrayList<>();
    loop.execute(() -> submitted.forEach(Runnable::run));
  }

  private void submitAnswers() {
    List<Runnable> submitted = answers;
    answers = new ArrayList<>();
    Transport.tryExecute(ioThread, () -> submitted.forEach(Runnable::run));
  }
}
