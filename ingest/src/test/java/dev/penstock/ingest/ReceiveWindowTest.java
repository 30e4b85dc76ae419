package dev.penstock.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A receive window with room for one frame. */
class ReceiveWindowTest {
  private final AdmissionWindow window = AdmissionWindow.createFairWindow(1);
  private final List<Request> admitted = new ArrayList<>();

  private final class Request extends AdmissionWindow.Ticket {
    Request(long sizeBytes) {
      super(sizeBytes);
    }

    @Override
    void onAdmitted() {
      admitted.add(this);
    }
  }

  @Test
  void admitsALiveFrameBeforeWaitingBackfills() {
    for (int index = 0; index < 100; index++) {
      addRequest(1_000_000);
    }
    Request live = addRequest(20_000);

    window.release(admitted.getLast(), false);

    assertThat(admitted).hasSize(2).endsWith(live);
  }

  @Test
  void admitsALargeFrameOnceAnotherConnectionHasSentAsManyBytes() {
    addRequest(20_000);
    Request large = addRequest(1_000_000);

    for (int index = 0; index < 50; index++) {
      addRequest(20_000);
      window.release(admitted.getLast(), false);
    }

    assertThat(admitted).hasSize(51).endsWith(large);
  }

  private Request addRequest(long sizeBytes) {
    Request request = new Request(sizeBytes);
    if (window.tryAdmit(request)) {
      request.onAdmitted();
    }
    return request;
  }
}
