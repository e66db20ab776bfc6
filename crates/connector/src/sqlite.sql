-- Readers then hold up no writer.
PRAGMA journal_mode = WAL;
-- Keep 64 MB of pages. The log is begun anew at 256 MB, if it has not been by then.
PRAGMA cache_size = -65536;
PRAGMA wal_autocheckpoint = 65536;
PRAGMA temp_store = MEMORY;
