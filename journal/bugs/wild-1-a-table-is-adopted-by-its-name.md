# wild-1: the connector's first start emptied the bank's own tables

**Found** by a test that set the connector up as a bank would, on a PostgreSQL database that other programs use.

**How it showed.** Tables named `webhooks` and `bookmarks` went from 500 rows to none, and `orders` gained a column. Nothing was logged.

**Cause.** `CREATE TABLE IF NOT EXISTS` adopted them, and later steps emptied, altered or dropped them by name. On SQLite the stamps also took `user_version` of any file, and the journal's mode was changed.

**Options.** Refusing our names only when there is no `feed` leaves two holes: a bank's own `feed`, and an upgrade of b1e7e849's database, whose next step empties a `webhooks` that it never had.
A list of names in the code would have to be kept in step with the SQL. A prefix on every table needs a migration, and still trusts a name.

**Fix.** One check comes before any change. It runs the steps on an empty SQLite database in memory, and so learns each name with the columns that it has ever had.
A table with such a name must have such columns, and must stand beside our `feed`. A SQLite file without that feed must have no table at all.

**Tests.** The three in `foreign_tables.rs`.

**Cost.** A database in which an earlier release has adopted a bank's table is refused until the two are parted. A start amid a restore, before `feed` is there, is refused too: it used to spoil the restore.
