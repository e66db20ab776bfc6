# storage-6: an archived object that had been cut short was never repaired

**Seen** on real nodes: an acked transfer stayed "behind" although every peer had it.

**Cause.** An object store refuses a range that starts beyond the end. That error counted as "may pass", so no damage was noted.

**Fix.** When a range fails, the archive asks for the object's size, and gives no bytes if the range starts at or beyond it. Other errors stay as they were.

**Test:** `a_range_that_runs_past_an_object_s_end_is_cut_short`, with a folder and with an S3 server. **Cost:** one more request after a failed one.
