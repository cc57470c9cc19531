# A task had another folder, path or module than its client

**What happened.** A `chdir` at a module's top beat the folder of `submit`. An import in a task found another folder's module, an editable package's later edit, or took a package that only the worker lacked for missing. A project below `pydev` lost its variables. An unshipped module that a task imported was not compared. A script with another command line got the first one's job.

**What found it.** A model that tested the clients.

**The cause.** The process was set up before its imports, and only from the modules that the client had loaded.

**The fix.** After the imports it gets the client's folder, path and second names. The files of later imports are found from their texts. The user's code may lack no package that the client has. A debugger is known by its files. An unshipped worker digests a module at its import. The folder counts toward a repeat, and so does the command line if the job's code reads it. A trial that compared whole descriptions of the two processes raised 21 false alarms in 399 loads, so none is enforced.

**Cost.** A repeated `submit` from another folder is refused. `Client.job` finds the job.

**Regression tests.** `test_whole_scripts.py`.
