# V25: other clients' `EVAL`s pushed out a loaded script

**Fixed.** A tester of everyday cases loaded a script, ran 5,000 others, and sent `MULTI`, `DECRBY`, `EVALSHA`, `EXEC`. The debit applied, and the credit got `NOSCRIPT`.

One cache of 1,024 served both commands. Loaded sources now stay until they are flushed. The cost is up to 64 MiB, past which `SCRIPT LOAD` is refused.

Half a payment could also come of any other failure that Redis would not have given, such as a script that needs `cjson`, or a ttl of over 10 years. Those now abort the whole `EXEC`.

`TestALoadedScriptOutlastsOthersEvals` and `TestAnExecDoesNotGoOnWithoutWhatOnlyTheGatewayRefuses` show it.
