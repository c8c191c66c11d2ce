"""A browser feed on the TypeScript SDK, for `splitrank demo --web`."""
