-- Every query here finds a few rows by their keys. A plan is kept from when the tables were empty, and
-- would go on reading all of them.
SET enable_seqscan = off;
SET enable_hashjoin = off;
SET enable_mergejoin = off;
SET jit = off;
