# M11: the package did not upgrade a peer that `setup` had installed

**Fixed.** A reviewer of libraries found it by reading. No systemd was run.

**Cause.** The unit and program that `setup` installs hide the package's, so each upgrade restarted the old program.

**Fix.** The package makes that program a link to its own. The unit stays, since it may have its owner's flags.

**Test.** `TestThePackageUpgradesAPeerThatSetupInstalled`.
