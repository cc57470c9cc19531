# A worker could not restart once its working folder was gone

**Found by** a model that tested what workers need from the machine. The worker exited without handing over its tables.

**Cause.** A restart changed to the first working folder by its path.

**Fix.** The worker holds that folder open, and goes there if the path leads nowhere.

**Test.** `a_worker_restarts_though_its_working_folder_is_gone`.
