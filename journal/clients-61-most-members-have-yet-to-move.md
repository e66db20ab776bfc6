# clients-61: no confirmed read while most members have published URLs and have not moved (open)

**How it shows.** Three members of four publish new client URLs, and all stay where they are. They answer at their former URLs, from which [no height is taken](clients-50-height-from-a-former-url.md). In a network of one, every move of the client URL does it.
Transfers need no confirmed read, unless the ledger's time is ahead (K7). It ends when f+1 members answer at their published URLs.

**Why it is open.** To believe those heights brings back a wrong answer, which is worse. A signature on the latest balance does not help, since whoever holds the URL can play back an older one.
It would take a signature on a challenge from the client, which is a new kind of statement in the API and all SDKs. We did not build that.

**The test** that is expected to fail is `k4_reads_are_confirmed_while_most_members_have_yet_to_move`.
