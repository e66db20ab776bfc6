# Two processes with one key

An outside review of 77cd891 started a second process with a validator's key. Each new connection replaced the last, so the two cut each other off without end.
Neither stayed connected long enough to leave proof, and the peers showed only "cannot be reached".

The newest connection won for a reason: after a power loss the old one looks alive for 5 s, and that time counts against P6.

| option | verdict |
|---|---|
| The oldest connection wins | Every restart after a power loss would wait up to 5 s. |
| Ping the old connection, and let it stay if it answers | Every such restart would wait for a timeout, and we would need to choose one. |
| Keep both, so that they vote twice and leave proof | This turns an operator's mistake into a Byzantine fault on purpose. |
| Each process dials with a random id. The newest wins, until a replaced id comes back. | Built. A process that has ended never dials again, so no timer decides, and restarts are as fast as before. |

The first process loses its links once, until it dials again. The id is not signed for others to check, so it gives an alert and no proof. The guide promised proof, and we corrected it.

Only the side that is dialled checks. Two processes behind one load balancer, dialled by a member with a lower index, are not noticed by that member.
We tested this on real links with two members. We did not repeat the review's run with twins among 7 validators, in which receipts once stopped for 8 s.
