# wild-9: forked Python workers read each other's answers

**How it showed.** A client was used and then forked, as gunicorn and Celery do. Of 180 payments, 1 to 4 took over 3 s, and some raised `Unavailable`. No false answer was seen, since each is verified.

**Cause.** The children shared the parent's sockets. A lock that a background thread held at the fork would also have stayed locked for good.

**Fix.** Whatever owns a pool or a lock makes it through `in_each_process`, which makes it again in each child. A follower's open stream is left to the parent.
The child keeps the old objects alive, since closing a pool takes that pool's lock. Comparing the process id at each call would have mended only the sockets.

**Tests.** `test_forks.py`. One finds every lock of the SDK's objects, and forks while another thread holds them all, so a new lock cannot be forgotten.
