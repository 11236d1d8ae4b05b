"""Loads every change of a cluster into SQLite exactly once, however often it is killed.

    pip install clients/python
    python examples/load_sqlite.py 127.0.0.1:7101 changes.db

The feed gives a change at least once. The primary key drops the repeats, and each batch is
committed together with its cursor. Once anything has expired, begin `--after` an export's time.
"""

import argparse
import sqlite3

from quillmark import Client

SCHEMA = """
CREATE TABLE IF NOT EXISTS changes (
    account BLOB, time INTEGER, request_id BLOB, key BLOB, value BLOB, delta INTEGER, memo BLOB,
    PRIMARY KEY (account, time, request_id, key)
);
CREATE TABLE IF NOT EXISTS progress (id INTEGER PRIMARY KEY, cursor BLOB, watermark INTEGER);
-- Later rows may lack the other legs of their payments. In these the books balance.
CREATE VIEW IF NOT EXISTS complete AS
    SELECT changes.* FROM changes, progress WHERE time <= watermark;
"""


def load(client: Client, database: sqlite3.Connection, after: int, through: int | None) -> None:
    database.executescript(SCHEMA)
    saved = database.execute("SELECT cursor FROM progress").fetchone()
    for batch in client.follow(saved[0] if saved else after, through=through):
        rows = [
            (it.account, it.time, it.request_id, key, effect.value, effect.delta, it.memo)
            for it in batch.changes
            for key, effect in it.keys.items()
        ]
        with database:
            database.executemany("INSERT OR IGNORE INTO changes VALUES (?, ?, ?, ?, ?, ?, ?)", rows)
            progress = batch.cursor, batch.watermark
            database.execute("REPLACE INTO progress VALUES (1, ?, ?)", progress)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Loads the change feed into SQLite.")
    parser.add_argument("address")
    parser.add_argument("database")
    parser.add_argument("--after", type=int, default=0, help="the ledger time to begin at")
    parser.add_argument("--through", type=int, help="the ledger time to end at")
    arguments = parser.parse_args()
    with Client([arguments.address]) as client:
        load(client, sqlite3.connect(arguments.database), arguments.after, arguments.through)
