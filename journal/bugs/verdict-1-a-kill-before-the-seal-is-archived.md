# verdict-1: `audit --config` failed a healthy member after a kill

**Found by** a test from outside, once. With kills aimed at the second after a cut, 30 of 96 audits failed.

**How it showed.** "The audit is incomplete", since the archive "lacks its newest seal". A snapshot of that moment, which is a sound backup, failed too.

**Cause.** Since [powercut-3](powercut-3-an-audit-passes-a-stale-archive.md), the archive must have the folder's newest seal. But the archiver looks for new ones only once a second.

**Fix.** The archive may be one seal behind, if it also ends before that cut. The audit then says where it ends, and to keep the folder, as after any crash.
It still fails an archive that is two behind, or has lost the seal under an ending.
At first it also failed any archive without a seal, and so a kill in the second after a network's first seal. Such an archive now counts as one seal behind cut 0.

**Test.** `a6_a_crash_before_the_newest_seal_is_archived_fails_no_audit`.

**Cost.** An archive that was away for just one cut gets that warning, and no longer exit code 1. The stop still fails then.
