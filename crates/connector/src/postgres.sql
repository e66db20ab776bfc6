-- Every query here finds a few rows by their keys. A plan is kept from when the tables were empty, and
-- would go on reading all of them.
SET enable_seqscan = off;
SET enable_hashjoin = off;
SET enable_mergejoin = off;
SET jit = off;
-- A copy that is frozen or cut off must not keep its locks from the others.
SET idle_in_transaction_session_timeout = '10s';
SET statement_timeout = '15s';
-- A pooler keeps this with its client. So it shows when that has been lent another server process.
SELECT set_config('application_name', left(current_setting('application_name'), 50) || ' #' || pg_backend_pid(), false);
