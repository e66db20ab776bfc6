-- Readers then hold up no writer.
PRAGMA journal_mode = WAL;
-- Random references touch pages all over an index: keep 64 MB of them, and copy them back seldom.
PRAGMA cache_size = -65536;
PRAGMA wal_autocheckpoint = 16384;
PRAGMA temp_store = MEMORY;
