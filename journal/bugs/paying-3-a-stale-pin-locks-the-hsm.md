# paying-3: a stale PIN was tried until the HSM locked

**Found by** a reading of the code.

**How it showed.** With a wrong PIN, every signature was one more login to SoftHSM. The connector asks for each request, and the SDKs for each pass.

**Cause.** `tidewater pkcs11` is a new process each time, and remembered nothing.

**Fix.** It notes the hash of a PIN that a token has refused, and never uses a token's last try. That covers every caller, also across restarts, which no limit in an SDK could.
It also ends itself after 35 s, since a caller kills only its shell, and a hung one kept the lock for all others. That has no test.
A test from outside found that one byte which is not UTF-8 made the whole note count as empty (payers-8). It is read as bytes.

**Test.** `a_pin_that_a_token_has_refused_is_not_tried_again`. SoftHSM never reports a last try, so that guard has not run.

**Cost.** A PIN that becomes right later needs the note deleted. Where the note cannot be written, one wrong PIN stops signing until somebody logs in with the token's own tool.
