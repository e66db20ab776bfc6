# known-31, second half: the admin port had no login

Found by reading [the design of passes](../passes.md), and shown on a private local network.

**How it showed.** Whoever reached the port read every wallet, and could take turns at maintenance for ever. By default that was every user of the host,
every pod in the namespace `monitoring`, and any web page in a browser on the host or behind a tunnel: a form can post, and a site can point its name at loopback.

**Cause.** The port trusted its network.

**Fix.** Look-ups, receipts and turns take a login. Each start writes a new password into the data folder, so there is nothing to set up, and no backup holds a valid one.
It is HTTP's Basic scheme, which a browser keeps to one origin. Requests that name an origin, or that a browser marks as another site's, are refused even with it.
A network that is wholly on loopback stays open, as its API is, but not under a foreign host name.

**What lost.** A client's token or a member's pass would have served for look-ups, but neither should stop a validator. A check of the host name on every path would have broken scrapes through a proxy.
So metrics and the overview stay open. They show volumes by member, and no wallet.

**Tests.** `login::` in the node's tests, and `test_the_admin_port_shows_no_wallet_without_a_credential`, which was marked.

**Cost.** A script that takes turns needs `--netrc-file`. Without it, it gets 503 and the reason, and not 401: a script may take any other status as leave to stop.
