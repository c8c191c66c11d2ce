"""Entry point of `splitrank` and `python -m splitrank`."""

import sys

_INTERRUPTED_STATUS = 130


def main() -> None:
    """Importing the commands takes about 0.2 s, during which Typer does not yet handle Ctrl-C."""
    try:
        from splitrank.cli.main import main as run_command

        run_command()
    except KeyboardInterrupt:
        sys.exit(_INTERRUPTED_STATUS)


if __name__ == "__main__":
    main()
