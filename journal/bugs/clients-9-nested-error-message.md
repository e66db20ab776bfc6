# clients-9: one liar made Python's reads raise `RecursionError`

**How it showed.** An error whose `message` was a list nested 970 deep ended `balance`, `lookup` and `follow_wallet`.

**Cause.** The message went into `CallFailed` unchecked. A worker thread could just parse it, and the caller's deeper stack could not print it.

**Fix.** Only a string is taken, and cut to 500 characters, as now in Java too. `untrusted` also catches `RecursionError`. It costs nothing.

**Test.** `test_an_error_message_of_nested_lists_fails_over`.
