# Who may read what

## The problem

At 0ee91255, `curl` without a token read the whole log from any validator, so every salary was public. The docs said so, which made it no less a leak.
A bearer token could not simply be demanded. It is known to one validator, and a confirmed balance asks a quorum.

## Options

| option | verdict |
|---|---|
| Every operator lists every member's tokens | 100 files to keep in step, and a restart for each new client. |
| Client certificates | They do not pass a proxy that ends TLS, and say nothing about one wallet. |
| Sign each request, with the validator's name in it | Nothing can be replayed. But `curl` cannot do it, and an HSM would sign 100 times for one confirmed balance. |
| **A signed pass, shown as it is** | Chosen. One header, no state, and no change to consensus. |

A validator that replays a pass learns nothing, since it holds the whole ledger already. The price is a member that has left: it can use the passes that it has seen until they expire.
So the command's passes last 30 days by default, and those that the SDKs sign last two days at most.

## What we had not foreseen

- **"Open on loopback" would have leaked.** A validator behind a proxy listens on loopback too. Reads are open by default only if every member also *publishes* a loopback address. An old `localnet` folder thus stays open without a migration.
- **Paying needs a read.** K7 took the ledger's time from the issuer's balance, whose count shows how often it mints. The SDKs now read the all-zero wallet, which can have no account. They take the present height from it too, so only f+1 validators see a pass, and not a quorum.
- **Followers hid the refusal.** They pass over every error, as any validator may lie. A denial is now reported once a third of the validators have given it.
- **A former URL gets no pass,** as it gets no token (K4). Until a member answers at its published address, it counts as down for reads of wallets.
