package dev.penstock.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.ControlHistory.ResourceSample;
import dev.penstock.bench.history.Resource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrendTest {
  @Test
  void findsTheOneServerThatLeaksAndIgnoresWarmUp() {
    List<ResourceSample> samples = new ArrayList<>();
    for (int time = 0; time < 60; time++) {
      samples.add(new ResourceSample(time, "large", Resource.HEAP, 900));
      samples.add(new ResourceSample(time, "leaking", Resource.HEAP, 40 + 2 * time));
      samples.add(new ResourceSample(time, "large", Resource.DISK, 100 * Math.min(time, 20)));
    }
    ControlHistory control =
        new ControlHistory(
            "soak", 1, 0, 0, 60, true, 1, 1, List.of(), List.of(), null, null, samples, List.of(),
            List.of());

    assertThat(Trend.listTrends(control, _ -> Distribution.of(List.of())))
        .extracting(Trend::resource, Trend::server, Trend::flat)
        .containsExactly(
            tuple(Resource.HEAP, "leaking", false),
            tuple(Resource.DISK, "large", true),
            tuple(Resource.MEDIAN_LATENCY, "", null),
            tuple(Resource.TAIL_LATENCY, "", null));
  }
}
