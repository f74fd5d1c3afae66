"""What one step sees, and its result if that takes no model server."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from keelhaul.jobs import repeats, template
from keelhaul.jobs.conditions import holds
from keelhaul.jobs.items import Items
from keelhaul.jobs.json_outputs import JsonOutputs
from keelhaul.jobs.messages import ImagePart
from keelhaul.jobs.prompt_size import PromptSize
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.jobs.step_ids import StepId, item_of


class StepRejectedError(Exception):
    """The step cannot be run as it was asked for, which its inputs have only now shown."""


class ToolAnswer(NamedTuple):
    """A tool's result, and the call that it answers. The numbers are places in `Inputs.earlier`."""

    caller: int
    call_id: str
    result: int


class Inputs(msgspec.Struct, frozen=True, gc=False):
    """It holds only committed outputs, and is the same whenever and wherever it is made."""

    request: JobRequest
    id: StepId
    step: StepRequest
    # What its default prompt holds, in order, and which of those are the results of tools.
    earlier: Sequence[StepResult]
    answers: Sequence[ToolAnswer]
    # The outputs that it names, and perhaps others that it may name.
    named: Mapping[str, str]
    # With `for_each`.
    items: Items | None = None
    # What is wrong with its `tool_call_id`.
    call_objection: str | None = None
    # Its job's, if it has a `skip_if` whose `use` can stand in for it.
    parsed: JsonOutputs | None = None
    # By the call's id: those of the posted results that its prompt holds.
    images: Mapping[str, Sequence[ImagePart]] = {}

    @property
    def image_chars(self) -> int:
        """What the images of tools' results weigh in its prompt."""
        return sum([image.chars for images in self.images.values() for image in images])

    @property
    def item(self) -> str | None:
        number = item_of(self.id)
        return None if self.items is None or number is None else self.items.texts[number]

    def texts(self) -> dict[str, str]:
        """What each name in its `prompt` stands for."""
        return self._outputs_and_item() | {template.INPUT: self.request.input_text}

    def prompt_chars(self) -> int:
        """About the size of its prompt."""
        return self._chars_without_results_images() + (self.image_chars if self.images else 0)

    def _chars_without_results_images(self) -> int:
        size = PromptSize.of(self.request, self.step)
        if size.quotes is None:
            return (
                size.own_chars
                + len(self.item or "")
                + sum([result.chars for result in self.earlier])
            )
        return size.chars(0, {name: len(text) for name, text in self._outputs_and_item().items()})

    def local_result(self) -> StepResult | None:
        """None if it needs a server. Raises StepRejectedError."""
        step = self.step
        if self.item is None and self.is_skipped():
            return self.skipped_result()
        if self.item is None and self.items is not None:
            if self.items.objection:
                raise StepRejectedError(f"Its `for_each` {self.items.objection}.")
            return StepResult("[]", "", None, 0, "stop", 0)
        if step.prompt and repeats.repeats_too_much(
            self.request.template(step.prompt), self.texts()
        ):
            raise StepRejectedError(f"Its `prompt` {repeats.CAUSE}.")
        if step.output is None:
            return None
        if self.call_objection is not None:
            raise StepRejectedError(f"Its `tool_call_id` {self.call_objection}.")
        return StepResult(step.output, "", None, 0, "stop", 0)

    def is_skipped(self) -> bool:
        if (test := self.step.skip_if) is None or self.parsed is None:
            return False
        return holds(test, self._text(test.step), self.parsed)

    def skipped_result(self) -> StepResult:
        assert self.step.skip_if is not None
        return StepResult(self._text(self.step.skip_if.use), "", None, 0, SKIPPED, 0)

    def _outputs_and_item(self) -> dict[str, str]:
        return (
            {**self.named} if (item := self.item) is None else {**self.named, template.ITEM: item}
        )

    def _text(self, name: str) -> str:
        """An input of many parts is joined anew each time, so it is left alone unless named."""
        return self.request.input_text if name == template.INPUT else self.named[name]
