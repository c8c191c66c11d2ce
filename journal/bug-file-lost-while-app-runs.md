# A file that was lost while the app ran did not heal

A model-run review found it in Python. After a deletion, commits stored only changes, so an offline start had no tiles. After corruption, every
commit failed until a restart.

Fix: `SqliteStorage` keeps the committed records in memory, about 4 MB, and writes them all to a replacement.

An independent model-run test of the clients found three gaps. After the deletion of the directory, no commit succeeded, and the next start
had a new budget. Deleted lock files admitted a second process. React Native kept its connection to a deleted file. A commit in Python
now takes its locks again if their files were replaced, which also creates the directory. React Native reopens the file after
`SQLITE_READONLY_DBMOVED`. Its test raises that error in a wrapper, because the WebAssembly build of SQLite lacks the check.

Tests: `test_file_that_is_lost_while_the_app_runs_is_written_again`, the test after it,
`test_second_process_is_refused_until_the_storage_is_closed` and `test_records_file_that_is_deleted_while_the_app_runs_is_written_again`.
