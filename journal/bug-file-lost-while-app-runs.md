# A file that was lost while the app ran did not heal

A model-run review found it in Python. After a deletion, commits stored only changes, so an offline start had no tiles. After corruption, every
commit failed until a restart.

Fix: `SqliteStorage` keeps the committed records in memory, about 4 MB, and writes them all to a replacement.

An independent model-run test of the clients found three gaps. After the deletion of the directory, no commit succeeded, and the next start
had a new budget. Deleted lock files admitted a second process. React Native kept its connection to a deleted file. A commit in Python
now takes its locks again if their files were replaced, which also creates the directory. React Native reopens the file after
`SQLITE_READONLY_DBMOVED`. Its test raises that error in a wrapper, because the WebAssembly build of SQLite lacks the check.

A second process could still open the deleted directory. A test with two processes showed that the first then sent its queued upload after the second's logout,
and wrote its history back once that one had exited. A device that finds its locks taken or other records stored now stops uploading and saving. If the
other process has exited, it marks the stored budget as spent, because that lacks its own debits. The first fix stopped syncs too, and a model-run review showed that recalled
tiles then stayed. The second process itself starts with a full budget, like any new installation.

Tests: `test_process_that_opens_a_deleted_directory_takes_the_storage_over`, `test_file_that_is_lost_while_the_app_runs_is_written_again`, the test after it,
`test_second_process_is_refused_until_the_storage_is_closed` and `test_records_file_that_is_deleted_while_the_app_runs_is_written_again`.
