# A worker ran the old build of a library that a Python extension links to

**Found by** a tester of the fix that put extensions in versions.

**How it showed.** After the library was rebuilt, a new job went to the old workers, and was `done` with the old build's answer.

**Cause.** The extension's own bytes were the same, and so was the task's version.

**Fix.** The two rules for modules now hold for libraries. Those that an extension finds through `$ORIGIN` are digested with it, as they were when it was loaded, and those very bytes are shipped. A worker
refuses to load one that has changed since its digest. Which other libraries are loaded depends on the machine, so they are in no version. A worker looks at what it has mapped after it has loaded its tasks, an extension of the user's
or anything by `ctypes`. It watches each that is not the system's or an installed package's, and fails a run rather than use an old build.

**What is data.** A library that compiled code opens by itself during a task, and one in the system's folders.

**A task that unloads a library and builds it anew** was then refused for good, as a tester of the fix found. One that is no longer mapped is no longer watched: `test_a_task_may_unload_a_library_and_build_it_anew`.

**A link that was pointed at a new build** went unnoticed, as a tester of the fix found, since `/proc/self/maps` names the file behind it. A worker now watches the path by which the linker found the library, which that keeps:
`test_a_library_whose_link_is_pointed_elsewhere_never_runs_its_old_build`.

**Tests.** `test_a_library_beside_an_extension_is_part_of_a_version` and `test_a_library_that_is_in_no_version_never_runs_its_old_build`.

**Cost.** A client and its workers need the same build of the libraries beside an extension. Each library that is watched costs an open file, and a `stat` for each task, and a new build of it fails a running job unless the tasks have a `version`.
