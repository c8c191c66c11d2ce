# In Python, a file that was lost while the app ran did not heal

A model-run review found it. After a deletion, commits stored only changes, so an offline start had no tiles. After corruption, every
commit failed until a restart.

Fix: `SqliteStorage` keeps the committed records in memory, about 4 MB, and writes them all to a replacement.

Test: `test_file_that_is_lost_while_the_app_runs_is_written_again`.
