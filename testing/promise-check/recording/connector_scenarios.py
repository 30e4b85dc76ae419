"""Scenarios with Mosquitto, Kafka and PostgreSQL."""

import json
import random
import threading
import time
from collections.abc import Iterator
from functools import partial

from history import REJECTION_DIVISOR, Json, get_destination
from recording.brokers import Brokers
from recording.context import Context
from recording.ingestor_scenarios import IngestorScenario
from recording.kafka_client import KafkaClient
from recording.mqtt_client import MqttClient
from recording.proxy import Proxy
from recording.scenario import Scenario, Task, define_ingestor, define_junction, generate_filter, generate_marker

KAFKA_PARTITION_COUNT = 2


class BrokerScenario(IngestorScenario):
    """Reads the broker's topic "in" and writes its topic "out"."""

    source: Json
    sink: Json

    def generate_ingestor(self) -> Json:
        return define_ingestor(random.randint(1, 3)) | {"source": self.source}

    def generate_nodes(self) -> dict[str, Json]:
        return super().generate_nodes() | {"out": {"kind": "emitter", "inputs": ["mark"], "sink": self.sink}}

    def edit_graph(self) -> None:
        if random.random() < 0.8:
            super().edit_graph()
            return
        ingestor = self.pipeline.nodes["in"]
        self.pipeline.require_change({"in": define_ingestor(ingestor["partitions"])})
        time.sleep(random.uniform(0, 3))
        self.pipeline.require_change({"in": ingestor}, random.choice([[], ["in"]]))

    def start_consumer(self, messages: Iterator[bytes]) -> None:
        def record_messages() -> None:
            for message in messages:
                self.context.history.write_delivery(
                    self.pipeline.name, get_destination(self.sink), [json.loads(message)]
                )

        threading.Thread(target=record_messages, daemon=True).start()


class Mqtt(BrokerScenario):
    name = "mqtt"

    def __init__(self, context: Context, brokers: Brokers) -> None:
        super().__init__(context)
        self._port = brokers.start_mosquitto()
        self._proxy = Proxy(context.network, self._port)
        host = context.network.host
        self.source = {"type": "mqtt", "address": f"{host}:{self._proxy.port}", "topics": ["in"]}
        self.source |= {"identity": ["k", "n"], "clientId": "source"}
        self.sink = {"type": "mqtt", "address": f"{host}:{self._port}", "topic": "out", "allowNoSubscriber": True}
        # Creates the source's session, so that the broker queues messages from the first one on.
        MqttClient(self._port, "source", "in").close()
        self.start_consumer(MqttClient(self._port, "consumer", "out").receive_messages())

    def edit_graph(self) -> None:
        if random.random() < 0.3:
            self._proxy.drop_client_traffic(random.uniform(1, 6))
            time.sleep(0.3)
        super().edit_graph()

    def list_tasks(self) -> list[Task]:
        publish = partial(MqttClient(self._port, "publisher").publish_message, "in")
        return [self.run_edits, partial(self.create_source().publish_messages, publish, 0.05)]


class Kafka(BrokerScenario):
    name = "kafka"

    def __init__(self, context: Context, brokers: Brokers) -> None:
        super().__init__(context)
        self._port = brokers.start_kafka()
        connection = {"type": "kafka", "brokers": [f"{context.network.host}:{self._port}"]}
        self.source = connection | {"topics": ["in"]}
        self.sink = connection | {"topic": "out", "compression": "none"}
        for topic in ("in", "out"):
            KafkaClient(self._port, topic).create_topic(KAFKA_PARTITION_COUNT)
        for partition in range(KAFKA_PARTITION_COUNT):
            self.start_consumer(KafkaClient(self._port, "out").receive_messages(partition))

    def list_tasks(self) -> list[Task]:
        tasks: list[Task] = [self.run_edits]
        for partition in range(KAFKA_PARTITION_COUNT):
            publish = partial(KafkaClient(self._port, "in").publish_message, partition)
            tasks.append(partial(self.create_source().publish_messages, publish, 0))
        return tasks


class Postgres(Scenario):
    name = "postgres"
    is_timed = False

    def __init__(self, context: Context, brokers: Brokers) -> None:
        super().__init__(context)
        port = brokers.start_postgres()
        self._run_sql = partial(brokers.run_sql, port)
        self._sink = {"type": "postgres", "address": f"{context.network.host}:{port}", "table": "readings"}
        self._sink |= {"database": "postgres", "username": "writer"}
        self._run_sql(
            "CREATE TABLE readings (_id text UNIQUE, _revision bigint, k text, n bigint, m bigint,"
            f" v bigint CHECK (v % {REJECTION_DIVISOR} <> 0), position bigint GENERATED ALWAYS AS IDENTITY);"
            " CREATE USER writer; GRANT INSERT, SELECT ON readings TO writer"
        )

    def generate_nodes(self) -> dict[str, Json]:
        return {
            "in": define_ingestor(),
            "mark": define_junction("in", generate_filter(), generate_marker("m")),
            "out": {"kind": "emitter", "inputs": ["mark"], "sink": self._sink, "onReject": "deadLetter"},
        }

    def record_final_state(self) -> None:
        super().record_final_state()
        lines = self._run_sql("SELECT to_jsonb(readings) - 'position' FROM readings ORDER BY position").splitlines()
        self.context.history.write_delivery(
            self.pipeline.name, get_destination(self._sink), list(map(json.loads, lines))
        )
