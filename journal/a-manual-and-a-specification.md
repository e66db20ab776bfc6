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

## What we missed

The aim for the manual was 80 kB. Without the pages on performance and compatibility it is about 110 kB. The guide and the page on governance are 32 kB of that, and much of them is commands that tests run.
The changelog is still 29 kB, since it has the steps from four earlier builds.
