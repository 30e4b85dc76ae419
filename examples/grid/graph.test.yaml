tests:
  - name: sums the meters of each feeder
    inputs:
      grid.meters:
        - {meter: m1, time: "2026-03-02T08:00:00Z", wh: 100}
        - {meter: m9, time: "2026-03-02T08:00:00Z", wh: 7}
        - {meter: m2, time: "2026-03-02T08:00:00Z", wh: 150}
        - {meter: m9, time: "2026-03-02T08:30:00Z", wh: 0}
        - {meter: m1, time: "2026-03-02T08:30:00Z", wh: 0}
    outputs:
      grid.load:
        - {feeder: f2, wh: 7, partial: false}
        - {feeder: f1, wh: 250, kw: 1.0, recordCount: 2, partial: false}
        - {wh: 0, partial: true}
        - {wh: 0, partial: true}

  - name: a fast clock makes no other reading of the feeder late
    inputs:
      grid.meters:
        - {meter: m1, time: "2026-03-02T08:19:00Z", wh: 1, _ingestTime: "2026-03-02T08:14:00Z"}
        - {meter: m2, time: "2026-03-02T08:14:00Z", wh: 2}
    outputs: {"grid.load:late": []}

  - name: the loss waits for the meters
    inputs:
      grid.substation:
        - {feeder: f1, time: "2026-03-02T08:00:00Z", suppliedWh: 260, _ingestTime: "2026-03-02T08:15:00Z"}
        - {feeder: f1, time: "2026-03-02T08:30:00Z", suppliedWh: 0, _ingestTime: "2026-03-02T08:31:00Z"}
      grid.meters:
        - {meter: m1, time: "2026-03-02T08:00:00Z", wh: 100, _ingestTime: "2026-03-02T08:33:00Z"}
        - {meter: m2, time: "2026-03-02T08:00:00Z", wh: 150}
        - {meter: m1, time: "2026-03-02T08:30:00Z", wh: 0}
    outputs:
      grid.loss:
        - {feeder: f1, lossWh: 10, partial: false}
        - {lossWh: 0, partial: true}

  - name: the day on which the clocks go back has 25 hours
    inputs:
      grid.meters:
        - {meter: m1, time: "2026-10-24T22:00:00Z", wh: 1}
        - {meter: m2, time: "2026-10-25T22:45:00Z", wh: 2}
        - {meter: m1, time: "2026-10-26T00:00:00Z", wh: 4}
    outputs:
      grid.daily:
        - {windowStart: "2026-10-24T22:00:00Z", windowEnd: "2026-10-25T23:00:00Z", wh: 3, partial: false}
        - {wh: 4}

  - name: three meters of one transformer lose power across a minute's end
    inputs:
      outages.gasps:
        - {meter: m1, time: "2026-03-02T08:00:58Z"}
        - {meter: m1, time: "2026-03-02T08:00:58Z"}
        - {meter: m5, time: "2026-03-02T08:00:58Z"}
        - {meter: m3, time: "2026-03-02T08:01:01Z"}
        - {meter: m2, time: "2026-03-02T08:00:59Z"}
        - {meter: m4, time: "2026-03-02T08:02:30Z"}
    outputs:
      outages.alarms:
        - {transformer: t1, meter: m3}
