from keelhaul.config.schema import Model
from keelhaul.gateway.sending.homes import home_of
from keelhaul.jobs.request import JobRequest, StepRequest

MODELS = (
    Model(name="base", servers=("http://base.invalid/v1",)),
    Model(name="legal", base="base"),
    Model(name="medical", base="base"),
)


def of(text, *names):
    return home_of(JobRequest(text, (StepRequest(models=names or None),)), MODELS)


def test_short_calls_to_one_adapter_share_a_home():
    assert 0 != of("one", "legal") == of("two", "legal") != of("one", "medical")


def test_other_short_calls_have_no_home():
    assert of("one") == of("one", "base") == of("one", "gone") == of("one", "legal", "base") == 0


def test_a_long_prompt_keeps_its_own_home():
    assert of("a" * 2000, "legal") == of("a" * 2000) != of("b" * 2000, "legal")
