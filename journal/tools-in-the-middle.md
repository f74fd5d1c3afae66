# A tool call in the middle of a job

## The problem

A trial of 0.7.0 as a new user gave a job two steps: one called `run_tests`, and the next was to give a verdict. The job completed with "Approve."
The verdict's prompt held neither the call nor a result, and a chat's caller never saw the call. It needed no fault. The mechanism was that
`JobProgress` made a step ready once its needs were committed, whatever they held, and the prompt then left out any call with no result, because servers refuse those.

## What was chosen

**One gate.** Every step and round now passes `JobProgress._start`, which holds it while it sees a call with no result. Executors and readers both derive that from the records.

**Results are records of their own (`Answered`), and not steps.** The other option was to reuse open jobs, by submitting a workflow only as far as its first step with tools and
appending the rest later. That cannot work for a loop, whose steps must come in one request, or for items, and the rest of the workflow would not be durable.
Inserting result steps would renumber steps whose ids are already in the log.

**A second record, `Waiting`, says that nothing can run.** Leaders and replicas never unpack a job, and need to know that to wake readers, to stop handing the job out, and to spare it when chats are cancelled.
The options were:

| option | why not, or why |
| --- | --- |
| A flag on the step's own record | It saves a commit. But the executor would have to foresee that its other pending outputs free nothing, and an append or a partial post can leave a job waiting with no step's record at all. |
| Only the leader's memory | Readers at other nodes would have to unpack the job at each change, and a new leader would hand out every waiting job. |
| A record, proposed only if the job is still at the version that the executor saw | Chosen. It costs one more commit for each wait, and any race ends in one more hand-out. |

**A chat finds its job by the call's id.** An index from servers' ids to jobs would need a search of every partition, and servers reuse ids. The id that the caller gets packs the job's id and five bytes
for the call into 40 characters, which is the most that OpenAI takes in a history. The stored id stays the server's, since some chat templates expect their own form, and open jobs may name it in advance.

**A chat's reply is a function of the job and the turn.** The first design answered with whatever the job waited for at the moment. A repeat of an early request would then have got an answer built on results that its history does not hold.

## What I first got wrong

- A chat's own tools also go to a step that may stand in for the answer. With solve, check and revise, the solving step called a tool, the check passed, and the answer was the solving step's empty text. So an output whose calls were answered stands in for no step.
  Where `output_from` names the calling step itself, only a new job can answer, and the request starts one.
- A `prompt` template holds no messages, so a verdict step with a template still had no result. A step's name now stands for its text and its results.
- A reader that looked at a job's items before the result came cached the wrong ones.
- Stored jobs of 0.7.0 have steps that were committed past an open call. A commit of a held step therefore starts it first.

- A request was first compared with the job that its workflow would now make. A tester (a model) showed that this dropped a tag or `store: false` that only the later request had, so an erasure missed the tool's result, and that a repeat after an edit of the workflow started another job.
  The job now keeps a digest of the client's own options. The tester also showed that one hang-up cancelled a job for which another request waited, so each later request has a lease of its own.

## Results that hold images

At first such a result started a new job, whose first step could call the tool again without end. Now `Answered` holds the images, and the router must learn in mid-job that some steps need a model that sees them.

| option | outcome |
| --- | --- |
| Mark the whole job | A step that is pinned to a model without vision would fail, though it never sees the image. |
| Give each of the ten callers of `JobRequest.sends_images` the job's progress | Any caller that was missed would send an image to the wrong model. |
| `JobProgress.answer` marks the steps that will be shown the image | Chosen. The mark is a subclass with no field, so no client can set it and nothing stored changes. An executor already starts afresh with its router when a job's request changes, as for an append. |

My first comparison of a repeated result used `==`, and a client's parts are of a stricter type than stored ones. So the turn after an image started a new job. A test with two turns showed that.
The router's guess at a cached prefix ignores these images, which can cost time but no answer.

## Under faults

The simulator's `tools` workload posts results one by one, again and from rivals, while nodes fail. 1,600 schedules on one, three and five nodes kept every property. With the leader's check of the version taken out, the 27th schedule broke one.

## Left as it is

A parallel step that nothing needs, and that is not the answer, may still end the job with a call that a chat's caller never sees. No answer rests on it.

## The key of a request that continues a job

At first that key was looked up but not stored, so the same key with another body got a new job where it should get 422.
A key's only record was its job's `Accepted`, in the partition that the key hashes to, and the continued job is usually in another. These were the options:

| option | outcome |
| --- | --- |
| Put the key in the `Answered` record | A later request with that key asks the key's own partition, which knows nothing of it. |
| Submit an empty job under the key | It needs no new record, but it would show in listings, the feed of ended jobs and the reports. |
| A third kind of answer from every look-up of a key | It touches eight callers, repartitioning and recovery. |
| A row with no records under the key's hash, which holds the body's digest and the job's id | Chosen (`Claimed`). |

The archive and the bucket keep such a row as they keep a verdict. To every look-up it is a deletion, so the rule that a try must name its key's last deletion already keeps rivals and late tries out.
Only `submission.submit` asks what the name stands for. The same body follows it, another gets 422, and once the job is erased both get `key_ended`.
The claim is committed before the results are posted, so of two rival bodies only one posts. That costs a keyed turn one commit and one read. A post that then gets `busy` leaves the key tied to its body.
A repeat with other tags once started a second job, since tags are among the options that must match. An independent tester (a model) found that. A keyed request that does not match now looks for its own claim first.
