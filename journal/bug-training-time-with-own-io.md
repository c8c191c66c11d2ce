# With the app's own I/O, the duration of training revealed behaviour

An independent model-run test of the clients found it: `end_session` blocked for 13 to 18 ms after an idle session, and for 25 to
30 ms after an active one. Only `ClientRunner` fixed the durations of training and installs.

Fix: `ProtocolClient` does so itself. `end_session` now blocks such an app for 0.25 s when it trains.

Test: `test_training_takes_its_fixed_time_without_a_runner`.
