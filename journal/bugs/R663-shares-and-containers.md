# R663: commands failed on shares and in containers, and FAT showed their secrets

**Fixed.** Commands and peers exited with a bare system error where directories cannot be synced, files cannot be locked, `/tmp` is read-only or a file is mounted by itself.
On FAT they wrote keys that every user could read.

**Fix.** [Each step](../shares-and-containers.md) is now left out, or refused with its remedy.

**Tests.** `TestCommandsWorkOnSharesAndInContainersOrSayWhatToDo`, `TestAPeerRunsOnSharesAndInContainersOrSaysWhatToDo` and `TestASecretIsRefusedOnlyWhereEveryUserCouldReadIt`.
