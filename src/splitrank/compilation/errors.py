from splitrank.errors import SplitRankError


class CompilationError(SplitRankError):
    """This machine cannot compile or load the kernels."""
