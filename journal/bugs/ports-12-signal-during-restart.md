# ports-12: a validator that restarted itself could lose a SIGTERM, and failed to restart after an upgrade

**How it showed.** A SIGTERM in the moment of a restart on a snapshot was ignored. After the program's file had been replaced, the restart ended with "No such file or directory".

**Cause.** The handlers still caught signals when nobody listened any more, and the new run forgot them. The restart ran the program by its path, which then ends in " (deleted)".

**Fix.** Before the restart, signals get their default action back, and the process exits if one has come. If the path leads nowhere, it runs `/proc/self/exe`, which is the same version.

**Tests.** `a_signal_that_nobody_was_waiting_for_prevents_the_new_run` and `a_program_whose_file_is_gone_starts_again`. Each fails without its half of the fix. Both forms of the first proof pass.

**Cost.** One small dependency, `signal-hook`. After such a restart `ps` calls the process `exe`, unless it shows the whole command.
