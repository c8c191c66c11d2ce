"""What the bytes of a sync response are for."""

from collections import Counter

from splitrank.protocol.framing import ProtocolError, read_frame
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.wire import encode_fields, parse_message


def measure_response_parts(body: bytes, response: SyncResponse, feature_space: bytes) -> Counter[str]:
    """Return the byte count of each part. Raise ProtocolError for a bad frame, or a vector of another tag."""
    model, dictionary = response.model, response.display_dictionary
    sizes = Counter(
        fill=len(dictionary),
        model=sum(
            map(
                len, (model.weights, model.reference_weights, model.training_weights, model.candidate_weights)
            )
        )
        if model
        else 0,
    )
    sizes += Counter(
        model=len(response.half_weights),
        overlay=len(encode_fields(SyncResponse, offers=response.offers)),
        changed_items=len(response.rows),
        slate=len(encode_fields(SyncResponse, groups=response.groups)),
    )
    start = read_frame(body)[1]
    sizes["response"] = start - sizes.total()
    new_block_count = response.block_count - response.kept_block_count  # Blocks precede overlays.
    for _ in range(response.update_count):
        content, end = read_frame(body, start)
        table = parse_message(content, "ItemTable")
        if table.vectors and table.feature_space != feature_space:
            raise ProtocolError(f"it has vectors of the tag {table.feature_space.hex()}, unlike its model")
        if table.attributes and new_block_count:
            part, new_block_count = "fill", new_block_count - 1
        else:
            part = "changed_items" if table.attributes else "vectors" if table.vectors else "overlay"
        sizes[part] += end - start
        start = end
    return sizes
