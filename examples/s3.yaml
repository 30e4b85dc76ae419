# Archives readings as Parquet, in one directory for each day of their event time. Create the bucket
# first, and put the secret access key in the file s3-secret-key of the servers' secrets directory.
# Query it with DuckDB:
#
#   SELECT day, meter, sum(kwh) FROM (
#     SELECT * FROM read_parquet('s3://lake/readings/**', union_by_name = true, filename = true)
#     QUALIFY row_number() OVER (PARTITION BY _id ORDER BY parse_filename(filename) DESC) = 1
#   ) GROUP BY ALL;
pipelines:
  lake:
    nodes:
      meters:
        kind: ingestor
        key: meter
        schema: {meter: string, time: timestamp, kwh: double, voltage: double}
      archive:
        kind: emitter
        inputs: [meters]
        format: parquet
        sink:
          type: s3
          endpoint: "http://127.0.0.1:8333"
          bucket: lake
          prefix: "readings/day={time:yyyy-MM-dd}"
          rollAfter: 5m
          accessKeyId: penstock
          secretAccessKey: {file: s3-secret-key}
