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

## Under faults

The simulator's `tools` workload posts results one by one, again and from rivals, while nodes fail. 1,600 schedules on one, three and five nodes kept every property. With the leader's check of the version taken out, the 27th schedule broke one.

## Left as it is

A parallel step that nothing needs, and that is not the answer, may still end the job with a call that a chat's caller never sees. No answer rests on it.

A result with an image starts a new job. To continue the old one, the record would have to hold the image, and the router would have to learn in mid-job that later steps need a model that sees it. Today it reads that from the request alone (`JobRequest.sends_images`).
