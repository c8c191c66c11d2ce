# A start with a wrong clock replaced valid certificates

- **Found by** an independent model-run test of the cluster's recorded history, which started a store node ten years behind, or two years ahead, and corrected its clock after 8 s.
- **Symptom.** The node stayed `unreachable` and unready, with certificates that had expired or were not yet valid.
- **Cause.** The supervisor renews by the local clock at its start, and looked again only after an hour.
- **Fix.** It also renews within a second when a certificate is invalid now. The keys stay the same.
- **Rejected.** Renewing at every step of the clock: a running node that is briefly two years ahead would replace certificates that every node still accepts.
- **Cost.** A running node whose clock leaves its certificates' validity replaces them at once instead of within an hour, and again when the clock returns.
- **Shown by** `tests/cluster/test_certificate_renewal.py`.
