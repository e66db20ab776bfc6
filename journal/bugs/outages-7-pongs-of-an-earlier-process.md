# outages-7: a handshake could count answers that were meant for an earlier process

**How it showed.** By reading, in a review of the fix for ports-3, and then in a script. We did not build a fork from it. That also needs a lost mark (S8).

**Cause.** A pong counted if its time lay between the start and now. Since T3 and T4 a process can start at an old block's date and then jump to the present, so that this span holds all its predecessor's pings.

**Fix.** A pong counts only if it names, to the microsecond, one of this process's last 256 pings.

**Test.** `s6_an_answer_to_an_earlier_process_whose_time_was_later_does_not_count`.

**Cost.** An answer that takes over 100 s no longer counts.
