# A graceful restart after a lost machine required `--accept-data-loss`

**Found by** an independent model-run review of the seeded simulation: 25 of 133 seeds with a lost disk or machine needed the override.

**Symptom.** One of three machines was lost, and another was restarted within 20 s. The store then waited for the lost one.

**Cause.** The lost machine was still a voter, so it might have held writes that the restarted node's disk no longer had.

**Fix.** A stopping node commits a key, and waits up to 15 s while the leader removes each voter that vanished without such a key. Removing every absent voter
was rejected: each planned shutdown of the cluster would have left two copies.

**Failed attempt.** Only a node whose stop would end the quorum waited. An independent test stopped four of five nodes together, and none of them did.

**A bug that it exposed.** `asyncio.wait_for` can swallow a cancellation in Python 3.11, so a stop that coincided with etcd's exit never ended. The servers no longer use it.

**What cannot be fixed.** The store still waits if a machine is lost while another is already down, or just before another is killed. Say that B stops at log position
p, C is lost, and B returns at p. A cannot tell this from another history: A was paused, B returned and committed writes with C, and B's disk
was then rolled back. A proof of B's stop does not help. If B may resume with either survivor's proof, the survivor that was silent keeps an outdated one.

**Cost.** One commit for each graceful stop, and up to 15 s more if a voter is lost. A node that crashed just before is rebuilt instead of restarted.

**Test.** `test_graceful_restart_after_a_lost_machine` and the next two in `tests/cluster/etcd/test_availability.py`.
