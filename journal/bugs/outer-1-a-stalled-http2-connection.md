# outer-1: a stalled HTTP/2 connection was kept for ever

**Found** by a test with nginx before a webhook and a firm.

**How it showed.** One of nginx's two workers hung. For the 130 s that were watched, no call got through, although the other worker served every new connection.

**Cause.** Under HTTP/2 a timeout ends only its stream, and the connection stays in the pool. Another crate had turned HTTP/2 on.

**Fix.** The connector calls in HTTP/1.1, where a timeout closes the connection. Pings would have needed a feature that the project does not ask for, and would miss a proxy that answers them while its calls hang.

**Tests.** `a_webhook_is_not_called_in_http_2`. With nginx, the remittance was paid after 11 s, and the webhook went on after 32 s.

**Cost.** One connection for each call under way, so up to 512 to a firm.
