# An undecodable record ended the processes that read it

- **Found by** a model-run experiment that overwrote each kind of record in turn.
- **Symptom.** Undecodable switches crashed the gateway workers, and an undecodable access record the control process with its admin listener, at every start.
- **Cause.** Only the followers of single keys caught decoding errors.
- **Fix.** A worker keeps its last view and logs the error. The control process restarts only the service that met the record, and reports it. A command's argument that is not UTF-8 gets a message instead of a traceback.
- **Cost.** None.
- **Shown by** `test_undecodable_records_stop_no_process_and_are_reported`.
