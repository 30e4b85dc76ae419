# Merges three existing feeds, and reports their voltage sags.
#
# The Kafka topics have the registered schemas reading.avsc and reading.proto, and the meter as each message's key.
# The gateways publish lines like those of gateways.ndjson, which also works as a file:
#   penstock send feeds.gateways gateways.ndjson
pipelines:
  feeds:
    nodes:
      households:
        kind: ingestor
        key: meter
        schema: {meter: string, time: timestamp, wh: int, voltage: double}
        format: avro
        source:
          type: kafka
          brokers: ["127.0.0.1:9093"]
          topics: [households]
          keyField: meter
          tls: true
          clientCertificate: {file: client.crt}
          clientKey: {file: client.key}
          schemaRegistry: {url: "https://127.0.0.1:8081", username: penstock, password: {file: registry-password}}
      industry:
        kind: ingestor
        key: meter
        schema: {meter: string, time: timestamp, wh: int, voltage: double}
        format: protobuf
        source:
          type: kafka
          brokers: ["127.0.0.1:9093"]
          topics: [industry]
          keyField: meter
          tls: true
          clientCertificate: {file: client.crt}
          clientKey: {file: client.key}
          schemaRegistry: {url: "https://127.0.0.1:8081", username: penstock, password: {file: registry-password}}
      gateways:
        kind: ingestor
        key: meter
        schema: {meter: string, time: timestamp, wh: int, voltage: double}
        options: {recordsPath: readings}
        source:
          type: mqtt
          address: "127.0.0.1:8883"
          topics: ["gateways/+"]
          identity: [meter, time]
          tls: true
          clientCertificate: {file: client.crt}
          clientKey: {file: client.key}
      sags:
        kind: junction
        inputs: [households, industry, gateways]
        steps:
          - filter: voltage < 207.0
      alarms:
        kind: emitter
        inputs: [sags]
        sink: {type: http, url: "http://127.0.0.1:9000/sags"}
