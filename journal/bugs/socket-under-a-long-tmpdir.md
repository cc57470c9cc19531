# A socket did not fit in a process's temporary folder

**How it showed.** `multiprocessing` could not make a socket if the worker's `TMPDIR` had over 64 bytes.

**Cause.** A socket's path has 107 bytes. Python takes 32, and each process's [own folder](../temporary-files.md) 11.

**Fix.** Such a process gets a short path to its folder, through a link beside the copies of programs. To put the folder itself there would be simpler, but an operator who sets `TMPDIR` has chosen a disk, and `/var/tmp` may be small.
The link leads to the folder above, since `find` and `du` do not follow one at the end of a path. It is locked and swept like any temporary folder.

**Test.** `test_a_socket_fits_although_the_workers_folder_has_a_long_path`.
