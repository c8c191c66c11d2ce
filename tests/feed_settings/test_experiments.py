from collections import Counter
from random import Random

import pytest
from scipy.stats import chisquare

from fixtures.feed_settings import LocalShop, create_experiment
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.feed_settings.experiments import Arm, ArmAssigner
from splitrank.feed_settings.records import SETTINGS_KEY
from splitrank.protocol.digests import compute_item_key, compute_name_code
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenKeys, TokenVerifier, issue_token
from splitrank.store.interface import StoreFormatError

KEYS = TokenKeys(1, {1: bytes(32)})
TOKEN_0_1_0 = (
    "AQE5hCAefYRO-GFJiE4_tUgUQPB8TOIf_Pj50BQ3p4rXrGKEbrP92tGbK2xvauz--agG8QTYTnXU_jWEyF0r"
    "W29sB0lpKiIKx_AYvBh90JK3DL04mTT9p51OQnhao9dC8Evw6mvPDPwf_yu2LVe-hFmCh_LZl5cYJo3lSn1u"
)


def verify_token(token):
    return TokenVerifier(KEYS).verify_token(parse_token(token), 0)


def test_tokens_carry_a_segment_and_a_unit_or_arm_and_those_of_0_1_0_stay_valid():
    orders = list("abcdefgh")
    keys, phone_code = b"".join(map(compute_item_key, orders)), compute_name_code("phone")
    assert verify_token(TOKEN_0_1_0)[1:] == (b"DE", keys, phone_code, 0, None)
    claims = verify_token(
        issue_token(KEYS, "phone", recent_orders=orders, segment=" VIP", experiment_unit="7")
    )
    assert claims[2:] == (keys[:-8], compute_name_code("7"), compute_name_code("vip"), None)
    claims = verify_token(issue_token(KEYS, "phone", arm="a/b"))
    assert (claims.order_keys, claims.unit_code, claims.arm_code) == (
        b"",
        phone_code,
        compute_name_code("a/b"),
    )
    with pytest.raises(SplitRankError, match="experiment/arm"):
        issue_token(KEYS, "phone", arm="b")


def test_a_change_of_fraction_moves_only_the_devices_that_it_must():
    random, experiment = Random(1), create_experiment(a=0.01, b=0.01, c=0.01)
    for _ in range(30):
        index = random.randrange(1, 4)
        arm, previous = experiment.arms[index], experiment
        bucket_count = random.randint(0, round(10_000 * (arm.fraction + experiment.arms[0].fraction)))
        experiment = experiment.set_arm(Arm(name=arm.name, fraction=bucket_count / 10_000), 0)
        moves = {
            pair
            for pair in zip(previous.bucket_arms, experiment.bucket_arms, strict=True)
            if pair[0] != pair[1]
        }
        assert moves <= {(0, index) if bucket_count > 10_000 * arm.fraction else (index, 0)}
        assert experiment.bucket_arms.count(index) == bucket_count


def test_experiments_are_independent():
    assigner = ArmAssigner(*(create_experiment(name, a=0.25, b=0.25, c=0.25) for name in "wxyz"))
    counts = Counter(assigner.assign_arms(compute_name_code(str(index))) for index in range(50_000))
    assert len(counts) == 256 and chisquare(list(counts.values())).pvalue > 0.001


@pytest.mark.parametrize(("source", "expected_scores"), [("orders", {0, 24}), ("exploration", {0, 64, 80})])
@pytest.mark.slow
def test_arm_excludes_a_candidate_source(source, expected_scores):
    shop = LocalShop()
    arm = Arm(name="a", fraction=0, excluded_sources=(source,))
    shop.settings.experiments["test"] = create_experiment().set_arm(arm, 0)
    shop.apply_settings()
    for arm_code in (None, compute_name_code("test/a")):
        shop.open_phone(order_keys=compute_item_key("item-1"), arm_code=arm_code)
    scores = [{group.score for group in each.groups} for each in shop.responses]
    assert scores == [{0, 24, 64, 80}, expected_scores]


async def test_invalid_commands_change_nothing(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        editor, item_ids = operator.feed, list(map(str, range(300)))
        for name in "wxyz":
            await editor.set_arm(name, "a", fraction=0.6)
            await editor.set_campaign(name, item_ids=item_ids, regions=[name])
        expected = await editor.read_settings()
        for command, cause in [
            (editor.set_arm("w", "b", fraction=0.5), "at most the 0.4"),
            (editor.set_arm("w", "b", fraction=0.00001), "multiple"),
            (editor.set_arm("w", "b", fraction=float("nan")), "fraction"),
            (editor.set_arm("w", "b"), "fraction"),
            (editor.set_arm("w", "control", fraction=0.1), "remaining devices"),
            (editor.set_arm("w", "a", frozen_version=9), "never published"),
            (editor.set_arm("w", "a", excluded_sources=["x"]), "excluded_sources"),
            (editor.set_arm("v", "a", fraction=0.1), "at most 4"),
            (editor.set_arm("W\n", "a", fraction=0.1), "experiment name"),
            (editor.set_arm("w", "Big", fraction=0.1), "arm name must be"),
            (editor.stop_experiment("v"), "must be one of"),
            (editor.delete_campaign("v"), "must be one of"),
            (editor.set_campaign("v", item_ids=item_ids, segments=["vip"]), "would have 600"),
            (editor.set_campaign("v", item_ids=["a"], action="pin"), "positions"),
            (editor.set_campaign("v", item_ids=["a"], arms=["w/b"]), "running arm"),
            (editor.set_campaign("v", item_ids=["a"], end="2020-01-01T00:00:00Z"), "future"),
        ]:
            with pytest.raises(SplitRankError, match=cause):
                await command
        assert await editor.read_settings() == expected
        await operator.stores.control.commit(expected={}, puts={SETTINGS_KEY: b"\2"})
        with pytest.raises(StoreFormatError, match="format 2"):
            await editor.read_settings()
