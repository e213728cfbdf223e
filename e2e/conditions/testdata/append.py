"""Appends to one Delta table with two writers for each endpoint, and checks that no commit is lost."""

import sys
from concurrent.futures import ThreadPoolExecutor

import pyarrow
from deltalake import CommitProperties, DeltaTable, QueryBuilder, write_deltalake

TABLE, COMMITS = "s3://box/table", 8
endpoints = sys.argv[1:] * 2


def options(writer):
    return {"AWS_ENDPOINT_URL": endpoints[writer], "AWS_ALLOW_HTTP": "true"}


def append(writer, number):
    write_deltalake(
        TABLE,
        pyarrow.table({"number": [number]}),
        mode="append",
        storage_options=options(writer),
        commit_properties=CommitProperties(max_commit_retries=len(endpoints) * COMMITS),
    )


def work(writer):
    for commit in range(COMMITS):
        append(writer, writer * COMMITS + commit)


append(0, -1)
with ThreadPoolExecutor(len(endpoints)) as pool:
    list(pool.map(work, range(len(endpoints))))

table = DeltaTable(TABLE, storage_options=options(0))
# After to_pyarrow_table, the interpreter can abort as it exits.
rows = QueryBuilder().register("t", table).execute("select number from t").read_all()
numbers = sorted(rows["number"].to_pylist())
assert numbers == list(range(-1, len(endpoints) * COMMITS)), numbers
assert table.version() == len(endpoints) * COMMITS, table.version()
