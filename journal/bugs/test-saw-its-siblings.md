# A test of placeholders depended on the tests before it

**Found by** a model that ran the whole suite. `test_a_child_gets_the_clients_answers_about_names_and_sizes` failed in two long runs, and passed 27 times alone.

**Cause.** Outside a project only the nearest names are outlined, and the later rounds share room for 200. The test asks for a file four levels down a hidden folder.
Its project lay two levels below pytest's folder, so the folders of earlier tests took that room, and the job rightly failed for a name that had not travelled. Which tests come earlier is a matter of timing.

**A wrong guess** was that something outside had walked through the job's copy.

**Fix.** That file's tests get a folder one level deeper, and assert the same. With 250 folders beside it the test fails before, and passes now.
