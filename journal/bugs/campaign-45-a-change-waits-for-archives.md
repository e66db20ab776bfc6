# campaign-45: a change of members waits for archives, and then for restores

**Open, and traced only in part.** Two of 695 coded seeds on the release failed: "a change is stuck: 1 of the next committee's members are not ready". The limit is 40 s. Payments went on.

    tidewater-lab sim --validators 7 --seeds 44000029 --wide --coded
    tidewater-lab sim --validators 4 --seeds 44000206 --wide --coded

**How it showed.** In both, most archives are out of reach for 20 s while the change is pending. A member of a coded network is ready only once its archive holds its pieces, and the first seed's newcomer was whole 1.5 s after the outage.
But the seeds also wipe and restore members in turn, each as soon as all are whole again. The next turn came 1.5 s later, and the change was still pending when its 40 s ended. Both seeds hold with `--without archive-outages`.

**What we do not know.** The simulator counts the outage as time in which the change was possible, so the check may be too strict. We did not show that these changes end once the turns do, and so left the check alone.

**Mark.** `coded-4` and `coded-7` in `scripts/campaigns/simulator-campaign`, only for seeds with such outages.
