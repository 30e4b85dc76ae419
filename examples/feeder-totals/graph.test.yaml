tests:
  - name: sums the meters of each feeder
    inputs:
      grid.meters:
        - {meter: m-1, time: "2026-03-02T08:00:00Z", wh: 250}
        - {meter: m-3, time: "2026-03-02T08:00:00Z", wh: 70}
        - {meter: m-2, time: "2026-03-02T08:05:00Z", wh: 400}
        - {meter: m-1, time: "2026-03-02T08:20:00Z", wh: 10}
        - {meter: m-3, time: "2026-03-02T08:20:00Z", wh: 20}
    outputs:
      grid.planning:
        - {feeder: harbor, wh: 650, recordCount: 2, partial: false}
        - {feeder: mill, wh: 70, recordCount: 1, partial: false}
        - {feeder: mill, wh: 20, recordCount: 1, partial: true}
        - {feeder: harbor, wh: 10, recordCount: 1, partial: true}
