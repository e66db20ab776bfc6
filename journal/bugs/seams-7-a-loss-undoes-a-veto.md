# seams-7: a veto that a loss had undone was never made again

**Found by** a test of the clients from outside.

**How it showed.** A folder vetoed a rejection of b1e7e849, a loss undid the veto, and the folder went on paying. When it was lost, however much later, the reference was paid.

**Cause.** The file `-kept` was believed for good. A connector looked only at its start.

**Fix.** From version 6 a loss begins a new epoch. The file names its epoch, and folders and connectors look again in each.

**Test.** `test_a_veto_that_a_loss_has_undone_is_made_again`. The connector's part has none.

**Cost.** One search of the folder after each handover.
