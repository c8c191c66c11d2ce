"""Entry point of `splitrank` and `python -m splitrank`."""

import sys
import time

_INTERRUPTED_STATUS = 130


def main() -> None:
    """Importing the commands takes about 0.2 s, during which Typer does not yet handle Ctrl-C."""
    start_time = time.time()  # noqa: TID251 - importing the environment would delay it.
    try:
        from splitrank.cli.main import main as run_command

        run_command(start_time)
    except KeyboardInterrupt:
        sys.exit(_INTERRUPTED_STATUS)


if __name__ == "__main__":
    main()
