"""Wire messages, tags, tokens and receipts. No I/O."""
