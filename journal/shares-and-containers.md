# Which steps of writing a file safety needs

**Problem.** Any refusal was fatal, with a bare system error, even of a step that was only a precaution. And one step that safety does need was never checked:
FAT ignores a file's mode, so a key there was readable by everyone. Every file operation of the commands and the peer was listed, and each got one of two answers.

| Step | If it is refused |
|---|---|
| A file with no name, or linking it in | a named draft, copied from it if need be |
| A hard link, so that one of two racing commands wins | look, then rename, as before |
| Owner and mode | carry on. A secret is refused if every user can read the result, and reach it through the directories above |
| A sync that the file system does not have | carry on, but for the store's files: a vote promises that they are on the disk. A sync that fails is always an error |
| The lock of a home, a store or a steward's directory | refuse: two holders could sign two things |
| The lock of an export | it guards only the file for resuming, so the export uses a nameless one |
| The lock of a shared draft | carry on, as before: a race loses a signature, which can be given again |
| Renaming over a mounted file | nothing to do if it would not change. A starting peer warns. Anything else is refused before it begins |
| A working file in `/tmp` | `/var/tmp`, the current directory, then `/dev/shm`. A `TMPDIR` that is set is obeyed, or reported |
| The disk's size; setting room aside | the peer goes by its capacity; it has no ballast |

| Option | Why not |
|---|---|
| Write a mounted file in place | A crash or a full disk would leave half of a backup, or of a key |
| Lock by making a file, where there are no locks | After a power cut nobody can tell a dead holder from one on another machine |
| Refuse a secret by its own mode alone | Desktops mount sticks with open modes in a private directory, and stewards keep their keys on sticks |

**Tried.** The tests refuse single calls with strace, and make real mounts. `dev`, `export`, `import` and `invite app` also ran on exFAT through FUSE with `umask=077`.
With `umask=022`, `keygen` and `dev` were refused. No real NFS or SMB server was tried.

**Wrong guess.** Wrapping the store's directories was not enough: its own sync after making a manifest went round the wrapper.
