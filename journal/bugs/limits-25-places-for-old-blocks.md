# limits-25: one stranger could take all 256 places for signing old blocks

**How it showed.** By reading. After a handover, everybody else's old receipts then had to wait. The stranger's requests also filled the list in which damage is reported for repair.

**Cause.** The places went to whoever came first, and nothing recorded who had asked.

**Fix.** A read carries its client. One client alone may still use every place. When they run out, the one that holds the most gives way, and strangers give way to credentials. Clients' requests have a list of their own, with the same rule.

**Tests.** `h8_the_greediest_reader_of_old_blocks_gives_way_and_strangers_give_way_to_credentials`, `h8_an_old_block_is_signed_again_in_the_name_of_the_client_that_reads_it`.

**Cost.** Credentials that want 256 blocks at once leave strangers none. The work on a block that gives way is wasted.

**What we rejected.** A fixed quota for each client. It would slow a lone auditor, and a few addresses would still fill the places.
