# admitted-17: calls waited in turn behind a hung signer, in Rust

**Found** by a test of the known issues on real processes.

**How it showed.** Four calls of a connector got 503 after 30, 60, 90 and 120 s.

**Cause.** The 30 s began only once a call had the signer. Reading the code gave two more of the kind. A batch started its items in one sequence, so one wallet's hung signer held up other wallets' later items. And a wallet with a key file and an HSM waited for the HSM where the file was enough.

**Fix.** `Signer::resident` counts the wait for its lock. In the connector, see [the queue](../a-queue-before-each-signer.md). A batch starts each wallet's items by themselves, and a key in memory passes the queue by. The rows of `pay-file` share one wait too.

**Tests.** `all_calls_behind_a_hung_signer_end_and_their_jobs_are_dropped`, with 1,000 calls, and `a_hung_signer_holds_up_no_other_wallets_items_of_a_batch` and `the_rows_of_a_file_share_one_wait_for_a_hung_signer`. On real processes all four calls ended after 30 s.

**Cost.** One hang of 30 s leaves the rest of that wallet's batch or file `pending`, where it failed one order before.
