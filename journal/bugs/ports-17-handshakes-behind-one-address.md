# ports-17: a stranger's TLS handshakes keep out a token at the same address

**Still open.** It is [mended for an API without TLS](ports-16-strangers-share.md#ports-17).

**How it showed.** By reading, and now on sockets. While a stranger opens 200 connections a second, none of 40 new connections with a token from its address is served within a second.

**Cause.** An address may have 44 handshakes a second. The token comes after the handshake, so the limit cannot tell who is calling.

**What we tried.** We built a reserve of 1,000 handshakes a second, for all addresses that are over their limit. A connection that draws on it does not wait, and is closed unless its first request shows a token.
That is the rule that works without TLS. A stranger repeated one ClientHello for 8 s, while 40 clients with a token connected from its address.
Each row is one run of a development build with a stand-in backend, on a core that other work kept busy.

| certificate | flood, a second | served within 1 s: now | with the reserve | share of the core: now | with the reserve |
|---|--:|--:|--:|--:|--:|
| Ed25519 | 200 | 0 | 40 | 5% | 7% |
| Ed25519 | 800 | 0 | 40 | 10% | 22% |
| Ed25519 | 3,000 | 0 | 24 | 14% | 27% |
| RSA, 4,096 bits | 800 | 0 | 29 | 18% | 49% |

**Why we took it out.** It only moves the threshold, and one Python process crossed the new one. And with an RSA certificate one address kept the API's thread so busy that it accepted only 225 connections a second.
That thread serves every client. Today a flood harms only new connections from its own address, so the reserve would make a small bug into a larger one.

**Why no other limit can do it.** Until the validator has signed, a client with a token sends nothing that a stranger at its address cannot send. So any rule turns away the same part of both, or pays for all handshakes.
A fix must change what clients send first, such as a proof of the token in the ClientHello. That is a new protocol for all three SDKs, and curl could not speak it. Tickets for resuming TLS would help only clients that have been here before. We built neither.

**What an operator can do.** Give clients with a token an address of their own, or end TLS at a proxy.

**Test.** `a_strangers_tls_handshakes_leave_a_credential_at_its_address_a_way_in`, which is expected to fail.

**From many addresses** the same cause costs CPU. Each address may open its 44 connections a second, and no common limit can tell them from a token's. That is what is left of [ports-37](ports-37-a-connection-for-each-call.md).
