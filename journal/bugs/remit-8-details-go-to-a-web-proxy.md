# remit-8: the travel rule's details go to a web proxy

**Found** by a test of the connector from outside.

**How it showed.** With `http_proxy` set, the proxy got names and accounts in the clear, and its answer became a firm's final refusal.

**Cause.** All outgoing calls took the environment's proxy, also without TLS and to loopback.

**Fix.** Only an `https://` call beyond loopback takes it, as a tunnel. Proposals and all three webhooks share that rule, in `outgoing.rs`.

**Test.** `no_call_without_tls_goes_to_a_web_proxy`.

**Cost.** An `http://` webhook that only a proxy could reach needs TLS or a direct route.
