"""One pipeline `north` on a new cluster, with the emitter `billing` and a recording sink."""
from harness import *

TIMED_SCHEMA = {"meter": "string", "wh": "int", "time": "timestamp"}
START_SECONDS = 1699999200


def define_price(input_name, price):
    return define_junction([input_name], [{"set": {"wh": f"wh * {price}"}}])


def define_filter(input_name, condition):
    return define_junction([input_name], [{"filter": condition}])


def define_window_step(**properties):
    return {"window": {"time": "time", "size": "1m", "idleTimeout": "1h", "aggregates": {"wh": {"sum": "wh"}}, **properties}}


class Pipeline:
    def __init__(self, cluster, sink, name="north"):
        self.cluster, self.sink, self.name = cluster, sink, name

    def define_emitter(self, input_name, path="billing", **properties):
        return define_emitter([input_name], self.sink.get_url(f"/{self.name}/{path}"), **properties)

    def apply_nodes(self, reset_names=(), properties=None, **definitions):
        """Puts each definition, deletes each node whose definition is None, and returns the revision."""
        operations = [{"op": "put", "node": f"{self.name}.{name}", "definition": definition, "resetState": name in reset_names}
                      if definition else {"op": "delete", "node": f"{self.name}.{name}"} for name, definition in definitions.items()]
        return self.cluster.get_result("POST", "/v1/changes", {"id": uuid.uuid4().hex, "operations": operations, **(properties or {})})["revision"]

    def send_readings(self, *readings, ingestor="meters", delay_seconds=1):
        """Sends readings of one meter. Each is wh, or (wh, seconds after START_SECONDS)."""
        self.cluster.send_records(f"{self.name}.{ingestor}", [
            {"meter": "m1", "wh": reading[0], "time": format_time(START_SECONDS + reading[1])} if isinstance(reading, tuple)
            else {"meter": "m1", "wh": reading} for reading in readings])
        time.sleep(delay_seconds)

    def run_replay(self, from_revision, *options, emitter="billing"):
        """Returns whether the command exits with 0, which only an exact replay does."""
        start = ["--from-revision", from_revision] if from_revision else []
        return self.cluster.run_logged("replay", f"{self.name}.{emitter}", *start, "--rebuild-state", *options, "--yes").returncode == 0

    def list_values(self, field):
        """Returns the field of the last copy of each id, sorted."""
        return sorted(record[field] for record in self.sink.get_latest_records(f"/{self.name}/billing").values())

    def compare_values(self, is_exact_replay, field, expected_values):
        values = self.list_values(field)
        return is_exact_replay and values != expected_values, f"exact={is_exact_replay} {field}={values} expected={expected_values}"

    def wait_for_guard(self, revision, create_records):
        """Sends create_records(round_index) until the guard ends, and returns its document."""
        for round_index in range(1, 300):
            guard = self.cluster.get_guard(revision)
            if guard["state"] != "watching":
                log_message("Guard:", guard["state"], guard.get("reason"))
                return guard
            self.cluster.send_records(f"{self.name}.meters", create_records(round_index))
            time.sleep(0.3)
        raise HarnessError(f"The guard of revision={revision} has not ended")


def run_pipeline_case(run_case):
    def run_on_cluster():
        with Cluster() as cluster:
            return run_case(Pipeline(cluster, Sink()))
    run_main(run_on_cluster)
