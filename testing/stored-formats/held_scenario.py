"""Pipelines with backlogs around windows, sorts and shared sinks, for write_archive.py ."""

# The archive stores this address, and nothing listens there until the backlogs are collected.
SINK_ADDRESS = ("127.0.0.2", 18411)
MAX_DURATION = "3650d"
BATCH_MINUTES = 22
INGESTOR = {"kind": "ingestor", "key": "key", "partitions": 2, "schema": {"key": "string", "time": "timestamp", "amount": "int"}}
SORT = [{"sort": {"time": "time", "lateness": "10m", "idleTimeout": MAX_DURATION}}]
COUNTER = [{"state": {"total": {"initial": 0, "update": "state.total + amount"}}}, {"set": {"total": "state.total"}}]
# The register is the minute of the reading's time, so it rises in time order.
RESAMPLE = [
    {"set": {"register": "(amount + 1 - 2 * (amount % 2)) % 50"}},
    {"resample": {"time": "time", "every": "5m", "counter": "register", "rollover": 50, "as": "used", "correctFor": "1h"}},
    {"drop": ["time", "register", "amount"]},
]
TOTALS = {"time": "intervalStart", "size": "20m", "correctFor": "3650d", "idleTimeout": MAX_DURATION}
CORRECTED_WINDOW = [{"window": {**TOTALS, "aggregates": {"amount": {"sum": "change"}}}}]
PAUSED_NODES = [name + ".step0" for name in ("paused", "paused-sort", "paused-chain", "paused-merged", "removed")]
PAUSED_NODES += ["paused-inner.step1", "paused-state.step1", "paused-corrected.step0"]
# Each has a second ingestor.
MERGED_PIPELINES = ["merged", "paused-merged", "paused-state"]


def build_window(size, aggregates=None):
    aggregates = {"amount": {"sum": "amount"}, **(aggregates or {})}
    return [{"window": {"time": "time", "size": size, "lateness": "2m", "idleTimeout": MAX_DURATION, "aggregates": aggregates}}]


def build_emitter(inputs, path):
    return {"kind": "emitter", "inputs": inputs, "sink": {"type": "http", "url": "http://{}:{}/{}".format(*SINK_ADDRESS, path)}}


def build_graph(phase):
    """Phase 2 edits the labels. Phase 3 also edits two windows, removes one, and moves or renames emitters."""
    edited_window = build_window("10m", {"highest": {"max": "amount"}} if phase == 3 else None)
    chain = [build_window("5m"), build_window("20m"), None]
    chains = {
        "stalled": [edited_window],
        "paused": [edited_window],
        "sorted": [SORT],
        "counted": [SORT, COUNTER],
        "paused-sort": [SORT, COUNTER],
        "chain": chain,
        "paused-chain": chain,
        "paused-inner": chain,
        "merged": [build_window("10m")],
        "paused-merged": [build_window("5m"), COUNTER, build_window("20m")],
        "paused-state": [build_window("10m"), COUNTER],
        "resampled": [RESAMPLE],
        "corrected": [RESAMPLE, CORRECTED_WINDOW],
        "paused-corrected": [RESAMPLE, CORRECTED_WINDOW],
        "keyed": [None, build_window("10m")],
        "removed": [build_window("10m")] if phase < 3 else [],
    }
    nodes = {}
    for name, steps_by_junction in chains.items():
        nodes[name + ".in"] = INGESTOR
        previous = "in"
        for index, steps in enumerate(steps_by_junction):
            node = {"kind": "junction", "steps": steps} if steps else {"kind": "relay", "durability": "replicated"}
            nodes[f"{name}.step{index}"] = {**node, "inputs": [previous]}
            previous = f"step{index}"
        nodes[name + ".label"] = {"kind": "junction", "inputs": [previous], "steps": [{"set": {"label": str(phase)}}]}
        nodes[name + ".out"] = build_emitter(["label"], "moved" if (name, phase) == ("paused", 3) else name)
    for name in MERGED_PIPELINES:
        nodes[name + ".other"] = INGESTOR
        nodes[name + ".step0"]["inputs"] = ["in", "other"]
    nodes["keyed.step0"] = {"kind": "relay", "inputs": ["in"], "key": "key", "partitions": 2}
    nodes["sorted.both"] = build_emitter(["in", "step0"], "both")
    # Phase 2 edits this emitter, and nothing upstream of it.
    nodes["stalled.direct"] = {**build_emitter(["step0"], "direct"), "onReject": "retry" if phase == 1 else "deadLetter"}
    nodes["shared.in"] = INGESTOR
    nodes["shared.first"] = nodes["shared.second"] = build_emitter(["in"], "shared")
    nodes["shared.redirected"] = build_emitter(["in"], "shared" if phase == 3 else "redirected")
    nodes["shared.label"] = {"kind": "junction", "inputs": ["in"], "steps": [{"set": {"label": str(phase)}}]}
    nodes["shared.reprocessed"] = build_emitter(["label"], "shared" if phase == 3 else "reprocessed")
    return nodes


def list_batch_requests(batch_index):
    """Returns one request for each ingestor. The times of each pair of minutes are swapped."""
    requests = []
    for node_id, node in build_graph(1).items():
        if node["kind"] == "ingestor":
            minutes = range(batch_index * BATCH_MINUTES, (batch_index + 1) * BATCH_MINUTES)
            keys = "xy" if node_id.endswith(".other") else "abcd"
            records = [{"key": key, "time": 1_700_000_000 + (minute ^ 1) * 60, "amount": minute} for minute in minutes for key in keys]
            requests.append({"path": f"/v1/ingestors/{node_id}/records", "body": records})
    return requests


def apply_phase(cluster, phase):
    operations = [{"op": "put", "node": node_id, "definition": node} for node_id, node in build_graph(phase).items()]
    options = {"allowReorder": True, "redirectBacklog": False}
    cluster.call_api("/v1/changes", {"id": f"held-{phase}", "operations": operations, **options})


def send_requests(cluster, requests):
    for request in requests:
        cluster.call_api(request["path"], request["body"])


def fill_cluster(cluster):
    for phase in (1, 2, 3):
        apply_phase(cluster, phase)
        if phase == 1:
            send_requests(cluster, list_batch_requests(0))
            cluster.wait_until_drained(PAUSED_NODES)
            send_requests(cluster, [{"path": f"/v1/nodes/{node_id}/pause", "body": {}} for node_id in PAUSED_NODES])
        send_requests(cluster, list_batch_requests(phase))
    cluster.run_command("backlog", "redirect", "shared.redirected", "--allow-reorder", "--id-suffix=/redirected")
    cluster.run_command("backlog", "reprocess", "shared.reprocessed", "--allow-reorder", "--id-suffix=/reprocessed")
    cluster.wait_until_drained(["stalled.step0", "sorted.step0", "counted.step1", "chain.step2", "merged.step0"])
    cluster.wait_until_drained(["resampled.step0", "corrected.step1", "keyed.step1"])


def list_continuation_requests():
    resumes = [{"path": f"/v1/nodes/{node_id}/resume", "body": {}} for node_id in PAUSED_NODES]
    return list_batch_requests(4) + resumes + list_batch_requests(5)
