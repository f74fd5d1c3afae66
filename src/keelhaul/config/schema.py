"""The settings, with their defaults. Secrets here are already resolved."""

from collections.abc import Mapping, Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.bodies import StepBody, TrialBody
from keelhaul.jobs.request import Preference, output_index


class Section(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    """Defaults are not committed, so the release before can read all that uses no new setting."""


class Cluster(Section, frozen=True):
    secret: str | tuple[str, ...] | None = None
    retention_s: float = 86_400
    # Processes on each machine, 1 to 48. Default: sized to the pool and the machine.
    workers: int | None = None
    # 1 to 48, read only when the cluster forms. Default: sized to the pool, or to `workers`.
    partitions: int | None = None
    # The id of the existing cluster. With it, nodes never form a new one, so a start with every
    # disk missing waits instead of serving an empty cluster. It is off because the id does not
    # exist until the cluster has formed: set it then. See journal/bugs/L11-every-mount-missing.md.
    id: str | None = None
    # Allows an API beyond loopback with no [tls]. It is off because keys and text can then be read
    # on the way. Turn it on where the network, a sidecar or a proxy beside each node encrypts
    # them. See journal/bugs/S70-plain-api-by-default.md.
    plaintext: bool = False
    # How long a machine that is told to stop lets its steps, chats and streams finish. Default:
    # 26 s, and up to 15 minutes for its clients' flowing streams and long steps that cannot move.
    drain_s: float | None = None

    @property
    def least_drain_s(self) -> float:
        """By default a machine exits within the 30 s that Kubernetes allows unless told more."""
        return 26.0 if self.drain_s is None else self.drain_s

    @property
    def secrets(self) -> tuple[str, ...]:
        return (self.secret,) if isinstance(self.secret, str) else self.secret or ()


class Key(Section, frozen=True):
    token: str
    tenant: str | None = None


class Node(Section, frozen=True):
    name: str
    api: str
    peer: str


class Cost(Section, frozen=True):
    """The price of a million tokens."""

    input: float
    output: float


# The replies that a sound server and a broken one send alike. docs/model-servers.md has each.
Doubt = Literal[
    "unknown_endings", "repeated_calls", "uncounted_cuts", "low_prompt_counts", "changing_ids"
]


class Model(Section, frozen=True):
    name: str
    servers: tuple[str, ...] = ()
    model: str | None = None
    # A model that serves anything but chats runs no step. Requests are passed on to its servers.
    serves: Literal["chat", "embeddings", "rerank"] = "chat"
    slots: int = 16
    context_tokens: int = 32_768
    # The size of each server's KV memory, for servers that do not publish it.
    kv_tokens: int | None = None
    # Servers that finish what they run and get nothing new. Each is also in `servers`.
    draining: tuple[str, ...] = ()
    api_key: str | None = None
    # "logprobs" and "url" give the router a score where servers send none. Their gain on real
    # models was not measured; simulated scores are in journal/labels-and-weak-scores.md. They are
    # off because not every server gives logprobs and "url" needs a service. Turn one on if steps
    # have no final answers to compare, and jobs get no feedback.
    # "judge" needs neither, but spends the slots of `quality_model`, by default the strongest.
    # Turn it on if that model can check the others' work. Its gain is in journal/judge.md.
    quality: Literal["field", "logprobs", "url", "judge", "none"] = "field"
    quality_model: str | None = None
    quality_url: str | None = None
    quality_timeout_s: float = 2.0
    # Whether its spare slots may run audits, exploration and agreement drafts.
    side_requests: bool = True
    # By default an output loses a block that it begins by opening with <think>. A name also cuts a
    # block whose opening tag is in the prompt, and "" cuts nothing.
    reasoning_tag: str | None = None
    # Options that a step's `sampling` may send to this model, beside the standard ones.
    extra_sampling: tuple[str, ...] = ()
    # A step whose prompt holds an image runs only on a model that lists "image".
    inputs: tuple[Literal["text", "image"], ...] = ("text",)
    # Whether it sees a step's tools. By default each server is probed for that, and a paid model is
    # taken to. See journal/probes.md.
    tools: bool | None = None
    # Lets tenants share its servers' prefix caches, which saves reading a prompt that several use.
    # It is off because a tenant can then confirm what another has sent. Turn it on if the tenants
    # trust one another. See journal/probes.md.
    shared_cache: bool = False
    # More servers: a file with a URL on each line, and a URL whose host has an address for each.
    servers_file: str | None = None
    servers_dns: str | None = None
    # Whether it sees only the steps that name it in `models`, and those that a trial sends to it.
    # It is off because the router then cannot choose the model. Turn it on for one that is on
    # trial, or must not see all text. See journal/which-models-a-step-may-use.md.
    listed_only: bool = False
    # For an adapter: the model whose servers, slots and other settings it shares.
    base: str | None = None
    # For a paid model: its prices, and the most to spend on it in any 24 hours.
    cost: Cost | None = None
    budget_per_day: float | None = None
    # Its servers' part in the mix that `keelhaul_model_servers_wanted` keeps to.
    scale_weight: float | None = None
    # The doubtful replies that are taken for sound. It lets servers with those habits run steps,
    # and is off because a cut or changed answer then passes too. Turn one on only if you know the
    # servers' code. See journal/replies-in-doubt.md.
    vouched_for: tuple[Doubt, ...] = ()
    # No file has the rest. The cluster gives the id, which stays through any renaming.
    id: int = 0
    # The whole URL of each server that has a query. Only this machine knows it.
    queries: dict[str, str] = {}
    # The servers for which this machine's file lacks a key or a query.
    locked: tuple[str, ...] = ()
    # Whether another of the cluster's models has had this name.
    has_reused_name: bool = False
    # The context of the roomiest model that the cluster has removed, if that is more than its own.
    lost_context_tokens: int = 0
    # What each tenant's `cache_salt` is made from, if keys belong to tenants and they do not share.
    cache_secret: str | None = None

    @property
    def asked_for(self) -> str:
        """What its servers are asked for as `model`."""
        return self.model or self.name

    @property
    def separates_tenants(self) -> bool:
        """Whether a tenant's prompts must gain nothing from what another's have cached."""
        return self.cache_secret is not None

    @property
    def takes_images(self) -> bool:
        return "image" in self.inputs

    @property
    def is_ordered(self) -> bool:
        """Whether it has a place in the order from weakest to strongest."""
        return not self.listed_only and self.base is None and self.serves == "chat"

    def address(self, server: str) -> str:
        """Where requests to one of its servers go."""
        return self.queries.get(server, server)


NOT_IN_FILES = ("id", "queries", "locked", "has_reused_name", "lost_context_tokens", "cache_secret")
# An adapter takes all its other settings from its base.
OWN_TO_ADAPTERS = ("name", "model", "base", "listed_only", "id", "has_reused_name")
# By tenant: the names of the only models that may see its text.
TenantModels = Mapping[str, tuple[str, ...]]


def with_adapters_filled_in(models: Sequence[Model]) -> Sequence[Model]:
    """Gives each adapter its base's settings. A server is then in more than one model."""
    if not any(model.base for model in models):
        return models
    bases = {model.name: model for model in models}
    return [
        model
        if model.base is None
        else replace(bases[model.base], **{name: getattr(model, name) for name in OWN_TO_ADAPTERS})
        for model in models
    ]


class Workflow(Section, frozen=True):
    name: str
    steps: tuple[StepBody, ...]
    deadline_s: float | None = None
    timeout_s: float | None = None
    prefer: Preference | None = None
    # Whether a streamed chat carries the last step's tokens as they come. With 5,000 streams, the
    # first reached its client in 33 to 53 ms at p99, where it would wait for the whole step. It is
    # off because a step that has streamed cannot be tried again. Turn it on where a person watches
    # the answer being written. See journal/draft-feed.md.
    live: bool = False
    output_from: str | None = None

    @property
    def output_step(self) -> StepBody:
        return self.steps[output_index(self.steps, self.output_from)]


class Tenant(Section, frozen=True):
    name: str
    # Its share of slot time when normal jobs compete. That of a tenant which is not listed is 1.
    weight: float = 1.0
    # The only models that may see its text. By default any may.
    models: tuple[str, ...] | None = None
    # Prompt and output tokens of all its attempts, past which its new work is refused.
    tokens_per_minute: int | None = None


class Tls(Section, frozen=True):
    certificate: str
    private_key: str
    authority: str | None = None


class ArchiveSettings(Section, frozen=True):
    """Each node reads these from its own file. None of them is committed or sent."""

    # s3://BUCKET or s3://BUCKET/PREFIX
    url: str
    access_key: str
    secret_key: str
    # By default Amazon's, for the region.
    endpoint: str | None = None
    region: str = "us-east-1"
    # How long after its end an uploaded job stays on each node's disk.
    local_s: float = 3600

    def __repr__(self) -> str:
        return f"ArchiveSettings({self.url!r})"


class Config(Section, frozen=True):
    nodes: tuple[Node, ...]
    models: tuple[Model, ...]
    cluster: Cluster = Cluster()
    keys: tuple[Key, ...] = ()
    workflows: tuple[Workflow, ...] = ()
    tenants: tuple[Tenant, ...] = ()
    trials: tuple[TrialBody, ...] = ()
    # Encrypts the API, and has peers check certificates; its cost there was not measured. It is
    # off because it needs certificates. An API beyond loopback needs it, or else
    # `cluster.plaintext`. See journal/sharing-the-api.md.
    tls: Tls | None = None
    # Moves ended jobs to an S3 bucket, which leaves a node 20 to 40 bytes of each. It is off
    # because it needs a bucket, and old jobs are then only as available and durable as that. Turn
    # it on if `retention_s` of jobs would not fit on each node's disk. See journal/bucket.md.
    archive: ArchiveSettings | None = None

    @property
    def weights(self) -> dict[str, float]:
        return {tenant.name: tenant.weight for tenant in self.tenants}

    @property
    def tenant_models(self) -> TenantModels:
        return {each.name: each.models for each in self.tenants if each.models is not None}

    def models_of(self, tenant: str | None) -> tuple[str, ...] | None:
        return next((each.models for each in self.tenants if each.name == tenant), None)

    def for_steps(self) -> "Config":
        """With only the models that run steps. Nothing that routes a step sees the others."""
        models = tuple([model for model in self.models if model.serves == "chat"])
        return self if len(models) == len(self.models) else replace(self, models=models)

    @property
    def base_models(self) -> list[Model]:
        """Those with servers of their own, which are all but the adapters."""
        return [model for model in self.models if model.base is None]


def split_address(address: str) -> tuple[str, int]:
    """Split "host:port" or "[v6]:port"."""
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)
