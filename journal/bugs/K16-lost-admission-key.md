# K16: a lone steward who lost `admission.json` could never govern again

**Showed.** `checkpoint --council fresh` failed with "this needs the steward's key", with `root.json` safe.

**Cause.** Only an admission key could sign the card of a visit.

**Fix.** A root key may sign that card, and no other. The steward uses it if her admission key is missing or revoked.

**Tests.** `TestALoneStewardWhoLosesHerAdmissionKeyCanReplaceIt`.

**Cost and limits.** Peers of an earlier release refuse such a card. She still needs `request.json`.
