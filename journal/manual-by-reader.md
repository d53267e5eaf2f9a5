# A manual for each reader

**The problem.** At c23e584 the manual was 53,575 words in one folder. A volunteer's part lay inside the stewards' pages and the apps' quick start.
Known issues took 1,600 of the README's 2,292 words, and were edited by hand in 78 of 406 commits. The journal had 468 files and no index, and nothing checked a link.

**The choice.** One folder for each reader. Pages that served two readers were cut at their headings, and every link was rewritten by a script, anchors included.

| Question | Options | Chosen, and why |
|---|---|---|
| Where does a known issue's text live? | in the README, by hand; in a separate list; in the bug's own file | The bug's file. Whoever fixes a bug then edits one file that nobody else has open |
| How is it marked there? | front matter; a paragraph that opens in bold | The paragraph, since the files were already written that way, and it reads as prose |
| The index of design records | generated; kept by hand | By hand, since a title does not give its topic. A test fails if a record is missing |
| Finding links | a pattern; a Markdown parser | goldmark. The pattern that moved the files took `errors.AsType[…](err)` in a code block for a link |

**A wrong guess.** The bugs' files were expected to say whether they were open. They did so in four ways, or not at all, and about 80 titles lacked their id.
So the first index was made from the marked tests and the README's rows, and a test now holds marks and files together.
