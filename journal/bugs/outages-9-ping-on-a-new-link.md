# outages-9: the answer to the ping on a new link was ignored

**How it showed.** By reading the fix of [outages-7](outages-7-pongs-of-an-earlier-process.md), and then in a script. A validator that had started waited up to 400 ms longer to end its handshake.
A peer whose link had come back counted as silent for up to one more ping interval.

**Cause.** That fix remembered only the regular pings. The first of those is lost at a start, since no link is up yet.

**Fix.** The newest ping on each link is remembered too. It is not put among the 256, which a peer could then flush by connecting again and again.

**Test.** `s6_the_answer_to_the_ping_on_a_new_link_counts`.

**Cost.** None.

**Review,** by reading only. A greeting counts only for its own peer, and is forgotten with the process and the epoch, so no earlier process's answer can end a handshake. Nothing was found.
