# lastpay-1: gateways of two builds paid the same repeats

**Found by** an attempt from outside to break the fix of cashier-3.

**How it shows.** A gateway of a33a3976 and a newer one got the same 150 payments at once, one of them without UETRs. All were paid twice, in one of two rounds. No control ran.

**Cause, by reading.** That fix hashes fewer terms, so the two builds' announcements do not match.

**Closed without a fix.** a33a3976 was never a release, and only releases are supported. The changelog has all gateways upgraded together.
