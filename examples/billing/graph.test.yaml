tests:
  - name: continues across a rollover, and ignores a repeated read
    inputs:
      billing.reads:
        - {meter: m-1, time: "2026-03-02T08:00:00Z", register: 99999900}
        - {meter: m-1, time: "2026-03-02T08:15:00Z", register: 150}
        - {meter: m-1, time: "2026-03-02T08:15:00Z", register: 150}
    outputs:
      billing.intervalTable:
        - {intervalStart: "2026-03-02T08:00:00Z", wh: 250, estimated: false, version: 1}

  - name: estimates a gap across midnight, and corrects both days after the backfill
    inputs:
      billing.reads:
        - {meter: m-1, time: "2026-03-02T23:30:00Z", register: 1000}
        - {meter: m-1, time: "2026-03-03T00:15:00Z", register: 2000}
        - {meter: m-1, time: "2026-03-03T00:00:00Z", register: 1900}
    outputs:
      billing.intervalTable:
        - {intervalStart: "2026-03-02T23:30:00Z", wh: 333, estimated: true, version: 1, change: 333}
        - {intervalStart: "2026-03-02T23:45:00Z", wh: 333, estimated: true, version: 1, change: 333}
        - {intervalStart: "2026-03-03T00:00:00Z", wh: 334, estimated: true, version: 1, change: 334}
        - {intervalStart: "2026-03-02T23:30:00Z", wh: 450, estimated: true, version: 2, change: 117}
        - {intervalStart: "2026-03-02T23:45:00Z", wh: 450, estimated: true, version: 2, change: 117}
        - {intervalStart: "2026-03-03T00:00:00Z", wh: 100, estimated: false, version: 2, change: -234}
      billing.dailyTable:
        - {windowStart: "2026-03-02T00:00:00Z", wh: 666, version: 1, partial: false}
        - {windowStart: "2026-03-02T00:00:00Z", wh: 783, version: 2, partial: false}
        - {windowStart: "2026-03-02T00:00:00Z", wh: 900, version: 3, partial: false}
        - {windowStart: "2026-03-03T00:00:00Z", wh: 100, version: 1, partial: true}
