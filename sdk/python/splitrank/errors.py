"""The root of SplitRank's exception hierarchy."""


class SplitRankError(Exception):
    """An operating error. The message is one line that names the cause and, where one exists, the remedy."""
