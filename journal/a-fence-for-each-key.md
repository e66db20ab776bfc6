# A fence for each key

## The problem

Programs of `0ee91255` [paid a used reference again](bugs/admitted-20-the-first-release-paid-a-used-reference.md), from the very folder that had paid it. We cannot change them, so we looked for what they touch before they sign.
They make the folder, look for the reference's files `.1`, `.2` and so on, write a scratch file, link it to the last name, and read that. They list nothing, and need no answer from a validator.

## Options

| option | stops | why not |
|---|---|---|
| A rule of the ledger | all | Their transfers have the bytes of any plain fee. A wallet's setting against debits without claims would work, but is off until somebody thinks of it. |
| Put a file in the folder's place, and move the folder aside | all from this folder | It renames a user's folder, which may be a mount point, or hold keys and settings. Backups of the old name would silently be empty. |
| Take away the permission to write | all but the superuser | Containers mostly run as that. The gateway writes there too. |
| A file for each key, on every network | the folder's keys | At 40,000 payments a second, the folder would be full within minutes. |
| **The same, only where the old program can run** | the folder's keys | |

That release refuses a genesis with a parameter that it does not know, and each network since `b1e7e849` has been founded with `max_settings`. So new networks pay nothing.

The fence has the number 1, and there need be no file 0. The old programs count from 1, and find it. `a2ceeff6` counts from 0, and does not see it, unless the old release had stored an order under that key too.

Fences are hard links to one file, so they take a name and no inode. A failure to make one is no error, since the old program could not store its order either. That also gives a safe way to be rid of the cost: a folder that only `books` can be written in.

## What is left

A key that another folder pays after this one has first paid has no fence here. Nothing in a folder can stop an old program that is given another. The promise P3 still assumes that those programs are stopped, or that the wallet's key is replaced.

## Cost

On a network that `0ee91255` had founded, `pay-file` took 6.6 to 10.1 s for 50,000 rows, and 1.8 to 2.1 s before. That is 6,000 rows a second in place of 27,000. Those were development builds, four runs each in turn, on a shared and busy machine and disk.
One thread makes the links, and each costs about 70 µs of CPU. The repeat took 1.0 to 1.5 s, and 0.9 to 1.2 s before.

At first it took 13 to 17 s, since each batch synced every folder above. And one `send` took up to 270 ms beside 150,000 fences, since it listed the folder for earlier files. It now does that once, and takes 30 to 50 ms, as before.
