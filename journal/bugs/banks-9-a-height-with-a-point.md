# banks-9: one liar made Python's statements fail

**Found** by a test of the clients from outside.

**How it showed.** A validator wrote the closing height as `123.0`, and no statement of a closed period could be read.

**Cause.** `123.0 == 123`, so the float was taken, and went into every URL.

**Fix.** The height must be a whole number.

**Test.** `test_a_closing_height_with_a_point_is_not_believed`.

**Cost.** None.
