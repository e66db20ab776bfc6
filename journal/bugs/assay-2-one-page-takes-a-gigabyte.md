# assay-2: one page of 4 MB took a connector to 1.4 GiB

**Found by** a test of the core and its clients from outside.

**How it showed.** A validator answered `GetPages` with two million empty results. The connector's memory rose from 56 to 1,420 MiB.

**Cause.** The decoder counts the fields in nested lists before it allocates them. The messages that have such lists were named by hand, and two newer ones were missing.

**Fix.** The build derives that table from the definitions of the messages, to any depth.

**Test.** `a_message_that_hides_too_many_fields_in_a_nested_list_is_refused`.
