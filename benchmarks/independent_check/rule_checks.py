"""The promises about experiments and campaigns. Each check yields its violations."""

from benchmarks.independent_check import wire
from benchmarks.independent_check.arithmetic import LINEAR_BYTES, move_to_feature_space


def check_arms(evidence):
    """A device stays in its arm, and a frozen arm ranks with the chosen weights under the current tag."""
    history, arms, rules_by_client = evidence.history, {}, {}
    for client, _, end, request, _, response in evidence.syncs:
        # A digest does not cover the tag, and the client may have lost the response with a later tag.
        held_rules = rules_by_client.get((client, request.rules_digest, request.feature_space))
        rules = wire.get_rules(held_rules, request, response)
        rules_by_client[client, rules.digest, wire.get_tag(request, response)] = rules
        if rules.arms and arms.setdefault(wire.get_device_id(request.token), rules.arms) != rules.arms:
            yield f"{client} moved to {rules.arms}"
        if (
            response.rules
            and wire.may_keep_rules(request, response)
            and rules.revision < request.rules_revision
        ):
            yield f"{client} went back to the rules of revision {rules.revision}"
        if not (frozen := rules.frozen_model):
            continue
        if frozen.feature_space != wire.get_tag(request, response) or frozen.version:
            yield f"{client} holds frozen weights with another tag, or with a version number"
        versions = {each.frozen_version for each in history.settings_writes if each.start < end} - {0}
        size = None if any(frozen.dimensions) else LINEAR_BYTES
        if response.rules and not any(
            frozen.weights == move_to_feature_space(evidence.models[version], frozen.feature_space)[:size]
            for version in versions
        ):
            yield f"{client} got frozen weights of no chosen version"


def check_campaigns(evidence):
    """Finally, every client holds the campaign that was confirmed last."""
    labels, rules_by_client = set(), {}
    for write in evidence.history.settings_writes:
        if write.label:
            labels = {write.label} if write.is_confirmed else {*labels, write.label}
    for install in evidence.history.installs:
        rules = wire.get_rules(rules_by_client.get(install.client), install.request, install.response)
        rules_by_client[install.client] = rules
    for client, rules in rules_by_client.items():
        if not (held := {each.label for each in rules.campaigns}) & labels:
            yield f"{client} finally holds the campaigns {held} instead of {labels}"
