# TW2: a newcomer took a removed member's account (`same-name`)

**Fixed.** Ada was removed, and another Ada was invited. She got the first one's address, and with it her debt, the notes in her history and the right to edit her posts. Nothing warned of it.

**Cause.** An entry outlasts a removal, so that authors and accounts keep their names, and `Invite` took any such entry up again.

**Fix.** That name is `invalid` unless the invitation says `returning`, in every interface. It is not `check_failed`, which apps answer with a reset. `returning` with a name that nobody had is `not_found`.

**Tests.** `TestMembersAndAccounts` of the gateway, the command's test of members, and `members` in TypeScript.

**Cost.** A program that brings members back must now say so. A newcomer needs a name of her own.
