"""Write vectors.json from the Python SDK. Run: python -m sdk.conformance.generate

Each section is a list of cases with an `input` and an `expected` object. Bytes are hexadecimal.
README.md in this directory describes the sections.
"""

import json
from pathlib import Path

from sdk.conformance.evaluate import evaluate_case
from sdk.conformance.inputs import create_inputs

VECTORS_PATH = Path(__file__).with_name("vectors.json")


def format_vectors():
    """Return JSON with one case on each line, so that a diff names the cases that changed."""
    sections = [
        f'"{section}": [\n'
        + ",\n".join(json.dumps({"input": case, "expected": evaluate_case(section, case)}) for case in cases)
        + "\n]"
        for section, cases in create_inputs().items()
    ]
    return "{\n" + ",\n".join(sections) + "\n}\n"


if __name__ == "__main__":
    VECTORS_PATH.write_text(format_vectors())
