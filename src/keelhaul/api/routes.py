"""The table of endpoints. The dispatcher and /openapi.json both read it."""

import functools

import msgspec
from aiohttp import web

from keelhaul.api import (
    appending,
    chat,
    cluster,
    dashboard,
    events,
    forwarded,
    jobs,
    keys,
    membership,
    messages,
    metrics,
    planning,
    replies,
    results,
    session_headers,
    settings,
    stored_responses,
    tags,
)
from keelhaul.api.batch import batches, files
from keelhaul.api.batch.store import Page
from keelhaul.api.call import Call
from keelhaul.api.chat_reply import ChatCompletion, ModelCard, ModelList
from keelhaul.api.chat_request import ChatRequest
from keelhaul.api.messages_reply import AssistantMessage, MessagesError, TokenCount
from keelhaul.api.messages_request import MessagesRequest, TokenCountRequest
from keelhaul.api.openapi import describe
from keelhaul.api.responses_reply import Response
from keelhaul.api.responses_request import ResponsesRequest
from keelhaul.api.route import Route
from keelhaul.api.service import (
    Growth,
    MembershipChange,
    Mending,
    Upgrade,
    WantedMending,
    WantedNodes,
    WantedPartitions,
    WantedSettings,
)
from keelhaul.api.shapes import (
    AppendQuery,
    ClusterStatus,
    EndedPage,
    EndedQuery,
    EventsQuery,
    Feedback,
    Health,
    JobPage,
    JobQuery,
    KeyList,
    ListQuery,
    Members,
    NamedTagQuery,
    NewKey,
    Pool,
    ReadyQuery,
    Report,
    ReportQuery,
    SettingsVersion,
    TagOutcome,
    TagQuery,
    UsagePage,
    UsageQuery,
    WantedKey,
)
from keelhaul.jobs.bodies import AppendBody, JobBody, ToolResultsBody
from keelhaul.jobs.spans import Timing
from keelhaul.jobs.view import Job
from keelhaul.planning.plan import Plan, PlanQuery, TrafficQuery
from keelhaul.planning.traces import Traffic


async def schema(call: Call) -> web.Response:
    return replies.encoded(_encoded_schema())


@functools.cache
def _encoded_schema() -> bytes:
    return msgspec.json.encode(describe(ROUTES))


_KEYED = ("Idempotency-Key", "Keelhaul-Follows", *session_headers.NAMES)
_RESUMABLE = (*_KEYED, "Keelhaul-Resume")

