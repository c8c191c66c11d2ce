class CompilationError(RuntimeError):
    """This machine cannot compile or load the kernels."""
