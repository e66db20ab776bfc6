# payer-10: Python's `submit_many` hung for ever in a worker thread

**Found** by a test of the clients from outside.

**How it showed.** A program started a thread that paid 10,000 orders, and let its main thread end. It paid 2,978, printed nothing, and still hung after 100 s. A plain read in such a thread raised `RuntimeError`.

**Cause.** A `ThreadPoolExecutor` takes no work once the main thread has ended, although the program goes on. The dispatcher died, and the caller waited for room in its queue.

**Fix.** The SDK uses plain threads everywhere (`_threads.py`). A dispatcher that dies for any cause empties its queue, so the caller gets the error. The same program now pays all 10,000.

**Tests.** `test_a_worker_goes_on_after_the_main_thread_has_ended`, `test_submit_many_ends_if_no_thread_can_be_started_for_a_group`.

**Cost.** One new thread for each group of 150. Reads already made new threads.
