# Paths in a set stopped matching the folder in the arguments

**Found by** a model that tested our fix for [paths](../two-paths-of-a-file.md). `path in SOLVED` was false, though both had the client's spelling.

**Cause.** A file's path in a set or a key was led into the copy, so that it would match what a task makes of `__file__`. The folder in the arguments was not.

**Fix.** That rule is undone, since it traded one wrong answer for another. Such a text is now [refused](../two-paths-of-a-file.md).

**Test.** `test_a_set_of_texts_has_those_below_the_folder_in_the_arguments`.
