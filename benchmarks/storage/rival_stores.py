"""The archive designs that lost. Each has `store` and `find`, and writes both listing indexes."""

import sqlite3
import struct
from pathlib import Path

import apsw
import apsw.sqlite_extra
import lmdb
import msgspec
import rocksdict

from keelhaul.jobs.row import Row
from keelhaul.storage.archive import Archive, index_buffer

encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Row).decode


class Unbuffered(Archive):
    """The archive, but each commit writes all its entries of the slot index."""

    def __init__(self, folder: Path):
        index_buffer._ROWS_A_TURN = 1
        super().__init__(folder)


class PlainSqlite:
    """Whole rows in one table, through the standard library. No checksums."""

    def __init__(self, folder: Path):
        self.db = self.connect(str(folder / "db"))
        for statement in (
            "PRAGMA journal_mode = WAL",
            "PRAGMA synchronous = FULL",
            "PRAGMA cache_size = -32768",
            "CREATE TABLE IF NOT EXISTS rows"
            " (id INTEGER PRIMARY KEY, slot, failed, tenant, at, row)",
            "CREATE INDEX IF NOT EXISTS by_slot ON rows (slot)",
            "CREATE INDEX IF NOT EXISTS by_time ON rows (failed, at)",
            "CREATE INDEX IF NOT EXISTS by_tenant ON rows (tenant, failed, at)",
        ):
            self.db.execute(statement).fetchall()

    def connect(self, path):
        return sqlite3.connect(path, isolation_level=None)

    def store(self, batches):
        values = [
            value
            for shard, rows, *_ in batches
            for r in rows
            for value in (
                shard << 48 | r.index,
                r.key_hash,
                r.failed,
                r.tenant,
                r.created_at,
                encode(r),
            )
        ]
        self.db.execute("BEGIN")
        for start in range(0, len(values), 6 * 504):
            chunk = values[start : start + 6 * 504]
            marks = ",".join(["(?,?,?,?,?,?)"] * (len(chunk) // 6))
            self.db.execute(f"INSERT INTO rows VALUES {marks}", chunk)
        self.db.execute("COMMIT")

    def find(self, key_hash):
        found = self.db.execute("SELECT row FROM rows WHERE slot = ?", (key_hash,)).fetchall()
        return decode(found[-1][0]) if found else None


class CheckedSqlite(PlainSqlite):
    """The same through apsw, with a checksum on each page."""

    def connect(self, path):
        apsw.sqlite_extra.load(apsw.Connection(":memory:"), "cksumvfs")
        db = apsw.Connection(path)
        db.reserve_bytes("main", 8)
        return db


def entries(batches):
    for shard, rows, *_ in batches:
        for row in rows:
            key = struct.pack(">BQ", shard, row.index)
            listed = struct.pack(">?d", row.failed, row.created_at) + row.job_id.encode()
            yield b"r" + key, encode(row)
            yield b"s" + row.key_hash, key
            yield b"t" + listed, key
            yield b"u" + row.tenant.encode() + listed, key


class Rocks:
    """RocksDB with Bloom filters, and rows in blob files so that compaction leaves them alone."""

    def __init__(self, folder: Path):
        options, table = rocksdict.Options(raw_mode=True), rocksdict.BlockBasedOptions()
        table.set_bloom_filter(10, False)
        options.set_block_based_table_factory(table)
        options.set_compression_type(rocksdict.DBCompressionType.none())
        options.set_write_buffer_size(32 << 20)
        options.set_enable_blob_files(True)
        options.set_min_blob_size(1024)
        self.db = rocksdict.Rdict(str(folder / "db"), options)
        self.durable = rocksdict.WriteOptions()
        self.durable.sync = True

    def store(self, batches):
        batch = rocksdict.WriteBatch(raw_mode=True)
        for key, value in entries(batches):
            batch.put(key, value)
        self.db.write(batch, self.durable)

    def find(self, key_hash):
        key = self.db.get(b"s" + key_hash)
        return key and decode(self.db[b"r" + key])


class Lmdb:
    """No checksums."""

    def __init__(self, folder: Path):
        self.db = lmdb.open(str(folder / "db"), map_size=1 << 36, readahead=False)

    def store(self, batches):
        with self.db.begin(write=True) as transaction:
            transaction.cursor().putmulti(entries(batches))

    def find(self, key_hash):
        with self.db.begin() as transaction:
            key = transaction.get(b"s" + key_hash)
            return key and decode(transaction.get(b"r" + key))
