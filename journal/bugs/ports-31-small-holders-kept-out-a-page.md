# ports-31: many small holders of memory kept out a large page

**How it showed.** In the review of [ports-16](ports-16-strangers-share.md). While 1,900 addresses held 96 KiB each, another stranger was refused 128 KiB.

**Cause.** Only a stranger that held more than the newcomer would was turned out.

**What failed.** We once let a newcomer turn out whoever held more than it did so far. Its page got room, but then it held the most, and the next small request turned it out.

**Fix.** Only old memory counts in who gives way, and as many go as the page needs. Age is counted in bytes handed out, and not in seconds. So at most half of the memory is ever new, however fast attackers come again.
At first a newcomer also turned out its equal, which an older test caught. Such a one is still refused.

**Test.** `many_addresses_with_a_little_memory_each_leave_room_for_a_page`, which was marked. It now also shows that the page outlasts later requests.

**Cost.** While the strangers' memory is full, one page can turn out several small holders. A reader that leaves its page untaken while 48 to 96 MiB go to others is then the first to go.
