"""Model versions: folding, publishing, rollback and audit."""
