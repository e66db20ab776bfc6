# doors-2: a longer route counted as a full link

**How it showed.** A test of the fix of [limits-54](limits-54-old-blocks-fill-a-thin-link.md) from outside made the round trips over 150 ms longer. A refill of 177 MiB then took 26 to 39 s, against 6 to 9 s if they had been as long from the start.

**Cause.** The queue was the round trip beyond the shortest of the whole epoch. So the window stayed shut until the next handover.

**Fix.** After each pause, one probe goes ahead of the answers, and its round trip replaces all shortest ones. To forget them after a while lost on paper: on a full link, the next sample holds the queue too.

**Test.** `c4_a_route_that_has_become_longer_is_no_queue`. It failed before.

**Cost.** One more probe for each pause. A round trip of over 500 ms to the nearest peer still counts as a queue.
