"""The guided tour behind `splitrank demo`."""
