# golive-9: a file of pesos was paid in dollars

**Found by** a rehearsal of going live, by the manual.

**How it showed.** A wallet had dollars and pesos. A file without a `currency` column paid 17,050.00 USD, and passed its totals. A peso bank's `statement` was empty and "Proven complete".

**Cause.** `--currency` was USD by default in every command.

**Fix.** One module decides, by what the command does.

| command | without `--currency` |
|---|---|
| `send`, `hold`, `pay-file`, `wallet open` | USD, or the network's only currency. Exit code 2 if the wallet has had or issues another. We first chose the wallet's only one: see [teller-5](teller-5-a-file-in-dollars-was-paid-in-pesos.md) |
| `wallet seize`, `freeze`, `thaw` | the only one that the key's wallet issues |
| `statement`, `follow`, and changes of a wallet | USD, or the network's only currency. Exit code 2 if the wallet has accounts, and none in that |
| other reads | USD, or the network's only currency. Their answers name it |

A read does not choose the wallet's only currency. `follow` would change its meaning on the day that the wallet got a second one, and a script would take pesos for dollars.
A default only on networks with one currency would have been simpler, but it breaks every script that pays from a wallet of dollars, and the README's first command.

**Test.** `no_money_moves_in_a_currency_that_nobody_has_named`.

**Cost.** On a network with several currencies, a command without the option first confirms one balance for each. So a `send` without a reference then needs a quorum before it signs, and waits for one as long as its order would.
Our first version gave up at once, and refused a `balance` in dollars of a wallet with pesos. Eight existing tests showed both.
