# The journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes its own time, so
its figures and file names may be out of date. The [manual](../README.md#documentation) describes the product as it is.
A patch beside an entry holds an option that was not chosen. The [bugs](bugs/README.md) have an index of their own.

## Aims and first choices

- [The main job and its target](main-job.md)
- [What the prior art taught](prior-art.md)
- [The first version](first-version.md)
- [Our own log, or etcd](etcd.md)
- [Who owns jobs and servers](ownership.md)
- [Layout, words and the manual](layout-and-words.md)
- [Leads that nobody has followed](leads.md)

## Routing

- [Routing by a job's chance of success](routing.md)
- [Predicted tokens in the choice of model](predicted-tokens.md)
- [The router's formulas in 0.4.0](routing-formulas.md)
- [Routing with scores: what went back to 0.3.0's way, and why](back-to-0.3.0.md)
- [What time is worth](value-of-time.md)
- [How far misses can fall, and what was left to take](misses-near-the-ceiling.md)
- [Routing without scores](routing-without-scores.md)
- [Routing by prefix caches](prefix-caches.md)
- [Conversations and KV memory](kv-memory.md)
- [How near the router is to the bound, on agents' traffic](near-the-bound.md)
- [A turn stands aside, and what a session is worth](turns-stand-aside.md)
- [Why sessions ended late](late-sessions.md)
- [Why sessions did worse on real processes](sessions-on-split-servers.md)
- [A price for a standing queue](standing-queue.md)
- [Silence is not a fault](silence.md)
- [Hundreds of models or adapters](many-models.md)
- [Sessions](sessions.md)
- [A session follows from one log](sessions-from-one-log.md)
- [Storing a conversation's text once](text-stored-once.md)
- [What a large turn still costs](cheaper-turns.md)
- [Calls that are not stored](unstored-calls.md)
- [Stored responses](stored-responses.md)
- [Which models a step may use](which-models-a-step-may-use.md)
- [Background jobs and trials](background-jobs.md)
- [The router's cost](router-cost.md)
- [Forecasting a pool's misses, and the autoscaler's metric](planning.md)
- [Paid models under a budget](paid-models.md)
- [What plain rules did better: using slack, and whole jobs](slack-and-whole-jobs.md)
- [Which of the router's mechanisms earn their lines](router-ablations.md)
- [Time with scores, and agents' calls: levers that were not kept](time-and-conversations.md)
- [A search of the real router without scores](last-search-without-scores.md)
- [A tag's bound, when wall clocks are days wrong](bounds-by-the-logs-clock.md)
- [Checking a request as what it is when it is sent](checked-as-sent.md)
- [Telling later text from earlier](ordering-hand-outs.md)
- [A job's parallel steps are one suspect](one-job-one-suspect.md)

## Learning quality

- [Reading scores without labels](reading-scores.md)
- [Quality without a score](agreement.md)
- [Labels, weak scores and names](labels-and-weak-scores.md)
- [What labels can give](what-labels-can-give.md)
- [Labels: a Kalman filter for each tenant](labels-by-tenant.md)
- [A model of the pool as judge](judge.md)
- [Noticing a model that gets worse](worse-models.md)
- [Tuning on random worlds, and trusting scores by degrees](random-worlds.md)
- [Labels move a tenant's bids, but not their sum](labels-and-bids.md)
- [Why labels gain less than they did](why-labels-gain-less.md)
- [Where labels fall short of the truth](where-labels-fall-short.md)
- [Scores no longer say how good a model is](how-good-a-model-is.md)
- [Words whose weights drift](drifting-words.md)

## Overload and shares

- [Whom to refuse, and who waits](overload.md)
- [Overload that lasts](lasting-overload.md)
- [One price for an overload](pricing-an-overload.md)
- [Serving an overload by predicted work left](overload-by-work-left.md)
- [Tenants' shares, and counting the mechanisms](tenant-shares.md)
- [Counting a tenant's tokens over the whole cluster](quotas.md)
- [When a worker's CPU is the limit](saturation.md)
- [One admission controller, and a flood at a single leader](one-admission-controller.md)
- [Refusing no more than a shortage of CPU requires](recovering-from-a-loss.md)
- [One queue for CPU, and what overload still costs](one-cpu-queue.md)
- [Quicker refusals under overload](quicker-refusals.md)
- [Bounded turns in a flood](bounded-turns.md)
- [Sharing the API among tenants, and what a tenant may see](sharing-the-api.md)
- [Room on links](room-on-links.md)
- [Sharing a budget between tenants](sharing-a-budget.md)
- [One kind of loan](one-kind-of-loan.md)

## Jobs and the API

- [Usage that can be billed](usage.md)
- [Finding late and wrong jobs](late-and-wrong-jobs.md)
- [Comparing models on prose](scores-of-trials.md)
- [OpenAI's Batch and Files](batches.md)
- [One ledger for money, quotas and usage](one-ledger.md)
- [Embeddings are passed on, and are not jobs](embeddings.md)
- [A tool call in the middle of a job](tools-in-the-middle.md)
- [The HTTP layer](http-api.md)
- [Agent jobs](agent-jobs.md)
- [Parallel steps: ids, progress and branches](job-progress-and-branches.md)
- [Long open jobs](long-open-jobs.md)
- [Images](images.md)
- [Anthropic's Messages API, and Codex](anthropic-and-codex.md)
- [Stored types apart from clients' bodies, and repeats by digest](stored-types-and-repeats.md)
- [The feed, feedback, reports and tags](results.md)
- [Keys that the API issues](keys-api.md)
- [A submit goes straight to its leader](one-retry-loop.md)
- [Carrying drafts to their watchers](draft-feed.md)
- [Live text goes past the leader](live-text-past-the-leader.md)
- [Tool calls and their results](tool-calls-and-results.md)

## Model servers

- [What is checked of a tool that is not strict](loose-tools.md)
- [Letting libraries check schemas](libraries-check-schemas.md)
- [Probing servers for tools and for tenants' caches](probes.md)
- [What counts as an answer](output-check.md)
- [Whose fault a failure is](blame.md)
- [Reading model streams](stream-reading.md)
- [Fewer events, fewer reads, and a small module in C](fewer-reads.md)
- [A native reader for streams, and a direct relay](native-reader.md)
- [Continuing a live step from its stem](continuing.md)
- [Continuing a text that follows reasoning](continuing-after-reasoning.md)
- [Showing reasoning, and resuming a stream](resuming-streams.md)
- [Planned stops that throw nothing away](planned-stops.md)
- [Streams under faults: the aims, and what stands in the way](streams-under-faults.md)
- [Lending slots between partitions and executors](lending-slots.md)
- [A cheaper step in the executor](cheaper-steps.md)
- [One pool under many logs](one-pool.md)
- [Replies that a sound and a broken server send alike](replies-in-doubt.md)
- [Caveats that admit a wrong answer](caveats-about-answers.md)
- [One reading of a reply's usage](one-reading-of-usage.md)

## Replication and membership

- [The replicated log, and how its bugs were found](replication.md)
- [One `Ready`, and a read-only status](replica-seam.md)
- [One leader for each partition, and slow disks](one-leader.md)
- [Leaders apart from executors](leaders-and-executors.md)
- [Quick fail-over, and no elections under load](fail-over.md)
- [Fail-over on machines that are barely fast enough](slow-hosts.md)
- [Uneven slow disks, and compaction](slow-disks.md)
- [Why three intact disks and an old one of five must wait](old-disk-of-five.md)
- [Changing the membership, and restarting into a bare majority](membership.md)
- [The command that changes a cluster's nodes](reconfigure.md)
- [Counting before the archive is copied](backfilling.md)
- [Forming a cluster only on request](forming.md)
- [Recovering under a new id, in place of restoring by a vouch](recover.md)
- [Settings belong to the cluster](committed-settings.md)
- [A range of protocol versions, and a committed one](protocol-versions.md)
- [The upgrade to 0.8.0 stops the cluster](the-upgrade-stops-the-cluster.md)
- [More partitions while running](more-partitions.md)

## Storage

- [How a node keeps its log and its ended jobs](storage.md)
- [Half the disk for each kept job](record-size.md)
- [Sealed segments in place of the catalog](segments.md)
- [Inputs that nodes do not read, and checkpoints beside the log](large-inputs-and-checkpoints.md)
- [Retention through an outage](retention-and-outages.md)
- [Ended jobs in a bucket](bucket.md)
- [Writing a lost upload again](remaking-uploads.md)
- [Keeping two clusters from erasing in one place](bucket-claims.md)
- [`recover` and read errors](recover-and-read-errors.md)
- [Replacing before discarding](replacing-before-discarding.md)
- [Which uploads to read back before a node is removed](auditing-stubs.md)
- [Counting deleted jobs alike on every node](counting-deleted-jobs.md)

## Operations

- [One list of alerts](alerts.md)
- [How long a planned stop waits](planned-stops.md)
- [The Helm chart](kubernetes.md)
- [Counting each token once](counting-tokens-once.md)
- [Six leads about settings, keys and money](leads-about-settings.md)
- [Which model an entry stands for](model-identity.md)
- [Only `apply` loosens a limit](only-apply-loosens.md)
- [Following the manual of 0.8.0 as a newcomer](newcomer-to-0.8.0.md)

## Speed and scale

- [Where the time goes in 0.7.0, at full size](where-the-time-goes.md)
- [Where the time goes, after the first redesigns](where-the-time-goes-in-one-pool.md)
- [Where the time goes in 0.8.0](where-the-time-goes-in-0.8.0.md)
- [The speed of 0.8.0, against its targets](speed-of-0.8.0.md)
- [Where a node's time goes](node-speed.md)
- [What a step costs when CPU is the limit](cpu-limit.md)
- [When to look for cyclic garbage](garbage-collection.md)
- [Does memory level off?](soak.md)
- [One beat for commits and outputs, and how many executors](commit-beat.md)
- [A commit cycle that follows the load](a-beat-that-follows-the-load.md)
- [A bare majority that is short of CPU](a-starved-bare-majority.md)
- [Quiet followers](quiet-followers.md)
- [Refusing a flood before decoding it](refusing-before-decoding.md)
- [Work that does not depend on the load](idle-work.md)
- [What a job costs the processes that keep its partition](partition-cost.md)
- [Jobs stay off the processes that keep partitions](sparing-the-log.md)
- [Many runners, and changes under load](scaling-out.md)
- [The three failures that appear only at scale](three-failures.md)
- [Ten times, on separate machines](ten-times.md)
- [Ten times the load, on separate machines](ten-times-on-separate-machines.md)
- [One pool on separate machines](one-pool-on-separate-machines.md)
- [Keeping conversations at home](keeping-conversations-home.md)
- [Leaders first, and lateness that is not load](leaders-first.md)
- [Slow leaders on separate machines](slow-leaders-on-separate-machines.md)
- [Leads follow room](leads-follow-room.md)
- [The figures of release 0.3.0](performance-of-0.3.0.md)
- [What the fixes of 0.5.0 cost](cost-of-0.5.0.md)
- [What a flat profile costs, and what was left to take](cold-caches.md)
- [What a small job costs, against 0.5.0](cost-of-small-jobs.md)
- [The tails of twelve nodes: a short cycle and a spare worker](short-cycle-and-a-spare-worker.md)
- [The figures of release 0.6.0](performance-of-0.6.0.md)
- [The comparisons with earlier releases](figures-before-0.8.0.md)
- [Five of twelve nodes killed, with one worker each](one-worker-nodes.md)
- [Leases on chats, and failures that outlast a leader](leases-on-chats.md)

## Benchmarks and checks

- [Simulated servers and the load generator](simulated-servers.md)
- [A fair test of routing](fair-test.md)
- [A harder routing benchmark](harder-benchmark.md)
- [The router on the second held-out worlds](held-out-results.md)
- [The routing results of 0.3.0](routing-of-0.3.0.md)
- [A routing benchmark that can see a loss](routing-benchmark-that-sees-a-loss.md)
- [Measuring the cluster](cluster-benchmark.md)
- [A cluster benchmark with real servers' streams and agents' prompts](realistic-benchmark.md)
- [A benchmark that sees agents](agents-benchmark.md)
- [Checking the promises from outside](fault-tests.md)
- [Keeping the check of every promise in the project](stories.md)
- [Tests that fail now and then](steady-tests.md)
- [Rechecking the wrong results on running clusters](rechecking-wrong-results.md)
- [What the first fixes after 0.6.0 cost the main job](cost-of-the-fixes-after-0.6.0.md)
- [The promise check of the first fixes after 0.6.0, and its leads](check-of-the-fixes-after-0.6.0.md)
- [Leads from the testers of overload, budgets, blame and sessions](leads-after-the-overload-fixes.md)
- [Checking the new promises of 0.8.0 from outside](check-of-0.8.0.md)
- [A review of the tests that 0.8.0 deleted or loosened](changed-tests-of-0.8.0.md)
- [The release of 0.8.0: what was checked, and what is left](what-0.8.0-left.md)
