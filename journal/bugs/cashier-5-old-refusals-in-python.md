# cashier-5: Python's outbox repeats old refusals (open)

**Found by** a test of the clients from outside. It has no fix or test yet.

**How it shows.** For the same order, the outbox gave two old refusals again after their cause had been corrected. The tester traced that to `_request.py`.
