"""What the users do: agents' conversations, long streams, jobs with tools, and reading back."""

import asyncio
import secrets
from dataclasses import replace

import toy
from clients import PASSING, summary
from protocols import CHAT_TOOL, PROTOCOLS, Turn
from resuming import by_cursor, by_sdk, by_sequence_number

# What becomes of a conversation's turns.
FATES = "kept", "some deleted", "previous deleted", "all deleted", "some erased", "some unstored"


def texts_of(turns):
    return [text for turn in turns for text in (turn.text, turn.arguments)]


class Load:
    def __init__(self, clients, options):
        self.clients, self.options = clients, options
        self.record, self.random = clients.record, clients.random
        self.is_over = False
        self.jobs = {}  # The tenant of each acknowledged job.

    async def run(self):
        options = self.options
        users = [self.agent] * options.agents + [self.stream] * options.streams
        users += [self.job] * options.jobs + [self.reader, self.reader, self.limited, self.payer]
        users += [self.workflow] * options.jobs * (not options.upgrade_from)
        await asyncio.gather(*map(self.repeat, users))

    async def repeat(self, user):
        while not self.is_over:
            await asyncio.sleep(self.random.uniform(0.1, 0.4))
            await user()

    def chance(self, share):
        return self.random.random() < share

    def order(self, tenant, words, *, call=False, think=0):
        return f" [words={words} pace=30 call={int(call)} think={think} who={tenant}]"

    async def call(self, tenant, protocol, turns, body, headers, *, hang_up_s=None, way=None):
        """Repeats a call that has a key until it is answered. Gives the answer, or None."""
        texts = texts_of(turns)
        call = {"call": secrets.token_hex(6), "tenant": tenant, "protocol": protocol}
        options = {name: body.get(name) for name in ("stream", "store", "previous_response_id")}
        about = {"prompt": toy.digest(*texts), "marks": toy.marks(*texts), "headers": headers}
        about["asks_for_reasoning"] = PROTOCOLS[protocol].asks_for_reasoning.keys() <= body.keys()
        self.record("call", **call, **about, **options, tools="tools" in body)
        for _ in range(400 if "Idempotency-Key" in headers else 1):
            if way:
                answer, status = await self.clients.resumed_chat(way, call, body, headers)
            else:
                answer, status = await self.clients.chat(call, body, headers, hang_up_s)
            if answer.job:
                self.jobs[answer.job] = tenant
            if answer.is_whole:
                await self.clients.read(tenant, answer.job)
                if body["model"] == "auto" and self.chance(0.2):
                    await self.clients.label(tenant, answer.job, self.chance(0.5))
                return answer
            has_failed = status == 200 and answer.job and await self.has_failed(tenant, answer.job)
            if has_failed or status not in (200, *PASSING):
                break
            hang_up_s = None
            await asyncio.sleep(0.3)
        return None

    async def has_failed(self, tenant, job):
        job = await self.clients.read(tenant, job)
        return job is None or job["status"] == "failed"

    async def agent(self):
        """A growing conversation. Some fork, and another tenant sends some of the same turns."""
        random, clients = self.random, self.clients
        tenant, other = random.sample(["ann", "bob"], 2)
        protocol, fate, tag = (
            random.choice(list(PROTOCOLS)),
            random.choice(FATES),
            secrets.token_hex(6),
        )
        session = {"Keelhaul-Session": tag} if self.chance(0.5) else {}
        if session and int(tag, 16) % 2:
            session["Keelhaul-Deadline"] = "600"
        is_chain = protocol == "responses" and self.chance(0.6) and not self.options.upgrade_from
        is_keyed, has_tools = self.chance(0.8 if session else 0.3), self.chance(0.8)
        turns, answers, deletions = [], [], []
        most = self.options.turns
        for _ in range(random.randint(most // 2, most)):
            if self.is_over:
                break
            if len(turns) > 2 and self.chance(2 / most**1.2):
                turns = turns[: 2 * random.randrange(1, len(turns) // 2)]
            elif turns and not is_chain and self.chance(4 / most**1.2):
                # An agent rewrites an earlier message, as when it shortens a tool's result.
                old = turns[place := 2 * random.randrange(len(turns) // 2)]
                text = old.text.replace(random.choice(toy.WORD.findall(old.text)), toy.user_text(1))
                turns = [*turns[:place], replace(old, text=text), *turns[place + 1 :]]
            size = random.choice(
                [100] * (most // 8) + [3000, 9000, 30_000] if turns else [500, 12_000, 70_000]
            )
            think = random.choice([0, 0, 0, 6])
            order = self.order(
                tenant,
                random.choice([3] * most + [9, 9, 30, 30, 400]),
                call=self.chance(0.7),
                think=think,
            )
            asked = [
                *turns,
                Turn("user", toy.user_text(size) + order, turns[-1].call_id if turns else ""),
            ]
            body = {"model": "auto", "stream": self.chance(0.6)}
            body |= PROTOCOLS[protocol].body(asked, has_tools)
            if self.chance(0.1):
                copy = [
                    *asked[:-1],
                    Turn("user", toy.user_text(99) + self.order(other, 5), asked[-1].call_id),
                ]
                twin = body | PROTOCOLS[protocol].body(copy, has_tools)
                if answer := await self.call(other, protocol, copy, twin, session):
                    await clients.read(tenant, answer.job, foreign=True)
                    if fate == "all deleted" or self.chance(0.5):
                        await clients.delete(other, answer.job)
            if self.chance(0.02):
                # It samples a dozen answers to one history, and keeps few.
                samples = [self.call(tenant, protocol, asked, body, session) for _ in range(12)]
                for sample in filter(None, await asyncio.gather(*samples)):
                    if fate == "all deleted" or self.chance(0.9):
                        await clients.delete(tenant, sample.job)
            if is_chain and turns and fate in ("kept", "all deleted"):
                body |= PROTOCOLS[protocol].body(asked[-1:], has_tools)
                body["previous_response_id"] = turns[-1].id
            headers = session | ({"Idempotency-Key": secrets.token_hex(8)} if is_keyed else {})
            is_marked = self.chance(0.5) and not self.options.upgrade_from
            if fate == "some erased" and is_marked:
                headers["Keelhaul-Tags"] = tag
            if fate == "some unstored" and is_marked and protocol != "messages":
                body["store"] = False
            if fate == "previous deleted" and answers:
                deletions.append(asyncio.create_task(self.delete_soon(tenant, answers.pop().job)))
            if (answer := await self.call(tenant, protocol, asked, body, headers)) is None:
                continue
            turns = [*asked, answer]
            answers.append(answer)
            if fate == "some deleted" and self.chance(0.5):
                await clients.delete(tenant, answers.pop(random.randrange(len(answers))).job)
            if tag in clients.tagged and self.chance(0.3):
                await clients.erase(tenant, tag)
            await asyncio.sleep(random.uniform(0, self.options.think_s))
        await asyncio.gather(*deletions)
        if fate == "all deleted":
            random.shuffle(answers)
            await asyncio.gather(*(self.delete_soon(tenant, answer.job) for answer in answers))

    async def delete_soon(self, tenant, job):
        await asyncio.sleep(self.random.uniform(0, 0.03))
        await self.clients.delete(tenant, job)

    async def stream(self):
        random = self.random
        tenant, protocol = random.choice(["ann", "bob"]), random.choice(list(PROTOCOLS))
        think, has_tools = random.choice([0, 0, 60]), self.chance(0.5)
        order = self.order(
            tenant, random.randint(60, self.options.words), call=self.chance(0.5), think=think
        )
        turns = [Turn("user", toy.user_text(random.choice([100, 3000])) + order)]
        body = {"model": "auto", "stream": True, **PROTOCOLS[protocol].body(turns, has_tools)}
        headers = {"Idempotency-Key": secrets.token_hex(8)} if self.chance(0.7) else {}
        hang_up_s = random.uniform(0.1, 2) if self.chance(0.1) else None
        ways = [None, by_cursor, by_sdk, *[by_sequence_number] * (protocol == "responses")]
        way = None
        if not self.options.upgrade_from:
            body |= PROTOCOLS[protocol].asks_for_reasoning if self.chance(0.6) else {}
            way = random.choice(ways) if headers else None
        await self.call(tenant, protocol, turns, body, headers, hang_up_s=hang_up_s, way=way)

    async def small_call(self, tenant, model):
        turns = [
            Turn("user", toy.user_text(1200 if model == "auto" else 99) + self.order(tenant, 20))
        ]
        body = {"model": model, "max_tokens": 30, "timeout_s": 20}
        body |= PROTOCOLS["chat"].body(turns, False)
        await self.call(tenant, "chat", turns, body, {})

    async def limited(self):
        await self.small_call("limited", "auto")

    async def payer(self):
        await self.small_call("payer", "paid")

    async def job(self):
        """Several steps, of which some call a tool and wait for its result."""
        random, clients = self.random, self.clients
        tenant, text = random.choice(["ann", "bob"]), toy.user_text(random.choice([100, 20_000]))
        lengths = 4, 10, 20, 40, self.options.words
        steps = [
            {
                "instruction": toy.user_text(1)
                + self.order(tenant, random.choice(lengths), call=True)
            }
            | ({"tools": [CHAT_TOOL]} if self.chance(0.3) and not self.options.upgrade_from else {})
            for _ in range(random.randint(2, 5))
        ]
        key = {"Idempotency-Key": secrets.token_hex(8)}
        instructions = [step["instruction"] for step in steps]
        ids, urgency = [], random.choice([{"deadline_s": 5}, {"priority": "background"}])
        for _ in range(2):
            body = {"input": text, "steps": steps, **urgency}
            job, about = await clients.surely(tenant, "POST", "/v1/jobs", body, key)
            ids += [job["id"]] if about["status"] in (200, 202) else []
        if not ids:
            return
        self.jobs[ids[0]], results = tenant, {}
        while (job := await clients.read(tenant, ids[0], "?wait=2")) and not job["error"]:
            if job["status"] == "completed":
                break
            for call in job.get("tool_calls") or ():
                result = results.setdefault(call["step"], toy.user_text(200))
                body = {"results": [{"tool_call_id": call["id"], "output": result}]}
                await clients.surely(tenant, "POST", f"/v1/jobs/{ids[0]}/tool_results", body)
        seen, prompts = [text], []
        for place, step in enumerate(summary(job)["steps"] if job else ()):
            prompts.append(toy.digest(*seen, instructions[place]))
            seen += [step["text"], step["arguments"], results.get(place, "")]
        about = {"input": toy.digest(text), "prompts": prompts, **urgency}
        self.record("job", ids=ids, tenant=tenant, **about)

    async def workflow(self):
        """A chat whose job waits twice for a tool. Two results race under each later key."""
        tenant, name = self.random.choice(["ann", "bob"]), self.random.choice(list(PROTOCOLS))
        session = {"Keelhaul-Session": secrets.token_hex(6)} if self.chance(0.5) else {}
        turns, call_id, sent = [], "", []
        if self.chance(0.7):
            turns = [Turn("user", toy.user_text(9000)), Turn("assistant", toy.user_text(99))]

        def body(asked):
            return {"model": "review", **PROTOCOLS[name].body(asked, False)}

        for rivals in 1, 2, 2:
            headers = session | {"Idempotency-Key": secrets.token_hex(8)}
            size = self.random.choice([100, 12_000])
            asks = [[*turns, Turn("user", toy.user_text(size), call_id)] for _ in range(rivals)]
            calls = [self.call(tenant, name, asked, body(asked), headers) for asked in asks]
            answers = zip(asks, await asyncio.gather(*calls), strict=True)
            won = [(asked, answer) for asked, answer in answers if answer]
            self.record("expected", what="answers under one key", wanted=1, got=len(won))
            if not won:
                return
            asked, answer = won[0]
            turns, call_id = [*asked, answer], answer.call_id
            sent.append((asked, headers, answer))
            await asyncio.sleep(self.random.choice([0, 0, 0, 12]) * bool(call_id))

        async def expect(what, asked, headers, wanted):
            path = PROTOCOLS[name].path
            reply, about = await self.clients.surely(tenant, "POST", path, body(asked), headers)
            self.record("expected", what=what, wanted=wanted, got=about["code"] or reply["id"])

        if self.options.retention < 300:
            return  # The keys may expire during a fault.
        asked, headers, answer = self.random.choice(sent)
        await expect("a repeat", asked, headers, answer.id)
        await expect("another body", [Turn("user", toy.user_text(9))], headers, "key_reused")
        if self.chance(0.5):
            await self.clients.delete(tenant, answer.job)
            await expect("a repeat after the deletion", asked, headers, "key_ended")

    async def reader(self):
        """Reads a job's request back, which is most often that of a recent job."""
        jobs = list(self.jobs)
        for job in self.random.sample(jobs[-300:], min(2, len(jobs))) + jobs[-1:]:
            await self.clients.read(self.jobs[job], job, "?include=request", ask=self.clients.once)
        if jobs:
            job = self.random.choice(jobs)
            await self.clients.read(self.jobs[job], job, "?include=request", ask=self.clients.once)
