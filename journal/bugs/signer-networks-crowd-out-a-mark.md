# Eight other networks crowd out a signer's mark

**Found by** reading the signer for the roots of other bugs.

**How it showed.** A caller with `validator.key` had one timeout signed in each of eight made-up networks. The true network's mark was then lost, the reply named that loss, and the caller could reset it.
S10 says that no request lowers a mark that is not lost.

**Cause.** The signer kept eight marks, and dropped the least recently used.

**Fix.** It drops none, and refuses to sign in a ninth network.

**Test.** `s10_keys_have_a_mark_in_each_network_and_no_caller_crowds_one_out`. It replaces the test which asserted that the oldest mark is dropped.

**Cost.** Keys that have signed in eight networks cannot found a ninth.
