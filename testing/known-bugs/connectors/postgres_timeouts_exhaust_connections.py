#!/usr/bin/env python3
"""A PostgreSQL sink that replaces its connection after a timeout must not use up the database's connections.

The synchronous standby is absent for 25 s, max_connections is 12 and the sink has timeout=1s. --control uses timeout=60s.
"""
from harness import *


def main():
    cluster, postgres = Cluster(1), Postgres()
    for statement in ('CREATE TABLE readings (_id text PRIMARY KEY, meter text)', 'ALTER SYSTEM SET max_connections = 12', "ALTER SYSTEM SET synchronous_standby_names = 'absent'"):
        postgres.run_sql(statement)
    postgres.process.send_signal(signal.SIGINT)
    postgres.process.wait()
    postgres.start()
    cluster.commit_change({'p.in': {'kind': 'ingestor', 'key': 'meter', 'schema': {'meter': 'string'}},
                           'p.out': {'kind': 'emitter', 'inputs': ['in'], 'sink': postgres.create_sink('readings', timeout='60s' if IS_CONTROL else '1s')}})
    cluster.send_records('p.in', [{'meter': 'm1'}])
    session_counts = []
    for _ in range(25):
        time.sleep(1)
        try:
            session_counts.append(int(postgres.run_sql("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'penstock'")))
        except RuntimeError as error:
            require('too many clients' in str(error), str(error))
            print(f'sessions: {session_counts}, then: {str(error).strip()[-40:]}')
            return True
    print(f'sessions: {session_counts}')
    return False


run_main(main)
