# R373: a plain import extended an app's own list

**Found by** a tester of the fronts, as a suspicion.

**Showed.** A list of 101 items was backed up, and the app removed the last. `import` without `--overwrite` put it back, and reported no difference.

**Cause.** Any list that equalled the file's first batches was taken for an interrupted import.

**Fix.** Each batch but the last ends with two trims that remove nothing. That leaves the list's version two above its last item's id, until its next write. Only such a list is continued.

**Test.** `TestImportExtendsNoListButItsOwn`. The tests' map now gives no item the id 1, as no ring does.

**Cost.** Two more ops in a batch. A list that an earlier release's import left unfinished counts as different, and needs `--overwrite`. The mark is no proof: an app's own transaction could leave the same gap, on a list that also equals whole batches.
