"""`python -m splitrank`."""

from splitrank.cli.main import main

main()
