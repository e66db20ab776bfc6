# A manual, and a specification

## The problem

A trial as a new user, and a review of the design, found the same faults in the documents of 5a038357. Two thirds of the README were bug ids, and it had no install step and no sample of a payment.
`docs/` had grown to 375 kB in 27 pages, in which tasks and numbered rules alternated. No page said who issues money, how it gets in or out, or what a bank without a validator does.
Recovery from a loss was spread over two pages, as paragraphs of exceptions.

## The options

| option | verdict |
|---|---|
| Write a new manual beside the old pages | No. Each fact would stand twice, and the tests that run the pages' commands would cover only one copy. |
| Move both into `docs/manual` and `docs/spec` | No. Alerts, unit files and `node.toml` name the operator's pages, and installed copies of those would point nowhere. |
| **Leave the manual in `docs/`, and move the rules to `docs/spec`** | Kept. Sections moved whole, so that no limit or reason was lost. Only recovery and the admin port's answers were written anew, as steps and tables. |

The changelog lost its list of features, which the README has, and the lines that asked nothing of a user. The known issues have their own file. A check keeps the README's copy of the worst ones exact.

## The first pass missed its aim

The aim for the manual was 80 kB, without the pages on performance and compatibility. Moving whole sections left 110 kB, and the corridor made that 120. The changelog was still 29 kB, since it had the steps from four earlier builds.
Each page had kept its exceptions, in ever shorter sentences. That saved bytes, and made them harder to read.

## The second pass

We wrote each page anew, and asked of every sentence whether a reader must act on it in the usual case. If not, it moved to the specification, and the page links to it.

| kB | before | after |
|---|--:|--:|
| the manual | 120 | 73 |
| the specification | 271 | 310 |

So only 8 kB were repeats, and the rest has moved. The specification has four new pages: the process, the special cases of an accepted loss, resources, and the protocol's words.
Governance hardly shrank, since a test runs all of its procedures. In the manual, *key* now means only a cryptographic key, and the idempotency key is the *reference*.

To see that no fact was lost, a script listed each old sentence whose words no new paragraph had. Of the 55 that it listed, we put eight back.

### What a trial found

Before that, we followed the pages on a ceremony's network of four, with separate signers and private reads. We minted and paid, ran a connector without a validator, backed up, restored and wiped a member, lost an archive and a mark, and accepted a loss. No answer was wrong.
The tests run the pages on `localnet`, whose reads are open, and they do not read the prose. So they had missed these:

| the manual said | but |
|---|---|
| To accept a loss, stop the validators, and then get the newest handover's hash from `governance status`. | With the validators stopped, that prints only what this client has saved, which may be an older handover. The two steps changed places. |
| `audit --validator 2`, `supply`, and `balance` with an address | On a real network, each needs a pass. |
| A movement's `customer` | A debit has it too, and it is then the other bank's customer. |
| `governance wait` after a change of keys | It can take ten minutes. The examples first lower that interval. |

We did not try TLS with a real authority, a bucket, PostgreSQL or an HSM in that trial.
