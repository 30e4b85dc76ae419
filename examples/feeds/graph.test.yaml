tests:
  - name: reports the sags of every feed
    inputs:
      feeds.households:
        - {meter: h-1, time: "2026-03-02T08:00:00Z", wh: 120, voltage: 230.0}
        - {meter: h-2, time: "2026-03-02T08:00:00Z", wh: 310, voltage: 206.5}
      feeds.industry:
        - {meter: i-1, time: "2026-03-02T08:00:00Z", wh: 52000, voltage: 199.0}
      feeds.gateways:
        - {meter: m-2, time: "2026-03-02T08:00:00Z", wh: 90, voltage: 204.5}
    outputs:
      feeds.alarms:
        - {meter: h-2}
        - {meter: i-1}
        - {meter: m-2}
