"""OpenTelemetry spans for jobs, steps and attempts. They hold no prompt and no output.

A job's leader records the job and its steps as they are committed, and its executor records the
attempts. Either may change in mid-job. So the span ids of a job and its steps are derived from the
job's id, and every process can name a parent without being told of it.
"""

import hashlib
import os
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from opentelemetry import trace
from opentelemetry.context import Context
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.sdk.trace.id_generator import RandomIdGenerator
from opentelemetry.sdk.trace.sampling import Decision
from opentelemetry.trace import NonRecordingSpan, Span, SpanContext, SpanKind, TraceFlags
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

from keelhaul.backends.client import ModelClient
from keelhaul.config.addresses import without_queries
from keelhaul.config.schema import Model
from keelhaul.jobs.packing import unpack_head
from keelhaul.jobs.records import Accepted, Addition, Answered, Appended, Failed, StepDone
from keelhaul.jobs.step_ids import index_of
from keelhaul.leader.job import LiveJob
from keelhaul.routing.interface import Attempt, Completion, Failure

# A collector that is down must not keep a node from exiting in time.
_FLUSH_S = 1.0
_W3C = TraceContextTextMapPropagator()

_Attributes = Mapping[str, str | int | float | None]


@dataclass(slots=True)
class _JobTrace:
    """What any process can work out about a job's place in its trace."""

    job_id: str
    caller: Context
    trace_id: int
    is_sampled: bool
    # Kept by the job's leader only.
    step_began_ns: int = 0

    def span_id(self, step: int | None) -> int:
        """Of a step, or with None of the job."""
        return _hashed(f"{self.job_id} {step}", 8)

    def under(self, step: int | None) -> Context:
        flags = TraceFlags(TraceFlags.SAMPLED if self.is_sampled else TraceFlags.DEFAULT)
        parent = SpanContext(self.trace_id, self.span_id(step), is_remote=False, trace_flags=flags)
        return trace.set_span_in_context(NonRecordingSpan(parent), Context())


class _ChosenIds(RandomIdGenerator):
    """The SDK has no other way to give a span a chosen id."""

    trace_id = span_id = 0

    def generate_trace_id(self) -> int:
        return self.trace_id

    def generate_span_id(self) -> int:
        chosen, self.span_id = self.span_id, 0
        return chosen or super().generate_span_id()


