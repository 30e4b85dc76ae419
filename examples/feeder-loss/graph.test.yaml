tests:
  - name: counts a read that arrives after the switch for its former feeder
    inputs:
      grid.meters:
        - {meter: m-1, time: "2026-03-02T10:45:00Z", wh: 300}
        - {meter: m-3, time: "2026-03-02T10:45:00Z", wh: 200}
        - {meter: m-2, time: "2026-03-02T11:00:00Z", wh: 450}
        - {meter: m-2, time: "2026-03-02T10:45:00Z", wh: 500}
      grid.substation:
        - {feeder: harbor, time: "2026-03-02T10:45:00Z", feedWh: 832}
        - {feeder: mill, time: "2026-03-02T10:45:00Z", feedWh: 208}
        - {feeder: mill, time: "2026-03-02T11:00:00Z", feedWh: 468}
    outputs:
      grid.lossReport:
        - {feeder: mill, windowStart: "2026-03-02T10:45:00Z", meterWh: 200, lossWh: 8}
        - {feeder: mill, windowStart: "2026-03-02T11:00:00Z", meterWh: 450, lossWh: 18}
        - {feeder: harbor, windowStart: "2026-03-02T10:45:00Z", meterWh: 800, lossWh: 32}
