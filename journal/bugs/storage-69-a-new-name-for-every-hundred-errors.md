# storage-69: a store that gave no new object back was filled with copies

**How it showed.** In the review of [storage-66](storage-66-looking-and-storing-are-two-steps.md), whose fix caused it, and then in a test. A store took segments and gave its stamp, but every read of a new object failed, as when those go to cold storage at once.
One segment was stored under ten names in 1,000 tries, and there was no end to that.

**Cause.** A name counts as taken after 100 errors, and a repeated put now looks at its own object too. Only an object that read back changed called for a trial before the next name.

**Fix (W13).** So does one that we have stored and cannot read. A restart still costs one more name.

**Test.** `w13_nor_does_one_that_gives_an_error_for_every_new_object_use_up_more_names`, which failed before.

**Cost.** One `.trial` object.

**Review.** Nothing was found, by reading. A name that another folder has taken still needs no trial, and the trial never touches a name that is read later.
