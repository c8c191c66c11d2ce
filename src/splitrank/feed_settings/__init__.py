"""What the shop decides about the feed: experiments and campaigns."""
