# guards-2: strangers that were new each time kept out a light client with a token

**How it showed.** It was a lead: beside strangers that opened a new connection from loopback for each request, 17% of a light token's tries were paid. Many addresses can do the same.

**Cause.** Under overload, a client may go further into the reserve the less it has had lately (D1). A new stranger has had nothing, so such strangers filled all of it. The token, which came again and again, was the busiest client.

**Fix.** Strangers leave the last quarter of the reserve to credentials, and a credential is measured against all strangers together.
To make all of loopback one client lost on paper: a light stranger behind a local proxy would then be refused with the heavy ones.

**Test.** `d1_strangers_that_are_new_each_time_do_not_keep_out_a_light_credential`.

**Cost.** A light stranger has three quarters of the reserve that it had.
