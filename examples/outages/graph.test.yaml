tests:
  - name: reports a silent meter once, and its return
    inputs:
      outages.heartbeats:
        - {meter: m-1, time: "2026-03-02T08:00:00Z", _ingestTime: "2026-03-02T08:00:00Z"}
        - {meter: m-2, time: "2026-03-02T08:00:00Z"}
        - {meter: m-1, time: "2026-03-02T08:08:00Z", _ingestTime: "2026-03-02T08:08:00Z"}
        - {meter: m-1, time: "2026-03-02T08:16:00Z", _ingestTime: "2026-03-02T08:16:00Z"}
        - {meter: m-1, time: "2026-03-02T08:24:00Z", _ingestTime: "2026-03-02T08:24:00Z"}
        - {meter: m-2, time: "2026-03-02T08:24:00Z"}
    outputs:
      outages.meterAlerts:
        - {meter: m-2, silent: true, time: "2026-03-02T08:00:00Z"}
        - {meter: m-2, silent: false, time: "2026-03-02T08:24:00Z"}
  - name: counts each meter of a feeder once, also across a minute
    inputs:
      outages.gasps:
        - {meter: m-1, feeder: harbor, time: "2026-03-02T08:00:45Z"}
        - {meter: m-7, feeder: mill, time: "2026-03-02T08:00:50Z"}
        - {meter: m-7, feeder: mill, time: "2026-03-02T08:00:52Z"}
        - {meter: m-8, feeder: mill, time: "2026-03-02T08:00:55Z"}
        - {meter: m-2, feeder: harbor, time: "2026-03-02T08:01:10Z"}
        - {meter: m-3, feeder: harbor, time: "2026-03-02T08:01:40Z"}
        - {meter: m-9, feeder: mill, time: "2026-03-02T08:01:40Z"}
    outputs:
      outages.feederAlerts:
        - {feeder: harbor, windowStart: "2026-03-02T08:00:45Z", meters: 3}
