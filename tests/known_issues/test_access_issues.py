"""What the template cannot prevent, since all analysts share one set of functions."""

import pytest

from tests.support.template_policies import Principal, hash_user_name

BOB_QUERY_ID = f"e5c000000000{hash_user_name('bob')}12345678"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Lambda does not tell a function who has invoked it")
@pytest.mark.parametrize(
    ("action", "path"),
    [
        ("s3:PutObject", f"coldq-scratch-00/scratch/{BOB_QUERY_ID}.commit.0.0.0"),
        ("s3:PutObject", f"coldq/outcomes/{BOB_QUERY_ID}"),
        ("s3:GetObject", f"coldq/outcomes/{BOB_QUERY_ID}"),
        ("s3:GetObject", "coldq/users/bob/catalog/data/A/0/B.parquet"),
    ],
)
def test_shared_functions_cannot_forge_a_running_query_or_read_the_data_of_another_analyst(action, path):
    assert not Principal("worker_function").is_allowed(action, path, is_conditional=True)
