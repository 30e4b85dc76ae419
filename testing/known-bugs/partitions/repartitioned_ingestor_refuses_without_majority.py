#!/usr/bin/env python3
"""whole-8: while no control server is reachable, an ingestor whose partitions were once edited refuses HTTP requests. The pipelines partitions2_* are the control."""
from scenario import *

with harness.Cluster(3, 3, False, "-Xmx512m") as cluster:
    sinks, outcomes = harness.SinkServer(), {}
    record = {"meter": "m", "n": 0, "t": "2020-01-01T00:00:00Z"}
    # A "used" pipeline gets a request at every data server after its last edit.
    for counts, mode, usage in itertools.product(("2", "12", "21", "41", "2341", "2342"), ("ok", "fail"), ("unused", "used")):
        name = f"partitions{counts}_sink{mode}_{usage}"
        p = Pipeline(cluster, sinks, name)
        p.set_mode(mode)
        for count in counts:
            p.apply_nodes(i=define_ingestor(int(count)), e=p.define_emitter("i"))
            p.send_records()
        for server in cluster.data_names if usage == "used" else []:
            cluster.send_records(name + ".i", [record], server=server)
        outcomes.update({(name, server): None for server in cluster.data_names})
    time.sleep(10)
    for name in cluster.control_names:
        cluster.kill_server(name)
    time.sleep(5)

    def retry_request(name, server):
        def post_record():
            outcomes[name, server] = cluster.post_records(name + ".i", [record], producer=server, sequence=1, server=server)
            return outcomes[name, server][0] == 200
        harness.wait_until(post_record, 30, interval=1)
    threads = [threading.Thread(target=retry_request, args=key) for key in outcomes]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    for key, (status, document) in outcomes.items():
        if status != 200:
            print(key, status, document)
    print(sum(status == 200 for status, _ in outcomes.values()), "of", len(outcomes), "requests were accepted")
sys.exit(int(any(status != 200 for status, _ in outcomes.values())))
