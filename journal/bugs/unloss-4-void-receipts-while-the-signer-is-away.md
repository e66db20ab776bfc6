# unloss-4: a backup gave void receipts while its signer was away

**Found by** an attempt from outside to break the fix of [unloss-1](unloss-1-a-backup-with-undone-blocks.md).

**How it showed.** In version 5, that backup started without its signer, and served its undone blocks.

**Cause.** Only the signer's answer had the folder checked, and peers that H12 ignores still counted as speaking to it.

**Fix, test and cost** are those of [unloss-2](unloss-2-a-damaged-record-at-the-signer.md).
