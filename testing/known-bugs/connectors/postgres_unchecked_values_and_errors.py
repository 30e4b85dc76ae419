#!/usr/bin/env python3
"""With onReject: deadLetter, a value that its column would change, or that makes a trigger raise an exception, must be rejected.

--control uses the forms that the sink recognizes.
"""
from harness import *

CASES = [('interval hour to minute', '01:02:03', None), ('interval day', 'PT36H', None), ('interval(0)', '700 ms', None),
         ('timestamp', '20260101 100000+02', None), ('timestamp', 'Fri Jan 8 10:00:00 2027 +0200', None),
         ('date', '2026-01-01t10:00:00z', None), ('text', 'a', '45000'), ('text', 'a', 'U0001')]
CONTROL_CASES = [('interval(0)', '00:00:00.7', None), ('timestamp', '2026-01-01T10:00:00+02', None), ('text', 'a', 'P0001')]


def main():
    postgres, cluster, cases = Postgres(), Cluster(1), CONTROL_CASES if IS_CONTROL else CASES
    for index, (column_type, value, sql_state) in enumerate(cases):
        postgres.run_sql(f'CREATE TABLE t{index} (_id text PRIMARY KEY, meter text, value {column_type})')
        if sql_state:
            postgres.run_sql(f"CREATE FUNCTION f{index}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF new.value = 'a' THEN "
                             f"RAISE EXCEPTION 'invalid' USING ERRCODE = '{sql_state}'; END IF; RETURN new; END$$; "
                             f'CREATE TRIGGER t BEFORE INSERT ON t{index} FOR EACH ROW EXECUTE FUNCTION f{index}()')
        cluster.commit_change({f'p{index}.in': {'kind': 'ingestor', 'key': 'meter', 'schema': {'meter': 'string', 'value': 'string'}},
                               f'p{index}.out': {'kind': 'emitter', 'inputs': ['in'], 'onReject': 'deadLetter', 'sink': postgres.create_sink(f't{index}')}})
        cluster.send_records(f'p{index}.in', [{'meter': 'm1', 'value': value}])
    is_all_rejected = wait_until(lambda: all(cluster.list_dead_letters(f'p{index}.out') for index in range(len(cases))), 10)
    for index, case in enumerate(cases):
        print(case, f"stored={postgres.run_sql(f'SELECT value FROM t{index}')!r}", f"letters={len(cluster.list_dead_letters(f'p{index}.out'))}")
    return not is_all_rejected


run_main(main)
