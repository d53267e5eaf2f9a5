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

## A manual that can be read through

**The problem.** The manual had grown to 66,532 words (`wc -w` over every `.md` file in `docs/`), from 60,313 at version 0.5. Each fix had added its threshold to a design page,
and each attempt to keep the pages short had squeezed the sentences, until a newcomer could not find the idea among the rules.

| Option | Outcome |
|---|---|
| Squeeze further | Tried before. It made rows such as "So it does if a super-majority go back, and a majority take their machines' memory back too" |
| Move the rules into doc comments | Most already stand beside their constants, and the rest would have grown the product |
| Write each page afresh, and keep the finer rules in the record of their decision | **Chosen.** 44 records gained a section, "The rules in detail", of about 34,000 words in all. Some of it repeats what the new pages say in other words |

A script then listed every sentence of the old manual that was in neither place, and each was restored, or found to be in `--help` or reworded.
Two statements were stale: that a transfer to a dead arc always locks its other account, and version 0.2's times for large writes.

| Part | Before | After |
|---|--:|--:|
| Design | 26,556 | 10,371 |
| The lab | 12,311 | 7,536 |
| Apps, volunteers and stewards | 20,014 | 17,831 |
| Promises, threat model, known issues and index | 7,651 | 5,088 |

A known issue is now one line, from the bug's "Open." paragraph, and the conditions in full follow it in the bug's file. Bugs that take more faults than the promises bear
are listed in the threat model, and still count in the README.
