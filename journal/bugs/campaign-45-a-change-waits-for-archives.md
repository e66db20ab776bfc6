# campaign-45: a change of members waits for archives, and then for restores

**No fault of the product: the check was wrong.** Two of 695 coded seeds on the release failed: "a change is stuck: 1 of the next committee's members are not ready". The limit is 40 s. Payments went on.

    tidewater-lab sim --validators 7 --seeds 44000029 --wide --coded
    tidewater-lab sim --validators 4 --seeds 44000206 --wide --coded

**How it showed.** In both, most archives are out of reach for 20 s while the change is pending. A member of a coded network is ready only once its archive holds its pieces, and the first seed's newcomer was whole 1.5 s after the outage.
But the seeds also wipe and restore members in turn, each as soon as all are whole again. The next turn came 1.5 s later, and the change was still pending when its 40 s ended. Both seeds hold with `--without archive-outages`.

**Cause.** An amendment needs a quorum whose history is whole (G10), and a member without its archive is not whole (A6). So it must wait, or a newcomer could replace the last copy. The check is for a change "that is possible", but counted those 20 s.

**Both changes end,** even while the wipes go on. With the check's clock stopped during the outage, and nothing else changed:

| seed | drafted | archives away | in force | of the 40 s | later amendments |
|---|--:|--:|--:|--:|---|
| 44000029 | 16.2 s | 20 s | 60.4 s | 24 s | two, in 10 and 12 s |
| 44000206 | 27.4 s | 19 s | 79.6 s | 33 s | two, in 5 s each |

The rest is the wipes. Each begins within 0.1 s of the last one's end, and an amendment waits for every member unless the operators go without it.

**The check now.** A pending amendment's time stands still while fewer than a quorum can reach their archives. It does not begin again, as it does after other hindrances, and the operators give nothing up. A reviewer found that it stood still for changes of keys too, and for a draft that was not accepted yet. It no longer does. The campaign's mark is gone.