class Spans:
    def __init__(self) -> None:
        os.environ.setdefault("OTEL_SERVICE_NAME", "keelhaul")
        self._ids = _ChosenIds()
        self._provider = TracerProvider(id_generator=self._ids, shutdown_on_exit=False)
        self._provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
        self._tracer = self._provider.get_tracer("keelhaul")

    def close(self) -> None:
        flusher = threading.Thread(target=self._provider.shutdown, daemon=True)
        flusher.start()
        flusher.join(_FLUSH_S)

    def committed(self, job: LiveJob, record: Accepted | StepDone | Failed | Addition) -> None:
        """Call before the leader updates `job` for the record."""
        now_ns, accepted = time.time_ns(), job.record
        began_ns = min(now_ns, int(accepted.created_at * 1e9))
        if not isinstance(place := job.trace, _JobTrace):
            job.trace = place = self._trace_of(
                accepted.job_id, unpack_head(accepted.body).traceparent
            )
            # After a fail-over, it is not known when the running step began.
            place.step_began_ns = began_ns
        if not place.is_sampled:
            return
        error = record.code if isinstance(record, Failed) else None
        if isinstance(record, StepDone | Failed):
            step = record.step if isinstance(record, StepDone) else job.finished_steps
            output = job.outputs.get(step) if error is None else None
            facts: _Attributes = {
                "keelhaul.step.index": index_of(step),
                "gen_ai.response.model": output.model if output and output.model else None,
                "gen_ai.usage.output_tokens": output.tokens if output else None,
            }
            if output is not None and output.took_s is not None:
                place.step_began_ns = now_ns - int(1e9 * output.took_s)
            self._record("step", place, step, place.step_began_ns, facts, error)
            place.step_began_ns = now_ns
        elif isinstance(record, Answered) or (
            isinstance(record, Appended) and job.finished_steps == record.after
        ):
            place.step_began_ns = now_ns
        if error or (isinstance(record, StepDone | Appended) and record.last):
            facts = {"keelhaul.tenant": accepted.tenant, "keelhaul.workflow": accepted.workflow}
            self._record("job", place, None, began_ns, facts, error)

    def model_client(
        self,
        finished: Callable[[Attempt, Completion], None],
        failed: Callable[[Attempt, Failure], None],
    ) -> ModelClient:
        return _TracedClient(self, finished, failed)

    def begin_attempt(self, attempt: Attempt) -> Span:
        """The model server is told of this span, so that its own spans go under it."""
        task = attempt.task
        place = self._trace_of(task.id, task.request.traceparent)
        facts: _Attributes = {
            "keelhaul.job.id": task.id,
            "keelhaul.server": without_queries(attempt.server),
            "gen_ai.request.model": attempt.model,
            "gen_ai.request.max_tokens": attempt.max_tokens,
        }
        parent = place.under(attempt.inputs.id)
        span = self._tracer.start_span("attempt", parent, SpanKind.CLIENT, _given(facts))
        headers: dict[str, str] = {}
        _W3C.inject(headers, trace.set_span_in_context(span))
        attempt.traceparent = headers.get("traceparent")
        return span

    def _trace_of(self, job_id: str, traceparent: str | None) -> _JobTrace:
        caller = _W3C.extract({"traceparent": traceparent or ""})
        trace_id = trace.get_current_span(caller).get_span_context().trace_id or _hashed(job_id, 16)
        decision = self._provider.sampler.should_sample(caller, trace_id, "job").decision
        return _JobTrace(job_id, caller, trace_id, decision is Decision.RECORD_AND_SAMPLE)

    def _record(
        self,
        name: str,
        place: _JobTrace,
        step: int | None,
        began_ns: int,
        facts: _Attributes,
        error: str | None,
    ) -> None:
        self._ids.trace_id, self._ids.span_id = place.trace_id, place.span_id(step)
        parent = place.caller if step is None else place.under(None)
        span = self._tracer.start_span(name, parent, start_time=began_ns)
        _end(span, {"keelhaul.job.id": place.job_id, **facts}, error)


class _TracedClient(ModelClient):
    def __init__(
        self,
        spans: Spans,
        finished: Callable[[Attempt, Completion], None],
        failed: Callable[[Attempt, Failure], None],
    ) -> None:
        def on_finished(attempt: Attempt, completion: Completion) -> None:
            facts: _Attributes = {
                "gen_ai.usage.input_tokens": completion.prompt_tokens,
                "gen_ai.usage.output_tokens": completion.output_tokens,
                "keelhaul.quality_score": completion.quality_score,
                "keelhaul.attempt.outcome": completion.finish_reason,
            }
            self._end_attempt(attempt, facts)
            finished(attempt, completion)

        def on_failed(attempt: Attempt, failure: Failure) -> None:
            self._end_attempt(attempt, {"keelhaul.attempt.outcome": "failed"}, failure.fault.value)
            failed(attempt, failure)

        super().__init__(on_finished, on_failed)
        self._recorder = spans
        self._open_spans: dict[Attempt, Span] = {}

    def send(self, attempt: Attempt, model: Model) -> None:
        self._open_spans[attempt] = self._recorder.begin_attempt(attempt)
        try:
            super().send(attempt, model)
        except Exception:
            self._end_attempt(attempt, {"keelhaul.attempt.outcome": "failed"}, "internal_error")
            raise

    def close(self, attempt: Attempt) -> None:
        self._end_attempt(attempt, {"keelhaul.attempt.outcome": "closed"})
        super().close(attempt)

    def _end_attempt(self, attempt: Attempt, facts: _Attributes, error: str | None = None) -> None:
        if (span := self._open_spans.pop(attempt, None)) is not None:
            _end(span, facts, error)


def _end(span: Span, facts: _Attributes, error: str | None) -> None:
    span.set_attributes(_given({**facts, "error.type": error}))
    if error:
        span.set_status(trace.StatusCode.ERROR)
    span.end()


def _given(facts: _Attributes) -> dict[str, str | int | float]:
    return {name: value for name, value in facts.items() if value is not None}


def _hashed(text: str, size: int) -> int:
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=size).digest())