# fmt: off
ROUTES = (
    Route("POST", "/v1/jobs", jobs.submit, "tenant", "Submit a job",
          headers=_KEYED, body=JobBody, reply=Job, successes=(202, 200),
          refusals=(412, 429, 504)),
    Route("GET", "/v1/jobs", jobs.list_recent, "tenant", "List jobs, newest first",
          query=ListQuery, reply=JobPage),
    Route("GET", "/v1/jobs/{id}", jobs.read, "tenant", "Read a job, or wait for its end",
          headers=("If-None-Match",), query=JobQuery, reply=Job, successes=(200, 304)),
    Route("GET", "/v1/jobs/{id}/timing", jobs.timing, "tenant", "Say where a job's time went",
          reply=Timing),
    Route("DELETE", "/v1/jobs/{id}", jobs.delete, "tenant", "Erase an ended job and its key",
          successes=(204,), refusals=(409, 504)),
    Route("GET", "/v1/jobs/{id}/events", events.stream, "tenant", "Follow a job as it changes",
          headers=("Last-Event-ID",), query=EventsQuery, media="text/event-stream"),
    Route("POST", "/v1/jobs/{id}/steps", appending.append, "tenant", "Add steps to an open job",
          query=AppendQuery, body=AppendBody, reply=Job, refusals=(409, 429, 504)),
    Route("POST", "/v1/jobs/{id}/tool_results", appending.post_results, "tenant",
          "Give a job the results of its tool calls",
          query=AppendQuery, body=ToolResultsBody, reply=Job, refusals=(409, 429, 504)),
    Route("POST", "/v1/jobs/{id}/cancel", jobs.cancel, "tenant", "Cancel a job",
          reply=Job, refusals=(504,)),
    Route("POST", "/v1/jobs/{id}/feedback", jobs.feedback, "tenant", "Say if a job was right",
          body=Feedback, successes=(204,), refusals=(409, 504)),
    Route("POST", "/v1/tags/{id}/cancel", tags.cancel, "tenant", "Cancel the jobs with a tag",
          query=TagQuery, reply=TagOutcome, refusals=(428, 504)),
    Route("DELETE", "/v1/tags/{id}", tags.delete, "tenant", "Cancel and erase the jobs with a tag",
          query=TagQuery, reply=TagOutcome, refusals=(428, 504)),
    Route("POST", "/v1/tagged/cancel", tags.cancel, "tenant", "Cancel the jobs with `?tag=`",
          query=NamedTagQuery, reply=TagOutcome, refusals=(428, 504)),
    Route("DELETE", "/v1/tagged", tags.delete, "tenant", "Cancel and erase the jobs with `?tag=`",
          query=NamedTagQuery, reply=TagOutcome, refusals=(428, 504)),
    Route("GET", "/v1/ended", results.ended, "tenant", "Get every ended job once",
          query=EndedQuery, reply=EndedPage),
    Route("GET", "/v1/report", results.report, "tenant", "Sum up the jobs that ended lately",
          query=ReportQuery, reply=Report),
    Route("GET", "/v1/usage", results.usage, "tenant", "Each day's tokens and money",
          query=UsageQuery, reply=UsagePage, refusals=(422,)),

    Route("POST", "/v1/chat/completions", chat.complete, "tenant", "Run a workflow as a chat",
          headers=_RESUMABLE, body=ChatRequest, reply=ChatCompletion,
          media="text/event-stream", refusals=(404, 412, 429, 502, 504)),
    Route("POST", "/v1/responses", chat.respond, "tenant", "Run a workflow as a response",
          headers=_RESUMABLE, body=ResponsesRequest, reply=Response,
          media="text/event-stream", refusals=(404, 409, 412, 429, 502, 504)),
    Route("GET", "/v1/responses/{id}", chat.read_response, "tenant", "Read a response",
          query=stored_responses.ResponseQuery, reply=Response, media="text/event-stream",
          refusals=(404, 422, 502)),
    Route("POST", "/v1/responses/{id}/cancel", stored_responses.cancel, "tenant",
          "Cancel a response", reply=Response, refusals=(404, 504)),
    Route("DELETE", "/v1/responses/{id}", stored_responses.delete, "tenant",
          "Cancel and erase a response", reply=stored_responses.Deletion, refusals=(404, 504)),
    Route("POST", "/v1/messages", messages.create, "tenant", "Run a workflow as a message",
          headers=_RESUMABLE, body=MessagesRequest, reply=AssistantMessage, error=MessagesError,
          media="text/event-stream", refusals=(404, 412, 429, 502, 504)),
    Route("POST", "/v1/messages/count_tokens", messages.count_tokens, "tenant", "Estimate its size",
          body=TokenCountRequest, reply=TokenCount, error=MessagesError, refusals=(404,)),
    Route("POST", "/v1/embeddings", forwarded.embed, "tenant", "Get vectors for texts",
          body=forwarded.EmbeddingsRequest, reply=forwarded.Embeddings, refusals=(404, 429)),
    Route("POST", "/v1/rerank", forwarded.rerank, "tenant", "Score documents for a query",
          body=forwarded.RerankRequest, reply=forwarded.Ranking, refusals=(404, 429)),
    Route("POST", "/v1/files", files.upload, "tenant", "Upload a batch's input",
          headers=(session_headers.TAGS,), query=files.UploadQuery, body=files.Upload,
          body_media="multipart/form-data", reply=files.File, refusals=(429, 504)),
    Route("GET", "/v1/files", files.list_recent, "tenant", "List files, newest first",
          query=files.FilesQuery, reply=Page[files.File]),
    Route("GET", "/v1/files/{id}", files.read, "tenant", "Describe a file", reply=files.File),
    Route("GET", "/v1/files/{id}/content", files.content, "tenant", "Download a file",
          media="application/octet-stream"),
    Route("DELETE", "/v1/files/{id}", files.delete, "tenant", "Erase a file",
          reply=files.FileDeletion, refusals=(409, 504)),
    Route("POST", "/v1/batches", batches.create, "tenant", "Run a file's lines in the background",
          headers=("Idempotency-Key", "Keelhaul-Follows", session_headers.TAGS),
          body=batches.BatchRequest, reply=batches.Batch, refusals=(404, 412, 429, 504)),
    Route("GET", "/v1/batches", batches.list_recent, "tenant", "List batches, newest first",
          query=files.PageQuery, reply=Page[batches.Batch]),
    Route("GET", "/v1/batches/{id}", batches.read, "tenant", "Read a batch", reply=batches.Batch),
    Route("POST", "/v1/batches/{id}/cancel", batches.cancel, "tenant", "Cancel a batch",
          reply=batches.Batch, refusals=(504,)),
    Route("GET", "/v1/models", chat.models, "tenant", "List the models", reply=ModelList),
    Route("GET", "/v1/models/{id}", chat.model, "tenant", "Name one of those", reply=ModelCard),

    Route("GET", "/v1/pool", cluster.pool, "operator", "Every model server's load", reply=Pool),
    Route("GET", "/v1/plan", planning.plan, "operator", "Forecast another pool or load",
          query=PlanQuery, reply=Plan, refusals=(409, 422)),
    Route("GET", "/v1/traffic", planning.traffic, "operator", "Sample recent jobs, without text",
          query=TrafficQuery, reply=Traffic, refusals=(409,)),
    Route("GET", "/v1/cluster", cluster.members, "operator", "Every node's state", reply=Members),
    Route("PUT", "/v1/cluster/nodes", membership.reconfigure, "operator", "Change the nodes",
          body=WantedNodes, reply=MembershipChange, refusals=(409, 504)),
    Route("PUT", "/v1/cluster/partitions", membership.repartition, "operator", "Add partitions",
          body=WantedPartitions, reply=Growth, refusals=(409, 504)),
    Route("POST", "/v1/cluster/finalize", membership.finalize, "operator", "End an upgrade",
          reply=Upgrade, refusals=(409, 504)),
    Route("POST", "/v1/cluster/adopt-bucket", membership.adopt_bucket, "operator",
          "Take over the bucket after a recovery", successes=(204,), refusals=(504,)),
    Route("POST", "/v1/cluster/mend-bucket", membership.mend_bucket, "operator",
          "Write lost uploads again", body=WantedMending, reply=Mending, refusals=(504,)),
    Route("GET", "/v1/settings", settings.read, "operator", "The settings' version and salt",
          reply=SettingsVersion),
    Route("PUT", "/v1/settings", settings.apply, "operator", "Replace the settings",
          body=WantedSettings, reply=SettingsVersion, refusals=(409, 504)),
    Route("POST", "/v1/keys", keys.issue, "operator", "Issue a key for a tenant",
          body=WantedKey, reply=NewKey, successes=(201,), refusals=(409, 504)),
    Route("GET", "/v1/keys", keys.list_issued, "operator", "List the issued keys",
          reply=KeyList, refusals=(409, 504)),
    Route("DELETE", "/v1/keys/{id}", keys.delete, "operator", "Delete an issued key",
          successes=(204,), refusals=(404, 409, 504)),
    Route("GET", "/v1/status", cluster.status, "operator", "Nodes, models, servers and warnings",
          reply=ClusterStatus),
    Route("GET", "/metrics", metrics.scrape, "operator", "This node's Prometheus metrics",
          media="text/plain"),
    Route("GET", "/healthz", cluster.alive, "anyone", "Whether the process lives", reply=Health),
    Route("GET", "/readyz", cluster.ready, "anyone", "Whether it can accept jobs",
          query=ReadyQuery, reply=Health),
    Route("GET", "/openapi.json", schema, "anyone"),
    *(Route("GET", path, dashboard.serve, "anyone") for path in dashboard.FILES),
)
# fmt: on
