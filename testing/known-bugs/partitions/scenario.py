"""A pipeline with a recording sink, for scenarios without server faults."""
import itertools, os, sys, threading, time, traceback, uuid
import harness

SCHEMA = {"meter": "string", "feeder": "string?", "n": "int", "t": "timestamp"}
COUNTER = [{"state": {"count": {"initial": 0, "update": "state.count + 1"}}}, {"set": {"count": "state.count"}}]


def define_ingestor(partitions, **properties):
    return {"kind": "ingestor", "key": "meter", "partitions": partitions, "schema": SCHEMA, **properties}


def define_junction(inputs, steps, **properties):
    return {"kind": "junction", "inputs": inputs.split(), "steps": steps, **properties}


def define_relay(inputs, **properties):
    return {"kind": "relay", "inputs": inputs.split(), **properties}


def expect_equal(label, actual, expected):
    assert actual == expected, f"{label}: actual={str(actual)[:400]} expected={str(expected)[:200]}"


class Pipeline:
    def __init__(self, cluster, sinks, name):
        self.cluster, self.sinks, self.name, self.numbers, self.receipts, self.log = cluster, sinks, name, itertools.count(), {}, []

    def define_emitter(self, inputs, sink="", **properties):
        return {"kind": "emitter", "inputs": inputs.split(), "sink": self.sinks.define_http_sink(self.name + sink), **properties}

    def apply_nodes(self, properties={}, **nodes):
        return self.cluster.apply_change({f"{self.name}.{n}": d for n, d in nodes.items()}, **properties)

    def send_records(self, count=100, ingestor="i", override=lambda n: {}):
        """Sends to 10 meters in 3 feeders. Event time advances by one second for each 10 records."""
        records = [{"meter": f"m{n % 10}", "feeder": f"f{n % 10 % 3}", "n": n, "t": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(1_600_000_020 + n // 10)), **override(n)} for n in itertools.islice(self.numbers, count)]
        self.receipts.update(zip((r["n"] for r in records), self.cluster.send_records(f"{self.name}.{ingestor}", records)))

    def call_node(self, node, path, method="POST", **body):
        result = self.cluster.send_request(method, f"/v1/nodes/{self.name}.{node}{path}", {"id": str(uuid.uuid4()), **body} if method == "POST" else None)
        self.log.append(f"{node}{path} {body} -> {str(result)[:500]}")
        return result

    def replay_records(self, node="e", **body):
        while (result := self.call_node(node, "/replay", **body))[0] == 200 and result[1].get("next"):
            body["next"] = result[1]["next"]
        return result

    def set_mode(self, mode, sink=""):
        self.sinks.modes[self.name + sink] = mode

    def list_rows(self, sink=""):
        return list({row["_id"]: row for row in self.sinks.list_rows(self.name + sink)}.values())

    def wait_for_rows(self, count, sink="", timeout=20):
        harness.wait_until(lambda: len(self.list_rows(sink)) >= count, timeout)
        time.sleep(1.5)
        expect_equal("row_count", len(self.list_rows(sink)), count)
        return self.list_rows(sink)


def run_scenarios(scenarios):
    """Runs each (function, *arguments) whose label contains a command-line argument. Exits 1 on a failed assertion, and 2 on a harness error."""
    exit_codes, slots = [0], threading.Semaphore(8)
    with harness.Cluster(1, 3, True, "-Xmx1g") as cluster:
        sinks = harness.SinkServer()

        def run_scenario(index, function, *arguments):
            pipeline, label = Pipeline(cluster, sinks, f"p{index}"), f"{function.__name__}{arguments}"
            if sys.argv[1:] and not any(text in label for text in sys.argv[1:]):
                return
            with slots:
                try:
                    print(f"ok p{index} {label} {function(pipeline, *arguments) or ''}\n", end="", flush=True)
                except Exception as error:
                    exit_codes.append(1 if isinstance(error, AssertionError) else 2)
                    print(f"FAILED p{index} {label} line {traceback.extract_tb(error.__traceback__)[1].lineno}: {error!r:.700}" + "".join("\n    " + line for line in pipeline.log[-3:]), flush=True)
        threads = [threading.Thread(target=run_scenario, args=(index, *scenario)) for index, scenario in enumerate(scenarios)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    sys.exit(1 if 1 in exit_codes else max(exit_codes))
