# Bugs

A file for each bug, with how it was found, its cause and its fix. Early reviews numbered their finds apart, so some ids recur.
Those that are still open are in the [known issues](../../docs/known-issues.md).

## Lost data

- [L1](L1-backup-archive-ahead-of-its-log.md): a backup's archive could be ahead of its log
- [L1](L1-jobs-vanish-after-a-restore.md): jobs accepted after a restore or a vouch vanished
- [L2](L2-abandoned-change-removes-a-live-node.md): a change of nodes that a restore gave up removed a live node
- [L2](L2-surviving-disk-forks-the-cluster.md): a disk from before a restore forked or overwrote the live cluster
- [L3](L3-reconfigure-ignores-addresses.md): `reconfigure` said "Done" having done nothing
- [L4](L4-one-stale-retention-erases.md): one node's stale `retention_s` erased jobs everywhere
- [L5](L5-lost-archive-drops-the-log.md): a lost archive took its node's log with it, and the first fix deadlocked
- [L5](L5-passing-read-error-drops-every-copy.md): a passing read error made every node drop its archive and log
- [L6](L6-emptied-node-founds-a-second-cluster.md): an emptied node founded a second cluster
- [L7](L7-old-sole-voter-leads-alone.md): a disk from when its node was the only voter led alone
- [L8](L8-one-witness-attests-an-old-disk.md): one witness attested an old disk
- [L9](L9-backup-of-an-emptied-node.md): `backup` passed a node that had not recovered
- [L10](L10-gateway-with-a-gap.md): what a node serves while ended jobs are missing
- [L10](L10-missing-jobs-given-up.md): a vouched node gave up its missing jobs after 20 s
- [L11](L11-every-mount-missing.md): with every mount missing at once, a new cluster forms
- [L11](L11-losses-with-no-fix.md): the losses that no rule can prevent
- [L11](L11-old-disk-beside-an-empty-one.md): an empty disk recovered from an old one
- [L11](L11-retention-runs-through-an-outage.md): jobs expired unread during an outage
- [L11](L11-wiped-node-takes-a-removed-id.md): a wiped node took a removed id from one stale peer
- [L12](L12-erased-job-is-created-again.md): an erased job came back with its text
- [L12](L12-late-try-hides-a-job.md): a late first try hid a completed job
- [L13](L13-late-reconfigure-undoes-a-later-one.md): a finished `reconfigure` acted again
- [L13](L13-late-tag-call-erases-later-jobs.md): a tag call that had returned erased later jobs
- [L13](L13-refused-deletion-erases-its-job.md): a deletion that got 409 erased its job later
- [L14](L14-lost-catalog-write.md): one lost write to a catalog lost jobs
- [L15](L15-vouch-after-growth.md): after growing from one node, a vouch threw out the only surviving disk
- [L16](L16-backup-during-a-change.md): a backup that overlapped `reconfigure` could not be restored
- [L16](L16-backup-passes-a-zeroed-page.md): `backup` passed a catalog with a zeroed page
- [L17](L17-cluster-forms-beside-its-data.md): nodes formed a new cluster on folders that were not empty
- [L17](L17-start-deletes-split-files.md): every start deleted a user's `split-*` files
- [L18](L18-shrinking-keeps-a-damaged-copy.md): shrinking kept only a damaged copy
- [L19](L19-backup-of-a-lost-archive.md): `backup` passed a lone node that had lost its archive
- [L20](L20-empty-node-joins-the-abandoned-history.md): after a restore, an empty node joined the history that was given up
- [L21](L21-given-up-sole-voter-serves.md): a sole voter from an abandoned history served beside the live cluster
- [L30](L30-vouch-gives-up-jobs-for-lack-of-room.md): `--vouch` gave up readable jobs for lack of room
- [L31](L31-vouch-drops-all-for-one-page.md): `--vouch` gave up every archived job for one page that held none
- [L32](L32-vouch-in-a-passing-read-error.md): a lone node's `--vouch` during a passing read error gave up its jobs
- [L33](L33-failed-syncs-cost-a-sound-archive.md): after failed syncs, `--vouch` gave up a sound archive
- [L34](L34-repartition-removes-damaged-copies.md): `repartition` removed files that had been set aside as damaged
- [L35](L35-files-of-root-pass-for-damage.md): a node or a restore that ran as root left files which the service took for damage
- [L36](L36-machine-passes-for-another-node.md): after a restore, a machine passed for the node that got its id
- [L37](L37-one-damaged-copy-hides-another.md): one damaged archive hid the jobs of another from `--vouch`
- [L38](L38-damaged-root-hides-every-job.md): one bit in the root page of `rows` cost a lone node every archived job
- [L39](L39-vouch-when-the-log-is-struck-too.md): `--vouch` gave up a lone node's archive if its log was struck too
- [L40](L40-salvage-leaps-over-sound-jobs.md): after a missing file, sound jobs of the next were given up
- [L41](L41-move-keeps-a-lost-row.md): a move let go of the only good copy of a job
- [L42](L42-only-copy-goes-at-the-next-start.md): a vouched node's damaged files went at its next start
- [L43](L43-backup-beside-lost-jobs.md): `backup` exited 0 without the jobs that no node could read
- [L44](L44-leftovers-that-were-never-replaced.md): a folder that was set aside was deleted though the cluster lacked its jobs
- [L45](L45-late-mount-is-overwritten.md): a disk that was mounted after its node had started was written over
- [L46](L46-full-disk-cuts-an-unread-log.md): a vouch on a full disk could cut an unread log short
- [L48](L48-repartition-spoils-a-backup.md): `repartition` of a backup's folder spoiled that backup
- [L49](L49-change-drops-a-node-beside-stand-ins.md): a change let go of a node that was down, and had the only good copy of some jobs
- [L50](L50-joining-removes-a-draft.md): a node that joined afresh removed what a repartition had left
- [L51](L51-later-partition-overrules-the-membership.md): in a cluster that was ever restored, one old disk forked every partition but the first
- [L52](L52-start-spoils-a-backup.md): a start on a backup's folder spoiled that backup
- [L53](L53-empty-node-frees-an-old-disk.md): an old disk and an empty one of five forked a cluster that had grown
- [L54](L54-vouch-lasts-for-the-process.md): a vouch lasted for as long as its process
- [L55](L55-sole-voter-recovers-a-stage-behind.md): an old disk from the learning stage of a growth recovered alone
- [L56](L56-new-read-error-passes-for-a-lasting-one.md): a timer gave up jobs that could not be read
- [L57](L57-node-fills-in-a-late-requests-condition.md): a node filled in a late request's condition
- [L59](L59-done-on-an-empty-cluster.md): `reconfigure` said "Done" of a cluster that had none of the jobs
- [L60](L60-uploads-go-to-a-mistyped-bucket.md): uploads went to a mistyped bucket
- [L61](L61-copies-go-after-a-part-was-cut.md): nodes dropped their copies of a part that had been cut short
- [L62](L62-marker-expires-a-backups-own-jobs.md): the old cluster's expiry took the jobs that a backup still held
- [L63](L63-denied-while-abandoning.md): a node answered 404 while it gave up a segment
- [L63](L63-failed-abandon-denies-jobs.md): a node denied its jobs after its disk had failed for ten seconds
- [L64](L64-stand-ins-replace-text.md): nodes replaced their sound files with each other's stand-ins
- [L65](L65-segment-deleted-before-its-copy.md): slow disks deleted a segment everywhere before anything was copied
- [L66](L66-read-error-while-converting.md): a passing read error during the conversion destroyed converted jobs
- [L67](L67-mended-job-vanishes.md): a job that was once mended vanished when its segment was copied again
- [L68](L68-idle-node-needs-a-vouch.md): a single node that had been idle could not make its manifest again
- [L68](L68-unread-manifest.md): a read error at a start overwrote a sound manifest
- [L69](L69-torn-erasure.md): a kill and then a power loss cost a single node a batch
- [L70](L70-recover-gives-up-a-log.md): `recover` gave up a whole log for a passing read error
- [L71](L71-repeated-recover-gives-up.md): a repeated `recover` gave up the jobs behind a read error
- [L72](L72-recover-prefers-a-stub.md): `recover` preferred a dead stub to the text in another backup
- [L73](L73-recover-dates-too-late.md): jobs from before the printed time were lost
- [L74](L74-recover-needs-the-identity.md): one bad bit in `identity` made `recover` refuse a folder
- [L75](L75-one-key-two-jobs.md): after a `repartition`, one backup gave a key two jobs
- [L76](L76-done-of-a-grown-second-cluster.md): `reconfigure` said `Done` of an empty second cluster
- [L77](L77-erasure-writes-back-a-bad-read.md): an erasure wrote a bad read over another job
- [L78](L78-damage-before-the-copies-go.md): nodes dropped sound copies after an object was damaged
- [L79](L79-lost-index-loses-parts.md): one bad bit in an index lost its intact parts
- [L80](L80-copy-destroys-live-jobs.md): a rehearsal or a clone destroyed the live cluster's jobs
- [L81](L81-new-partition-uploads-to-a-mistyped-url.md): a new partition uploaded to a mistyped `url`
- [L82](L82-unreadable-object-is-never-mended.md): an object that was listed but unreadable was never mended
- [L83](L83-late-erase-after-a-fast-clock.md): a late erasure destroyed later jobs after a clock was days wrong
- [L84](L84-recover-shortens-retention.md): a recovery brought back a shorter retention
- [L85](L85-recover-swaps-a-job-for-a-deleted-one.md): `recover` dropped a job, and revived its key's deleted one
- [L86](L86-recover-gives-up-text.md): `recover` left jobs damaged for a passing read error of the backup
- [L87](L87-recover-ignores-set-aside-workers.md): `recover` ignored what a node had set aside when it joined afresh
- [L88](L88-recover-overlooks-a-live-majority.md): an older backup made `recover` overlook a live majority
- [L89](L89-reboot-skips-the-hold.md): jobs expired at once after an outage with a reboot
- [L90](L90-shrink-to-an-unreadable-disk.md): a change of nodes left only a disk that could not read
- [L100](L100-change-of-nodes-counts-a-stub.md): a change of nodes counted a stub as the remaining copy
- [L101](L101-recover-reuses-an-uploads-indexes.md): `recover` used indexes that an upload already had
- [L102](L102-stub-is-a-stray-after-a-full-disk.md): a crash on a full disk left a stub as a stray
- [L103](L103-recover-misses-partitions.md): `recover` left out partitions that only the log knew of
- [L91](L91-shrink-while-converting.md): a shrink during a conversion counted a repair that was only in memory
- [L92](L92-error-passes-during-the-survey.md): mended jobs vanished if a read error cleared between two passes over a stray
- [L104](L104-swap-of-nodes-counts-a-stub.md): a change that adds a node counted a stub as a copy
- [L105](L105-silent-node-has-the-last-text.md): a silent node is removed with the last text of a damaged upload
- [L106](L106-one-bit-costs-a-whole-log.md): one bad bit in the log's manifest made `recover` give up the log
- [L107](L107-cut-backup-passes-for-whole.md): `recover` took a half-copied backup for whole
- [L115](L115-copy-erases-while-the-live-cluster-is-down.md): a copy can erase while the live cluster is down
- [L116](L116-late-list-ends-a-clones-wait.md): a late list of claims ended a clone's wait
- [L117](L117-swap-trusts-unread-text.md): a swap trusted text that nobody had read
- [L123](L123-recover-merges-a-set-aside-history.md): `recover` took a set-aside folder of another history
- [L124](L124-old-disks-known-to-another-partition.md): disks that one partition knows to be old lose the jobs of another
- [L125](L125-recover-leaves-out-its-own-folder.md): `recover` left out a set-aside folder of its own cluster
- [L127](L127-an-old-sole-voter-served-beside-distant-nodes.md): an old sole voter served beside distant nodes
- [L128](L128-a-snapshot-from-before-finalize-served-alone.md): a snapshot from before `finalize` served alone
- [L126](L126-a-disk-known-to-be-old-was-still-trusted.md): a disk that one partition knew to be old was still trusted by another
- [L133](L133-an-idle-witness-forgot-a-later-disk.md): an idle node forgot in a crash that it had seen a peer's later disk

## Wrong answers

- [W1](W1-bound-crossed-on-a-stale-file.md): a step with `min_model` completed on a weaker model
- [W1](W1-queued-step-ignores-a-reload.md): a waiting step ran on a model that a reload had ruled out
- [W2](W2-background-jobs-accept-a-swap.md): background jobs accepted a swapped model
- [W2](W2-ids-lost-at-a-restart.md): a swapped model's answers were accepted after a restart
- [W2](W2-ids-lost-when-servers-change.md): a change of `servers_file` excused a swapped server
- [W2](W2-new-runner-accepts-a-swap.md): a new runner accepted a swapped model
- [W3](W3-skipped-step-drops-a-tool-call.md): a skipped last step dropped the tool call
- [W3](W3-skipped-step-ignores-the-format.md): a skipped last step ignored a chat's format
- [W3](W3-usage-leaves-out-a-template.md): the estimate of usage left out a template
- [W4](W4-client-hides-a-saved-job.md): the client raised a refusal after a lost reply
- [W4](W4-nginx-says-nothing-was-created.md): nginx said that nothing was created, when a job existed
- [W4](W4-repeat-after-a-removal.md): a keyed repeat got 422 once its workflow or model was removed
- [W4](W4-run-hides-its-job.md): `run` raised a bare `Denied` for a job that went on
- [W4](W4-submit-names-a-key-that-doubles-the-job.md): doing as `submit` said made a second job
- [W5](W5-client-confirms-a-deletion.md): the client confirmed a deletion that erased nothing
- [W5](W5-client-denies-a-deletion.md): the client denied a deletion that it had made
- [W5](W5-runner-confirms-a-deletion.md): a runner answered 204 to a deletion that erased nothing
- [W6](W6-reasoning-committed.md): reasoning was committed as the answer
- [W7](W7-cut-call-is-called-completed.md): a response called a cut tool call completed
- [W7](W7-tool-calls-put-together-wrongly.md): tool calls were invented, lost or joined
- [W8](W8-context-shift.md): llama.cpp's context shift went unnoticed
- [W8](W8-ollama-drops-the-prompt.md): Ollama dropped part of a prompt unnoticed
- [W9](W9-format-turns-off-other-keywords.md): one `format` turned off unrelated keywords
- [W9](W9-multiple-of-in-binary.md): 19.99 was no multiple of 0.01
- [W9](W9-nested-answer-runs-out-of-time.md): a valid nested answer ran out of time
- [W10](W10-appended-schema-is-reordered.md): an appended schema had its keys sorted
- [W10](W10-client-sends-infinity-as-null.md): the client sent infinity as null
- [W10](W10-null-drops-a-workflows-times.md): null replaced a workflow's times
- [W10](W10-parallel-tool-calls-dropped.md): `parallel_tool_calls` was dropped
- [W10](W10-responses-history-out-of-order.md): a valid history was put in an order that servers refuse
- [W11](W11-wait-for-a-full-model.md): the wait for a full model ignored its requests' predicted tokens
- [W12](W12-guessed-limit-cuts-live-chats.md): a guessed `max_tokens` cut other tenants' live chats
- [W12](W12-live-chat-cut-by-a-small-model.md): a live chat failed `context_exceeded` while a model had room
- [W13](W13-nodes-differ-after-an-upgrade.md): after an upgrade from 0.3.0, nodes listed and counted different jobs
- [W14](W14-grown-cluster-never-hears-its-first-node.md): added nodes never heard the first one
- [W15](W15-cursor-serves-any-tenant.md): a cursor served any tenant
- [W15](W15-empty-tenant-means-everyone.md): an empty `?tenant=` meant every tenant
- [W16](W16-idle-cluster-counts-expired-jobs.md): an idle cluster went on counting expired jobs
- [W16](W16-labels-outlive-jobs.md): reports counted the labels of deleted jobs without the jobs
- [W16](W16-lagging-leader-sets-the-clock-back.md): a lagging node that won set the log's clock back
- [W16](W16-open-job-called-late.md): an open job that was on time counted as late
- [W16](W16-trial-leaves-its-split.md): a trial of `small` ran on `large`
- [W16](W16-verdict-vanishes-before-its-job.md): a read that overlapped expiry or deletion lost `correct`
- [W17](W17-runner-outlives-a-restore.md): after a restore, jobs completed with the answer to another question
- [W18](W18-aborted-tool-call.md): half a tool call passed for a whole one
- [W18](W18-half-a-stream-behind-a-proxy.md): half a stream passed for the whole behind a proxy
- [W18](W18-numeric-fault-as-a-stop.md): half a sentence was committed after a fault in SGLang
- [W19](W19-busy-server-counts-as-tried.md): one 503 counted as having tried a server
- [W19](W19-discarded-attempt-fails-its-job.md): a discarded attempt's late failure ended a job that had moved on
- [W19](W19-draining-server-cuts-chats.md): a server's graceful shutdown cut the live chats that it was streaming
- [W19](W19-short-outage-taken-for-crashes.md): three seconds of 502 failed jobs as having crashed four servers
- [W20](W20-new-option-fails-jobs.md): a reload that added `extra_sampling` failed accepted jobs as too long
- [W21](W21-client-denies-a-tag-erasure.md): `delete_tag` said that nothing had changed, after erasing jobs
- [W22](W22-odd-keyword-turns-off-the-schema.md): one odd keyword turned off the whole schema
- [W23](W23-default-limit-called-context.md): a live chat that the default limit cut failed as `context_exceeded`
- [W24](W24-first-id-is-anothers.md): a server in the wrong model's list was accepted
- [W25](W25-reasoning-that-names-its-tag.md): reasoning that mentioned its opening tag was committed
- [W26](W26-live-stream-sends-reasoning.md): a live stream sent reasoning, and then failed
- [W27](W27-server-cap-passes-for-the-limit.md): a server's own cap passed for the step's `max_tokens`
- [W28](W28-null-content-dropped.md): `content: null` was dropped from an assistant's message
- [W29](W29-client-sends-bytes-as-base64.md): the client sent bytes as base64
- [W30](W30-small-rise-is-not-tried.md): a job that fitted failed because its limit had been lowered a little
- [W31](W31-padded-prompt-is-not-sent.md): a padded table that fitted was never sent
- [W32](W32-vllm-count-walks-down.md): live chats failed as too long on some releases of vLLM
- [W33](W33-chat-limit-cuts-the-draft.md): a chat's token limit cut the draft
- [W34](W34-reload-accepts-a-misplaced-server.md): any reload accepted a server in the wrong list
- [W35](W35-cached-prompt-counted-as-output.md): a cached prompt was counted as output
- [W36](W36-system-hides-developer.md): a step's `system` hid the caller's `developer` message
- [W37](W37-shown-block-cut.md): an answer that showed a reasoning block lost its first half
- [W38](W38-ollama-drops-developer.md): Ollama's templates left out a `developer` message
- [W39](W39-calls-with-one-id-joined.md): two calls with one index and one id were joined
- [W40](W40-dense-live-chat-is-cut.md): a live chat with a dense prompt was cut by the small model
- [W41](W41-live-chat-gets-a-swapped-models-text.md): a live chat was sent a swapped model's text, and then failed
- [W50](W50-read-error-in-the-upgrade-unlists-jobs.md): a read error during the upgrade left jobs out of lists and reports for good
- [W60](W60-repeat-after-the-upgrade.md): a keyed chat's repeat got `key_reused` after the upgrade
- [W61](W61-retry-makes-a-deleted-job-again.md): a retry made a job again after another had deleted it
- [W62](W62-abandon-flag-and-a-cut.md): with `--abandon-missing-jobs`, a short cut hid jobs that the peers had
- [W70](W70-background-jobs-forget-their-refusals.md): background jobs failed as too long while a model had room
- [W71](W71-shared-id-picks-the-wrong-heir.md): after a rename, `min_model: "large"` ran on the small model
- [W72](W72-repeated-call-runs-twice.md): a tool call that the server repeated became two
- [W73](W73-inch-mark-hides-the-closing-tag.md): an inch mark made the closing tag look quoted
- [W74](W74-unnamed-stop-ends-reasoning.md): reasoning that `stop` ended was committed if the server named no stop string
- [W75](W75-unreadable-tool-spends-every-attempt.md): a tool that llama.cpp could not read failed the job for another reason
- [W76](W76-url-names-another-tag.md): a URL that is not UTF-8 named another tag or tenant
- [W77](W77-live-repeat-of-a-plain-chat.md): a live repeat streamed a draft that was then discarded
- [W78](W78-step-name-is-not-put-in.md): `{{a-b}}` reached the model in place of that step's output
- [W79](W79-runner-answers-from-both-histories.md): a runner answered from both sides of a restore
- [W80](W80-moved-step-forgets-its-refusals.md): a step that changed executor spent its attempts on the same refusals
- [W81](W81-repeated-append-after-a-removal.md): a repeated append got 422 once its model was removed
- [W82](W82-recovered-job-is-not-counted.md): reports left out a job that had been lost for a while, and its feedback
- [W83](W83-pool-leaves-out-a-late-runner.md): `/v1/pool` left out a late runner's requests, and did not say so
- [W84](W84-tool-choice-is-not-checked.md): `tool_choice` did not hold on a server that ignores it
- [W85](W85-min-tokens-called-context.md): a `min_tokens` above `max_tokens` failed as `context_exceeded`
- [W86](W86-labels-of-format-1-jobs.md): labels that 0.4.0 gave to jobs of 0.3.0 were not counted
- [W87](W87-replaced-tail-revives-a-job.md): a restore could bring an ended job back from a tail that was never committed
- [W88](W88-vouch-brings-back-expired-jobs.md): a lone node's vouch brought back expired jobs
- [W89](W89-feed-skips-jobs-after-a-vouch.md): after a vouch that lost entries, a feed reader missed later jobs
- [W90](W90-stop-token-ends-reasoning.md): reasoning that a stop token or pattern ended was committed
- [W91](W91-own-stop-pattern-taken-for-a-fault.md): a step's own `stop_regex` failed its job
- [W92](W92-holder-of-abandoned-jobs-joins.md): after `--abandon-missing-jobs`, a machine that had them joined and answered differently
- [W93](W93-forbidden-call-without-tools.md): a step that forbade calls completed on one
- [W94](W94-bad-escape-hides-a-cut.md): half a tool call with a bad escape was committed
- [W95](W95-schema-check-refuses-sound-outputs.md): the schema check refused two kinds of sound output
- [W96](W96-llama-cpp-cuts-a-prompt.md): llama.cpp cut a long prompt, and the job completed
- [W97](W97-feed-skips-a-replaced-tail.md): after a vouch, the feed still skipped jobs in two cases
- [W99](W99-jobs-of-a-missing-file-are-denied.md): after a vouch, a lone node denied the jobs of a missing file
- [W101](W101-feed-repeats-jobs-at-a-harmless-vouch.md): a vouch that lost nothing made the feed repeat jobs
- [W102](W102-feed-omits-a-job-that-a-restore-undeletes.md): the feed does not give a deleted job that a restore brings back
- [W103](W103-erased-job-stays-gone-after-a-restore.md): a follower that erased ahead differs from its peers after a restore
- [W104](W104-operators-erase-leaves-a-tenants-jobs.md): an operator's erase of a tag said that it was done, and left a tenant's jobs
- [W105](W105-reasoning-models.md): callers of reasoning models were refused or misinformed
- [W107](W107-replies-on-trust.md): servers' replies were taken on trust
- [W114](W114-stale-backup-dated-as-the-newest.md): a stale backup was dated as the newest
- [W115](W115-tag-erased-for-the-wrong-tenant.md): an operator's tag erase said "done" for the wrong tenant
- [W116](W116-abandoned-jobs-return.md): a machine with jobs that 0.5.0 had abandoned was let in after the upgrade
- [W117](W117-verdict-outlasts-its-segment.md): a report counted more labels than jobs
- [W118](W118-tools-of-a-large-request.md): a large request's tools were refused, or not shown
- [W119](W119-a-failures-time-is-unknown.md): most of a failed job's time showed as unknown
- [W120](W120-answer-cut-after-parsed-reasoning.md): an answer that showed `</think>` after parsed reasoning lost its start
- [W121](W121-empty-call-lost-under-a-shared-id.md): a tool call with `{}` vanished where all calls had one id
- [W122](W122-result-answers-another-call.md): a tool's result was given as the answer to another step's call
- [W123](W123-cut-call-is-run.md): a cut tool call became a whole one, and an agent ran it
- [W124](W124-reasoning-returns-as-the-user.md): reasoning came back to the model as the user's words
- [W125](W125-split-turn-parts-calls-from-results.md): a turn in several messages parted calls from their results
- [W126](W126-namespace-not-passed-on.md): a namespace's description was dropped, and its tools could not be chosen
- [W127](W127-accepted-result-fails-the-job.md): an accepted tool result failed the job, with an untrue reason
- [W128](W128-base-answers-for-adapter.md): the base model's text was committed as an adapter's
- [W129](W129-apply-accepts-a-later-swap.md): an unrelated `apply` accepted a later swap
- [W130](W130-unanimous-swap-accepted.md): a swap was accepted once every server had made it
- [W131](W131-filtered-text-committed.md): text that a provider's filter cut was committed as whole
- [W132](W132-unknown-ending-is-whole.md): an unknown `finish_reason` counted as `stop`
- [W133](W133-whole-answer-called-cut.md): a whole answer was called cut, and its call went unchecked
- [W134](W134-reasoning-committed.md): reasoning was committed as the answer
- [W135](W135-strict-schema-unchecked.md): outputs that broke a strict schema were committed
- [W136](W136-proxy-hides-cut-prompt.md): behind a proxy, the answer to a cut prompt was committed
- [W137](W137-servers-cap-passes-for-the-limit.md): a server's own cap passed for the step's limit
- [W138](W138-call-with-a-shared-id-vanishes.md): one of two tool calls with the same id vanished
- [W139](W139-woken-process-ends-live-chats.md): a leader or an executor that woke from a pause ended sound live chats
- [W140](W140-leftover-tag-breaks-a-live-chat.md): a closing tag that a parser left broke a live chat
- [W141](W141-sessions-wrong-deadlines.md): a refused call gave its session a deadline, and a change of leader restarted one
- [W143](W143-quoted-tags-leak-reasoning.md): reasoning that quoted its closing tag was committed
- [W144](W144-output-read-as-servers-words.md): a model's output, quoted in an error, took away later system messages
- [W145](W145-required-member-unchecked.md): a tool call that lacked a required member was committed
- [W160](W160-answer-cut-at-the-wrong-tag.md): after a long line of reasoning, an answer lost its start
- [W161](W161-high-count-hides-a-cut.md): a count past the limit hid a cut
- [W162](W162-consent-outlasts-a-roll-back.md): consent to a model id outlasted its roll-back
- [W163](W163-joined-messages-run-together.md): two messages of one role ran together
- [W164](W164-small-count-hides-a-cut-prompt.md): behind a proxy, some cut prompts still go unseen
- [W142](W142-reports-differ-between-nodes.md): reports differ between nodes
- [W165](W165-swapped-base-under-an-adapter.md): a swapped base went unseen while jobs asked only for its adapter
- [W166](W166-whole-call-dropped-near-the-limit.md): a whole tool call was dropped when reasoning brought the count near the limit
- [W167](W167-whole-call-before-cut-text.md): a whole tool call is left out of a reply if cut text follows it
- [W168](W168-keyword-of-another-draft.md): a strict schema's keywords from another draft were passed over
- [W169](W169-stray-mark-moves-the-answer.md): a stray quotation mark in the reasoning let half an answer be committed
- [W170](W170-ended-session-was-recalled.md): a session that ended at 256 calls gave its deadline to the next
- [W175](W175-adapter-wipes-a-changed-id.md): an adapter's reply wiped its base's change of id
- [W186](W186-model-changes-within-a-stream.md): another model's text passed under the first chunk's id
- [W187](W187-skipped-round-loses-calls.md): a chat lost its tool call behind a skipped round
- [W188](W188-required-behind-a-reference.md): a call that lacked a required member passed behind some `$ref`s
- [W189](W189-no-ending-passes-for-stop.md): half an answer, or a refusal, was committed as whole
- [W190](W190-references-in-two-scopes.md): a schema's verdict was taken from another scope
- [W194](W194-one-key-two-jobs-with-a-bucket.md): with a bucket, a recovery can give one key two jobs
- [W195](W195-session-through-an-old-node.md): during an upgrade, a call through a node of 0.6.0 gave its session no deadline
- [W196](W196-sessions-and-wall-clocks.md): after a fail-over, a wall clock's error was taken off each session's deadline
- [W197](W197-unreported-first-call.md): a session lost its deadline if a node died between its first job's commit and its own
- [W198](W198-sessions-across-a-repartition.md): a `repartition` revived an ended session, or lost a deadline
- [W199](W199-first-call-on-slow-links.md): on very slow links, a session's first call runs out of time
- [W201](W201-lost-call-at-a-new-home.md): a session lost its deadline if the node of its first call at a new home died
- [W202](W202-restart-after-an-outage.md): a restart after a boot gave a session back the whole outage
- [W200](W200-trust-outlives-a-rollback.md): after a rollback, `vouched_for` stays in force though no file has it
- [W203](W203-long-call-looked-idle.md): a session ended as idle while its long call ran
- [W204](W204-first-calls-in-a-hand-over.md): overlapping first calls got different deadlines across a change of leader
- [W205](W205-one-boot-with-a-fast-clock.md): one machine's boot with a fast wall clock shortened sessions
- [W206](W206-repeat-after-a-repartition.md): a repeat after a `repartition` made a session forget its running call
- [W207](W207-staggered-boot.md): a session left out an outage if each node restarted before any led
- [W208](W208-required-in-a-union.md): a call that lacked required members passed in a union
- [W209](W209-restart-after-a-fast-boot.md): a restart after a boot with a fast clock shortened sessions
- [W210](W210-deleted-call-seems-idle.md): deleting a long call's job ended its session as idle
- [W211](W211-repeat-keeps-a-session-alive.md): a repeat kept an idle session alive
- [W212](W212-call-in-an-outage-seems-idle.md): a call that waited out a power cut ended its session as idle
- [W213](W213-second-boot-hides-an-outage.md): sessions left out an outage if a machine booted twice
- [W214](W214-branch-that-cannot-hold-a-call.md): a branch that could not hold a call excused its missing members
- [W216](W216-missing-index-gives-a-key-two-jobs.md): a missing index at the first start after a recovery gave a key two jobs (partly open)
- [W215](W215-a-planned-stop-committed-poor-drafts.md): a planned stop committed drafts that were known to be poor
- [W217](W217-a-withdrawn-offer-came-back.md): a refused call's offer came back from the log
- [W218](W218-session-in-a-bucket-outage.md): while the bucket was down, a session's call after a long gap got 503
- [W219](W219-new-sessions-beside-a-batch.md): before `finalize`, new sessions got 503 beside a background batch
- [W223](W223-a-refused-growth-happened.md): a growth was refused with "Nothing was changed", and then happened
- [W220](W220-saved-refusal-keeps-a-session-alive.md): after a restart, a refused call kept an idle session alive
- [W221](W221-first-call-on-slow-disks.md): on very slow disks, a session's first call runs out of time
- [W224](W224-background-batch-keeps-the-strong-slot.md): a background batch kept the lent strong slot, and normal jobs got wrong answers
- [W225](W225-no-turn-at-the-strong-slot.md): a partition that had lost its strong server never got a turn at the other
- [W226](W226-a-first-poor-score-beat-a-good-one.md): an output that scored under 0.1 beat a stronger model's that scored over 0.9
- [W227](W227-woken-node-restarts-a-deadline.md): a node that slept through a `repartition` gave a begun session a new deadline
- [W228](W228-refused-call-starts-the-clock.md): a first call that got 503 started its session's clock
- [W232](W232-refused-calls-end-a-session.md): calls that were then refused ended their session
- [W239](W239-a-report-counted-twice.md): a session's home counted a call's report twice
- [W238](W238-a-repeat-at-a-new-home-counted.md): after `repartition`, a repeat counted as a further call of its session
- [W240](W240-an-unheard-refusal-keeps-a-session-alive.md): a refusal that the home never heard of restarted a session's idle minutes
- [W241](W241-a-deleted-unheard-call-loses-the-deadline.md): a session loses its deadline if an unheard call's job is deleted
- [W242](W242-a-session-ends-a-call-early-on-slow-disks.md): on slow disks and links, a session can end one call early

## Leaks

- [S1](S1-408-reads-another-reply.md): after a 408, one tenant's tokens went out in another's chat
- [S2](S2-schema-freezes-the-cluster.md): a short schema froze the cluster
- [S3](S3-proof-passed-on.md): a listener at a dead node's address read every job
- [S4](S4-zeros-stop-the-cluster.md): a stream of zeros to the peer ports stopped the cluster
- [S5](S5-background-appends-escape-the-share.md): appends to background jobs escaped their tenant's share
- [S5](S5-nested-values-fill-memory.md): nested values took 40 times their counted size
- [S5](S5-skipped-steps-multiply-a-job.md): skipped steps multiplied a job
- [S5](S5-template-stalls-the-loop.md): a prompt of braces stalled the loop
- [S6](S6-feed-readers-all-time-out.md): 700 readers of the feed all timed out
- [S6](S6-moving-replies-are-cut.md): replies that were moving were reset
- [S6](S6-reads-fill-memory.md): reads took unbounded memory
- [S6](S6-report-deposes-the-leader.md): a report on 100,000 tenants deposed the leader
- [S6](S6-waiters-stall-the-leader.md): 5,000 waiters on one job deposed the leader
- [S7](S7-refused-role-demotes-system.md): one refused role turned every tenant's system prompt into user text
- [S8](S8-echo-read-as-a-limit.md): a quoted request was read as the server's limit
- [S8](S8-stated-limit-binds-everyone.md): a limit in one tenant's refusal was set for all
- [S9](S9-error-text-depends-on-the-key.md): a tenant could confirm guesses at a model's key
- [S10](S10-labels-reroute-other-tenants.md): one tenant's labels took the strong model from all
- [S10](S10-weak-scores-run-away.md): one tenant's high scores ruined the strong model's standing
- [S11](S11-keys-without-a-secret.md): keys on loopback guarded nothing without a secret
- [S11](S11-reload-removes-the-last-key.md): a reload that lost the last key made everyone an operator
- [S12](S12-logs-hold-prompts-and-keys.md): logs held prompts, and a URL's key reached logs, spans, metrics and jobs
- [S13](S13-backfilled-file-outlives-retention.md): expired text stayed in a backfilled file
- [S13](S13-deletion-meets-expiry.md): a deletion missed a job that had expired meanwhile
- [S13](S13-expired-text-behind-a-probe.md): expired text stayed while one key was submitted and deleted
- [S13](S13-repartition-leaves-learned-open.md): `repartition` wrote `learned` with mode 0644
- [S13](S13-text-in-damaged-copies.md): deleted text stayed in a lone node's damaged copies
- [S14](S14-passing-error-demotes-system.md): one passing 500 turned system prompts into user text
- [S15](S15-links-outlive-their-secret.md): a runner with no secret stayed connected after the nodes got one
- [S41](S41-schema-checks-hold-slots.md): one tenant's slow schema checks held every slot
- [S42](S42-labels-change-how-scores-are-read.md): one tenant's labels changed how every tenant's scores were read
- [S43](S43-template-multiplies-its-input.md): small jobs whose prompts repeated their input stopped the cluster
- [S44](S44-bodies-of-many-values-stall-a-node.md): one tenant's bodies of many small values stalled the cluster
- [S45](S45-streamed-chats-pass-the-limit-on-replies.md): streamed chats passed the limit on unread replies
- [S46](S46-backup-of-an-earlier-format-keeps-deleted-text.md): a backup in an earlier format kept a deleted job's text
- [S47](S47-skip-tests-stall-other-tenants.md): one tenant's `skip_if.field` on large outputs delayed another's jobs
- [S48](S48-crowd-of-lists.md): a crowd of one tenant's lists cost the cluster its majority
- [S49](S49-crowd-of-tag-calls.md): one tenant's concurrent erasures of a tag deposed the leader
- [S52](S52-retries-escape-the-share.md): a tenant whose steps were retried took most of the slot time
- [S53](S53-restart-forgets-a-deletion.md): after a restart, a deleted job's text stayed in a damaged copy
- [S54](S54-reads-get-other-tenants-refused.md): one tenant's reads or uploads got another's jobs refused
- [S55](S55-long-checks-fill-the-processes.md): eight tenants' long checks kept every other tenant's waiting
- [S56](S56-scores-are-ranked-across-tenants.md): one tenant's unusual scores changed how another's were read
- [S57](S57-deletions-spend-the-ballast.md): on a full disk, deletions spent the room that erasing their text needed
- [S58](S58-long-integers-stall-every-node.md): jobs with long integers stalled every node
- [S59](S59-messages-counted-for-each-step.md): jobs of many messages and steps held other tenants up
- [S60](S60-response-holds-its-format.md): a streamed response held its format outside every limit
- [S61](S61-headers-held-outside-every-limit.md): waits held their headers outside every limit
- [S62](S62-many-developer-messages.md): jobs of many `developer` messages stopped the cluster
- [S63](S63-braces-in-a-string.md): one job with braces in a string got every tenant's jobs refused
- [S64](S64-draft-of-a-log-stays.md): a crash could leave a draft of the log for ever
- [S65](S65-text-grows-past-its-share.md): one tenant's jobs grew past its share, and every tenant was refused
- [S66](S66-tiny-open-jobs-are-unbounded.md): tiny open jobs were charged far less than they take
- [S67](S67-skipped-steps-join-the-input.md): each read of a job of skipped steps joined its input 255 times
- [S68](S68-idle-job-gets-large-jobs-refused.md): one tenant's idle open job got another's large jobs refused
- [S69](S69-overdrawn-replies-shut-others-out.md): one tenant's overdrawn replies left the others no share
- [S70](S70-plain-api-by-default.md): keys and text crossed the network unencrypted by default
- [S71](S71-revoked-key-at-a-stale-node.md): a revoked key read jobs at a node that was down for the edit
- [S72](S72-labels-outbid-other-tenants.md): one tenant's labels outbid the others for the strong model
- [S73](S73-new-pool-takes-anothers-servers.md): a new pool took another's servers
- [S74](S74-step-runs-on-a-later-model.md): a step ran at a provider that was added later
- [S75](S75-key-goes-to-another-server.md): a model's key went to servers that were never listed with it
- [S76](S76-trial-follows-a-name.md): a job's trial passed to the model that took its name
- [S77](S77-side-request-sends-the-next-step.md): a side request sent the job's next step to a forbidden model
- [S78](S78-returning-runner-ignores-a-limit.md): a runner that returned from a cut sent new jobs to a forbidden model
- [S79](S79-recover-swaps-models.md): after a recovery, a model's id meant another model
- [S80](S80-scorer-gets-images.md): the scoring service was sent whole images
- [S81](S81-older-file-lifts-a-limit.md): one node's older file lifted a tenant's limit
- [S82](S82-restart-repeats-an-edit.md): a restart after a full disk committed an old edit again
- [S83](S83-rename-lifts-listed-only.md): a rename in a stale file lifted `listed_only`
- [S84](S84-key-without-its-limit.md): a reload committed a tenant's key without its limit
- [S85](S85-operator-key-outlives-rotation.md): a replaced operator's key went on working
- [S86](S86-old-file-raises-spending.md): an old file made a paid model free, or raised its budget
- [S87](S87-recover-keeps-spending.md): a recovered cluster spent a second budget
- [S88](S88-refused-value-lifts-the-limit.md): one refused `max_tokens` lifted every later limit
- [S89](S89-reasoning-escapes-counts.md): reasoning outside `completion_tokens` escaped quotas, usage and the price
- [S90](S90-rebuild-revives-deleted.md): an index that was made again listed a deleted job
- [S91](S91-deletions-behind-a-job.md): on full disks, deletions erased nothing
- [S92](S92-text-stays-on-a-full-follower.md): a deleted job's text stays in the log of a full follower
- [S93](S93-text-in-a-damaged-log.md): an erased job stayed in the copy of a damaged log
- [S94](S94-deleted-text-stays-in-the-bucket.md): deleted text stayed in the bucket
- [S95](S95-restart-puts-the-checkpoint-off.md): each restart set the log's two-minute timer back
- [S96](S96-nested-output-freezes-nodes.md): one job with a deeply nested output froze two nodes of three
- [S97](S97-copies-of-items.md): one job of skipped `for_each` steps used up the memory of two nodes
- [S98](S98-namespace-uses-up-memory.md): one request of 1.2 MB used up a node's memory
- [S99](S99-unfinished-headers-hold-memory.md): callers with no key held 935 MiB with unfinished headers
- [S102](S102-open-jobs-pass-the-share.md): one tenant's open jobs passed its share and shut others out
- [S103](S103-gif-passes-pixel-limit.md): a GIF of 68 bytes passed the limit on pixels
- [S104](S104-query-is-shown.md): a URL's query was shown
- [S105](S105-items-crash-the-pool.md): one job with items or parallel steps crashed the whole pool
- [S106](S106-recover-revives-a-long-deleted-job.md): `recover` revives a job whose end and deletion have both expired
- [S110](S110-edit-lands-in-a-namesake.md): an edit of a removed model was made in its namesake
- [S111](S111-roll-back-raises-a-budget.md): a rollback raised a budget
- [S112](S112-old-file-undoes-a-split.md): an old file moved a limited model's servers into a free one
- [S113](S113-recovery-loosens-models.md): a recovery dropped limits on models
- [S114](S114-removed-scorer-gets-text.md): a scorer got text after `apply` had ruled it out
- [S115](S115-second-reload-moves-servers.md): the second node's reload moved the servers that the first had left out
- [S116](S116-query-hides-a-paid-server.md): a URL's query hid a paid server from the limits
- [S117](S117-recovery-uses-old-servers.md): a recovery sent text to servers that the file no longer had
- [S135](S135-kept-model-became-the-strongest.md): a model whose removal was left out became the strongest
- [S136](S136-recovery-used-a-discovered-pool.md): a recovery used a discovered pool that the file lacked
- [S137](S137-old-file-widened-a-workflow.md): an old file widened the `models` of a workflow's step
- [S138](S138-old-file-brought-back-servers.md): an old file brought back servers that a model had left
- [S139](S139-old-trial-followed-a-name.md): the trial of a job that 0.6.0 accepted followed a name
- [S140](S140-old-file-lifts-a-bound.md): an old file lifted the bounds of a workflow's step
- [S141](S141-cluster-is-its-own-rival.md): a cluster took its own claim on the bucket for a clone's
- [S100](S100-one-tenant-takes-a-paid-model.md): one tenant's bad requests took a paid model from all
- [S101](S101-crashes-that-went-uncounted.md): one job killed most of a paid pool, or of servers that report a crash as 400
- [S142](S142-order-widens-a-bound.md): a reload that reordered the models widened a workflow's bounds
- [S143](S143-old-file-resumes-a-trial.md): an old file resumed a trial of a `listed_only` model
- [S150](S150-cached-prompt-counted-apart.md): a cached prompt that a gateway counted apart was free
- [S151](S151-failed-attempts-escape-the-quota.md): failed attempts' tokens escaped the quota
- [S152](S152-tokens-only-in-the-total.md): reasoning that showed only in `total_tokens` escaped quotas and `usage`
- [S153](S153-other-refusals-lift-the-limit.md): other wordings of a refused `max_tokens` lifted every later limit
- [S154](S154-recovery-loosens-workflows.md): a recovery ignored its file's limits on workflows, and its drains
- [S155](S155-dense-text-with-a-cache-passes-a-budget.md): dense text with a cache that was counted apart passed a budget
- [S156](S156-trial-passes-a-steps-limit.md): a recovery or an old file opened a limited step to a trial
- [S157](S157-step-with-a-prompt-loses-its-limit.md): a nameless step with a `prompt` lost its limit
- [S158](S158-old-file-enlarges-a-trial.md): an old file enlarged a trial of a `listed_only` model

## The cluster

- [C1](C1-shared-decompressor.md): partitions shared one decompressor
- [C1](C1-swallowed-errors.md): a job whose record could not be read left the reports
- [C2](C2-mixed-releases-crash.md): one 0.4.0 node killed a whole 0.3.0 cluster
- [C3](C3-large-backlog-never-catches-up.md): above 512 MiB of unfinished jobs, a lagging node never caught up
- [C4](C4-vouched-empty-nodes-never-join.md): the recovery from losing most disks could not start
- [C5](C5-leader-without-servers.md): a leader whose file listed no servers kept the lead
- [C5](C5-starved-leader-keeps-the-lead.md): a leader that was starved of CPU kept the lead
- [C6](C6-planned-restart-beside-a-full-disk.md): a planned restart beside one full disk took the cluster down
- [C7](C7-backlog-fills-the-disk.md): a backlog filled the disk for good
- [C7](C7-failed-commits-fill-the-disk.md): failed commits appended their backlog again each second
- [C8](C8-bad-sector-never-mended.md): a job on a bad sector was never mended
- [C8](C8-format-1-row-never-mended.md): a damaged job of 0.3.0 was never mended
- [C8](C8-one-damaged-job-blocks-a-lone-node.md): one damaged job blocked a lone node's feed, its own deletion and growth
- [C8](C8-two-nodes-never-repair-a-catalog.md): two nodes never repaired a catalog
- [C8](C8-unreadable-file-stops-every-start.md): one bad sector in a small file stopped every start
- [C8](C8-unreadable-identity.md): a read error in `identity` stopped every start
- [C9](C9-two-diallers-close-each-others-links.md): two diallers closed each other's links for ever
- [C10](C10-one-silent-name-blocks-all.md): one name that got no answer took down all other names
- [C10](C10-silent-name-server-delays-the-exit.md): a silent name server delayed the exit
- [C11](C11-odd-file-ends-a-reload.md): an odd path or number in the file ended the node at a reload
- [C11](C11-out-of-descriptors.md): running out of descriptors ended the node
- [C11](C11-reload-kills-a-starting-worker.md): a reload just after a start ended the node
- [C11](C11-saving-the-identity-ends-the-node.md): an error in saving `identity` ended the node
- [C12](C12-sigterm-lost-as-a-change-is-called-off.md): SIGTERM was lost on a node whose change had just been called off
- [C12](C12-sigterm-lost-in-an-import.md): SIGTERM during an import was lost
- [C12](C12-sigterm-to-one-worker.md): SIGTERM to one worker left the node half stopped
- [C13](C13-bare-majority-waits.md): a bare odd majority waited for an operator
- [C14](C14-chat-tries-for-18-seconds.md): a chat's status line came after 18 s
- [C14](C14-flood-is-answered-late.md): a flood was answered late
- [C15](C15-large-job-deposes-leaders.md): one large job deposed leader after leader
- [C15](C15-paused-node-never-catches-up.md): a paused node never caught up
- [C16](C16-lagging-follower-is-ready.md): a follower was ready while it refused every read
- [C16](C16-late-leader-keeps-the-lead.md): a leader on a lagging link kept the lead
- [C16](C16-late-runner-keeps-its-slots.md): a runner on a late link kept every slot
- [C17](C17-reused-keys-stall-the-archive.md): using a key again after deleting its job stalled the archive
- [C18](C18-change-onto-a-hung-disk.md): `reconfigure` went into a membership that needed a hung disk
- [C18](C18-change-to-nodes-that-cannot-meet.md): `reconfigure` kept nodes that could not reach each other
- [C19](C19-late-node-cuts-off-runners.md): a node that slept through a change cut runners and workers off
- [C19](C19-old-address-wins.md): a node that was moved never returned from a restart
- [C19](C19-runner-ignores-its-new-file.md): a runner that missed a move ignored its new file
- [C20](C20-majority-waits-for-ended-jobs.md): two of three accepted nothing until one had copied every ended job
- [C21](C21-drafts-keep-a-cancelled-job.md): cancelled jobs stayed in memory
- [C21](C21-each-collection-waits-for-a-higher-peak.md): each full collection waited for a higher peak of memory
- [C22](C22-feed-never-reaches-its-end.md): with many partitions the feed never reached its end
- [C23](C23-change-never-ends.md): a change whose new node could not reach one member never ended
- [C24](C24-change-hangs-after-a-vouch.md): a crash during a change hung it, in a cluster that was once vouched for
- [C25](C25-empty-node-joins-an-earlier-restore.md): after a second restore, an empty node copied the first
- [C26](C26-absent-learner-blocks-recovery.md): an absent learner kept every voter from recovering
- [C27](C27-slow-leader-keeps-the-lead.md): a leader whose round trips take 3 to 5 s kept the lead
- [C28](C28-starved-leader-and-a-once-starved-peer.md): a starved leader kept the lead if a peer was starved lately
- [C29](C29-starved-leader-hands-over-late.md): under load, a starved leader handed over late
- [C30](C30-job-of-format-2-never-mended.md): a damaged job that 0.4.0 had ended was never mended
- [C31](C31-one-failed-read-condemns-a-catalog.md): one failed read at a start condemned a sound catalog
- [C32](C32-full-disk-passes-for-damage.md): a start on a full disk took the archive for damaged
- [C33](C33-salvage-fills-half-full-disks.md): a passing read error filled disks that were over half full
- [C34](C34-copied-jobs-fill-the-disk.md): copied jobs filled disks that still held their old archives
- [C35](C35-outputs-fill-the-smaller-disks.md): one larger disk let outputs fill the others
- [C36](C36-dead-node-counts-as-a-sound-disk.md): with one node dead, jobs filled the other follower's disk
- [C37](C37-smallest-disk-is-filled.md): the smallest disk was filled to its last byte
- [C38](C38-lone-node-exits-when-its-archive-is-put-back.md): a lone node exited when its archive was put back
- [C39](C39-starved-peers-leave-no-successor.md): a leader without servers found no successor among peers that had been starved
- [C40](C40-ended-ignores-sigterm.md): `ended` ignored SIGTERM while its reader had stalled
- [C41](C41-partition-returns-to-a-starved-home.md): a partition returned to a home that was still starved
- [C42](C42-runner-keeps-asking-a-slow-node.md): a runner kept asking a node whose links were slow
- [C43](C43-wait-runs-out-of-nodes.md): a runner's wait got 503 at the end of a rolling restart
- [C44](C44-stopping-node-drops-an-arriving-request.md): a stopping node closed an arriving request with no reply
- [C45](C45-feed-reader-never-catches-up.md): with many distant partitions, a reader of the feed fell behind under load
- [C46](C46-putting-back-stops-a-bare-majority.md): putting an archive back could stop a bare majority
- [C47](C47-refused-file-ends-a-waiting-node.md): a file that a waiting node had refused ended it as it joined
- [C48](C48-no-leader-lasts-beside-a-slow-link.md): no leader lasted beside one slow follower
- [C49](C49-narrow-leader-keeps-the-lead.md): a leader behind a narrow link kept the lead
- [C50](C50-full-collection-deposes-the-leader.md): a full garbage collection beside many waiters deposed the leader
- [C51](C51-partial-copy-fills-a-lone-disk.md): a vouch in a passing error filled a half-full disk for good
- [C52](C52-hung-disk-counts-as-room.md): beside a hung disk, outputs filled the smallest sound one
- [C53](C53-rehearsed-restore-stops-the-cluster.md): a rehearsed restore stopped the live cluster
- [C54](C54-chat-outlasts-its-job.md): a chat, stream or wait stayed open long after its job had ended (partly fixed)
- [C55](C55-bad-range-is-waited-for-row-by-row.md): a bad range held a change of nodes for 10 s a job
- [C56](C56-zeroed-page-passes-for-a-lost-write.md): a page that SQLite had zeroed passed for a lost write
- [C57](C57-flipped-checksum-defeats-a-vouch.md): a bit that flipped in a page's own checksum defeated `--vouch`
- [C58](C58-rehearsal-misleads-a-starting-node.md): a rehearsed restore misled a node that started with a changed file
- [C59](C59-read-outlasts-the-stop.md): a read that outlasted its process's stop got no reply
- [C60](C60-keyless-job-refused-after-a-vouch.md): a keyless job was refused just after a vouch
- [C61](C61-intact-disk-copies-a-stray.md): an intact disk from before a backup copied a stray machine
- [C62](C62-lone-node-follows-a-rehearsal.md): a node that was alone for 5 s followed a rehearsed restore
- [C63](C63-flickering-lag.md): one spell of lag could ban a leader for 16 minutes
- [C64](C64-expired-jobs-block-a-catch-up.md): a node's own expired jobs took the room that it needed to catch up
- [C65](C65-full-follower-never-hears-of-an-expiry.md): a follower whose disk had filled never heard of an expiry
- [C66](C66-abandoning-fills-a-lone-disk.md): `--abandon-missing-jobs` began a copy that could not fit
- [C67](C67-empty-node-joins-a-rehearsal.md): an empty node joined a rehearsed restore
- [C68](C68-no-repair-over-a-slow-link.md): a large damaged job was never repaired over a slow link
- [C69](C69-long-bad-range-holds-a-change.md): a bad range of a thousand jobs held a change of nodes
- [C70](C70-erasing-never-frees-a-full-follower.md): a follower whose disk had filled kept the text of erased jobs (for unfinished jobs, part of the fault model)
- [C71](C71-stop-is-not-witnessed.md): a slow client or a far peer left a planned stop unwitnessed
- [C72](C72-narrow-leader-replaced-late.md): a leader behind a narrow link was replaced only after about 10 s
- [C73](C73-long-messages-unseat-the-leader.md): long messages from the followers unseated the leader
- [C74](C74-flood-on-narrow-links.md): a flood on narrow links stops the cluster for as long as it lasts
- [C75](C75-replacement-refused-as-a-twin.md): a replacement was refused for as long as the old machine ran
- [C76](C76-old-address-comes-back.md): a file that left out a replaced member brought back its old address
- [C77](C77-feed-of-long-histories.md): the feed stalled on jobs with long histories
- [C78](C78-nginx-waits-for-a-silent-node.md): behind nginx, a third of all requests hung on a silent node
- [C79](C79-waits-end-beside-a-slow-leader.md): waits at sound followers ended while a large job left the leader
- [C80](C80-restore-across-an-abandon.md): a restore from backups on both sides of `--abandon-missing-jobs` waits
- [C81](C81-tagged-jobs-never-expire-on-a-full-disk.md): tagged jobs never expired on a disk that something else had filled
- [C82](C82-starved-nodes-answer-504.md): nodes that are far short of CPU answer 504 in place of `busy` (open)
- [C83](C83-first-heartbeat-lets-a-change-go-on.md): a link that worked one way let a change enter its joint stage
- [C84](C84-vouched-copies-run-no-job.md): falsely vouched copies ran the live cluster's jobs, and none of their own
- [C85](C85-gap-past-every-commit.md): a gap past every known commit kept a cluster waiting
- [C86](C86-refusals-after-a-pause.md): a runner that woke from a pause gave 503 to valid keys
- [C87](C87-growth-waits-for-a-dead-node.md): a growth never ended if one node of three died as it began
- [C88](C88-late-read-then-waited-for-keys.md): a slow read went on to wait for the keys, and its caller waited over 10 s
- [C90](C90-closed-links-stayed-in-memory.md): closed links stayed in memory
- [C91](C91-planned-restart-waits.md): a planned stop named no witness if its only peer was late
- [C92](C92-a-hand-over-forgot-a-quotas-tokens.md): a hand-over forgot a quota's latest tokens, and one short stall could cause it
- [C93](C93-a-cut-off-node-called-a-new-key-unknown.md): a node that was cut off called a new key unknown
- [C102](C102-four-slow-leaks.md): gone servers, CPU accounts and hung-up chats stayed in memory
- [C103](C103-overload-of-one-model.md): an overload of jobs that were bound to one model was admitted
- [C104](C104-no-text-window-after-growth.md): after a repartition, a flood of text never got `busy`
- [C105](C105-flood-of-appends.md): a flood of appends on narrow links stopped the cluster
- [C106](C106-background-items-swamp-executors.md): a thousand background `for_each` jobs stalled the nodes
- [C107](C107-reasoning-passes-the-size-limit.md): reasoning beside tool calls escaped a job's size limit
- [C113](C113-recover-crawls.md): `recover` all but hung on a cut file
- [C114](C114-recover-failed-sync.md): `recover` reported success after a failed sync
- [C115](C115-conversion-doubles-the-disk.md): with 256 unreadable jobs the conversion freed no file
- [C116](C116-backup-after-a-crash.md): `backup` called a sound folder past repair
- [C118](C118-up-kills-its-nodes.md): `keelhaul up` killed sound nodes
- [C119](C119-leader-cannot-read.md): a leader that could not read its disk kept the lead
- [C120](C120-batch-cannot-be-listed.md): a batch in the bucket could be neither listed nor erased
- [C121](C121-feed-stops-at-labelled-jobs.md): the feed stopped at labelled jobs in a distant bucket
- [C122](C122-cancel-in-an-outage.md): running jobs could not be cancelled by tag while the bucket was down
- [C123](C123-short-object-kills-threads.md): a part that was cut short killed threads
- [C124](C124-sound-uploads-pass-for-lost.md): sound or expired uploads passed for lost ones
- [C126](C126-error-wording-hangs-nodes.md): one small job hung each node that ran it
- [C127](C127-quoted-tags-freeze-nodes.md): quoted closing tags in a long line froze nodes
- [C128](C128-skipped-rounds-slow-to-read.md): each read of a job with skipped rounds froze its node for seconds
- [C129](C129-appended-items-escape-admission.md): appended items shut other tenants out
- [C130](C130-torn-tail-and-a-deletion.md): a passing error stopped the cluster if a job had been deleted in the open segment
- [C131](C131-backup-after-erasing-ahead.md): `backup` refused a sound archive after a deletion on a full disk
- [C132](C132-bad-sector-in-a-torn-write.md): a bad sector in an unconfirmed write kept a single node's jobs unreadable
- [C133](C133-journal-with-a-bad-block.md): a bad block in a journal stopped a node's archive
- [C145](C145-growth-never-ends.md): a `repartition` behind a closed port can stay unfinished (partly open)
- [C146](C146-no-roll-back-after-a-failed-finalize.md): the leader of a `finalize` that never committed cannot roll back (partly open)
- [C147](C147-sole-node-waits-for-removed-ones.md): after a change to one node, a restart waited for the removed ones
- [C148](C148-ending-long-jobs-stalls-leaders.md): long jobs that timed out together stalled every leader in turn
- [C135](C135-rest-of-a-stub-hides-text.md): what is left of a stub hides recovered text
- [C140](C140-two-lost-steps-hung-a-job.md): a job hung when two of its parallel steps were lost
- [C141](C141-parallel-steps-went-two-at-a-time.md): sound parallel steps started two at a time
- [C142](C142-a-batch-narrowed-other-jobs.md): a batch made its tenant's other jobs run one item at a time
- [C125](C125-busy-node-refuses-old-jobs.md): a busy node answered 503 for jobs in a sound bucket (partly open)
- [C150](C150-combining-marks-freeze-nodes.md): 400 KB of accents stopped a cluster that had a paid model
- [C151](C151-long-numbers-freeze-readers.md): `skip_if` tests of long numbers froze two nodes of three
- [C152](C152-template-read-for-each-item.md): a long template was scanned anew for each item
- [C153](C153-stop-sequence-passes-the-size-limit.md): matched stop strings took a job to 134 MiB
- [C154](C154-overload-of-bound-loops.md): an overload of loops or sessions that were bound to one model was admitted
- [C155](C155-time-outs-send-text-again.md): jobs that timed out together sent all their text again
- [C156](C156-flood-of-small-appends.md): a flood of appends under 4 KiB got 504 and never `busy`
- [C157](C157-many-searches-freeze-readers.md): many `contains` tests of a step's items froze a node
- [C160](C160-items-multiply-a-large-input.md): items multiplied large inputs past the limits
- [C161](C161-burst-of-outputs.md): a burst of outputs on narrow links stopped the cluster
- [C162](C162-many-tenants-pass-the-limit-on-branches.md): many tenants together passed the limit on branches
- [C163](C163-timing-through-a-runner.md): reads of `/timing` through a runner escaped their tenant's share of CPU
- [C164](C164-a-large-job-with-items-froze-its-node.md): a large job with items froze its node
- [C165](C165-timing-waited-for-another-tenant.md): a read of `/timing` waited for another tenant's turn
- [C166](C166-reads-went-before-begun-sessions.md): a crowd of readers got calls of begun sessions refused
- [C167](C167-one-models-queue-narrowed-jobs-for-another.md): a queue for one model made items for another run one at a time
- [C108](C108-runner-after-move-and-growth.md): after a move, `repartition` broke every runner
- [C109](C109-chart-upgrade-stops-a-second-node.md): an upgrade of the chart stopped a second node while one was down
- [C110](C110-pod-goes-before-its-vote.md): the chart took a node's pod away before its vote
- [C111](C111-readiness-on-full-disks.md): with full disks the wrong nodes were ready, or none was
- [C112](C112-vouch-misses-a-growth.md): `--vouch` left out the partitions of a missed growth
- [C117](C117-distant-node-cannot-join.md): a distant node could not be added
- [C168](C168-wide-job-drains-a-budget.md): a brief outage under one wide job used up a day's budget
- [C169](C169-model-change-after-a-new-query.md): an `apply` of `model` shut a model off on machines with their own queries
- [C171](C171-restart-loop-never-ends.md): after a bad change and a rollback, the manual's loop never brought the broken pod back
- [C172](C172-leaving-pod-cannot-restart.md): a pod that the chart kept for its vote could not restart
- [C173](C173-wide-job-follows-another-into-an-outage.md): a wide job used up a day's budget in an outage that another job met first
- [C174](C174-preemption-drains-a-budget.md): preempted background steps used up a paid model's budget
- [C170](C170-a-repartition-that-was-asked-for-slowly-never-began.md): a `repartition` that was asked for slowly never began
- [C175](C175-damaged-index-stops-a-recovery.md): one damaged index kept a recovered cluster from starting
- [C176](C176-one-hung-worker-stopped-every-node.md): one hung worker stopped every node, though enough others were sound
- [C177](C177-growth-refuses-sessions-calls.md): a `repartition` briefly refused sessions' calls
- [C189](C189-kept-judge-slot-breaks-the-router.md): a grade from a kept slot made a stopping router divide by zero
- [C191](C191-two-broken-pods.md): the manual's loop never mended two pods that a bad change had broken
- [C190](C190-wide-job-breaks-off-paid-steps.md): a wide job on a free model breaks off another partition's paid background steps
- [C193](C193-failed-disk-calls-leak.md): lists that reached the bucket leaked memory, and kept removed files open
- [C192](C192-sessions-bound-after-their-first-call-starve.md): sessions that were bound to one model after their first call starved (partly open)
- [C187](C187-first-calls-wait-in-line.md): in an overload, a session's overlapping first calls can get 503
- [C194](C194-a-full-archive-emptied-the-service.md): on full disks every node failed `/readyz?ignore=room`
- [C198](C198-large-jobs-were-sent-too-late.md): a flood of large jobs on narrow links left callers in doubt
- [C195](C195-pricing-time-outs-stalled-a-leader.md): pricing large jobs that had timed out stalled their leader
- [C196](C196-waiting-jobs-are-priced-again.md): large jobs that wait for a paid model are priced again and again

## Jobs and routing

- [J1](J1-cut-off-from-some-servers.md): an executor that was cut off from some servers kept their slots
- [J1](J1-runner-with-an-older-file.md): a runner with an older file got slots that it could not use
- [J1](J1-silent-request-holds-its-job.md): a job with a silent request could not leave an executor without slots
- [J2](J2-ended-job-runs-on.md): a job that ended during a change of leader kept its request running
- [J3](J3-background-jobs-never-test.md): no background job started on a server that normal jobs had failed on
- [J3](J3-jobs-that-always-get-429.md): jobs that always got 429 kept servers failing
- [J3](J3-live-chats-test-broken-servers.md): live chats were spent on testing a broken server
- [J3](J3-recovered-server-gets-no-test.md): a tenant was refused while a recovered server stood idle
- [J4](J4-outage-stops-background-jobs.md): one model's outage stopped every tenant's background jobs
- [J4](J4-rejected-jobs-hide-a-server.md): eight rejected jobs hid an idle server
- [J5](J5-confined-overload-never-refused.md): an overload that was confined to one model was never refused
- [J5](J5-step-waits-for-a-dead-model.md): a step waited for a model that was down, beside one that fitted
- [J6](J6-more-partitions-than-slots.md): a model with fewer slots than partitions was overfilled
- [J6](J6-partition-without-servers.md): a partition whose servers were dead could not use the rest
- [J7](J7-live-stream-is-mute.md): a live stream was mute after a silent first server
- [J7](J7-replacement-is-never-sent.md): a silent request stayed open for good once its replacement was preempted or rejected
- [J7](J7-silent-live-step-hangs.md): a live step that fell silent was never closed
- [J7](J7-time-out-with-an-answer-in-hand.md): a job timed out with a whole answer in hand
- [J8](J8-suspects-run-one-at-a-time.md): two restarts of a server made innocent steps run one at a time
- [J9](J9-moved-server-breaks-the-router.md): moving a busy server to another model restarted every step
- [J9](J9-old-apsw-hangs-a-start.md): with the lowest allowed apsw, a node hung as it started
- [J9](J9-old-msgspec-breaks-the-router.md): an allowed msgspec made `[1] See the note.` break the router
- [J9](J9-renamed-model-breaks-the-router.md): renaming a model restarted every step
- [J10](J10-background-time-outs-are-late.md): a batch's time-outs were 18 s late
- [J10](J10-crashes-are-forgotten.md): a restart forgot the servers that a job had crashed
- [J10](J10-lone-node-restarts-runners-steps.md): restarting a lone node restarted its runners' steps
- [J10](J10-refusals-pass-the-limit.md): a step got 11 failed attempts
- [J10](J10-reload-restarts-background-steps.md): adding servers restarted background steps
- [J11](J11-late-verdict-leaks-work.md): refused jobs stayed in flight for good
- [J12](J12-short-time-outs-never-refused.md): an overload of jobs with short time-outs was never refused
- [J13](J13-door-refuses-unlike-jobs.md): jobs for an idle model got another job's refusal
- [J14](J14-frozen-servers-shown-up.md): frozen servers were shown as up all through an outage
- [J15](J15-distant-nodes-refuse-jobs.md): nodes that were far apart refused jobs while idle
- [J16](J16-patience-of-hours.md): a long prompt's silent request was awaited for hours
- [J20](J20-moving-slots-cuts-quiet-steps.md): a reload or a new runner cut live chats that had begun slowly
- [J21](J21-a-returning-name-ran-on-the-old-model.md): a step for a new model ran on the one that had had its name
- [J21](J21-rename-strands-jobs-on-a-new-runner.md): after a rename, jobs waited for their time-out on a process that started later
- [J22](J22-overload-hidden-in-a-prompt.md): an overload of one model was not refused if the long text was in a prompt or an instruction
- [J23](J23-refused-background-jobs-block-others.md): one tenant's refused background jobs stopped every tenant's
- [J24](J24-scarce-slots-ignore-priority.md): with fewer slots than partitions, a normal job waited for background steps
- [J25](J25-overload-hidden-in-an-output.md): an overload of one model was not refused if the long text was a client's output
- [J26](J26-trial-takes-more-of-a-flood.md): a trial took more than its share of a flood
- [J27](J27-paused-executor-uses-lost-slots.md): a paused executor started its queue on slots that it had lost
- [J28](J28-resting-servers-forgotten.md): `throttled` and `degraded` were forgotten when slots moved
- [J29](J29-batch-cuts-off-a-narrow-runner.md): a background batch cut off a runner on a narrow link
- [J30](J30-runner-with-an-old-key-keeps-its-slots.md): a runner with an old `api_key`, or without an `extra_sampling` option, kept its slots
- [J31](J31-one-retry-after-throttles-all.md): one tenant's job kept a hosted model throttled for all
- [J32](J32-distant-runner-skips-admission.md): beside a runner over 0.4 s away, an overload was accepted
- [J33](J33-offers-bounce.md): offers went back and forth between two distant runners
- [J34](J34-overload-hidden-in-tools.md): an overload of one model was not refused if tools or a template held the long text
- [J35](J35-standby-router-keeps-a-side-request.md): a router with no slots never closed a silent side request
- [J36](J36-joining-holder-gets-no-failing-server.md): a holder that joined while a model was failing got none of its servers
- [J37](J37-steps-wait-when-all-servers-are-slow.md): steps waited for a faster server when all were slow
- [J38](J38-background-429s-stop-other-tenants.md): one tenant's background jobs that always got 429 stopped another's
- [J39](J39-small-tenant-is-refused.md): a tenant far within its share was refused beside two heavy ones
- [J40](J40-a-cold-model-accepted-a-flood.md): a model that had yet to answer accepted any number of jobs
- [J41](J41-hurried-steps-kept-a-slow-server-idle.md): hurried steps kept a slow server idle beside a long queue
- [J42](J42-an-old-open-job-passed-fresh-ones.md): an append to an old open job passed jobs that were due sooner
- [J43](J43-admission-missed-text-behind-a-skipped-step.md): admission missed a long text that a prompt quotes through a skipped step
- [J44](J44-far-runner-loses-its-steps.md): a far runner lost its running steps at each change of leader
- [J45](J45-slow-output-detaches-its-executor.md): an output that took over 2 s to cross a link detached its executor
- [J46](J46-one-403-moves-the-slots.md): one job's 403 cost an executor its slots for ten minutes
- [J47](J47-rehearsal-runs-live-jobs.md): a rehearsed restore ran the live cluster's jobs
- [J48](J48-slots-used-twice-at-a-change-of-leader.md): a draining executor's slots were used twice at a change of leader
- [J49](J49-check-outlives-its-node.md): a schema check outlived its killed node
- [J50](J50-reserved-option-strands-an-old-job.md): a job of 0.3.0 with `n` in its `sampling` never ran after the upgrade
- [J51](J51-a-ninth-refused-request.md): a step that every server refused was sometimes sent nine times
- [J52](J52-step-runs-on-the-model-that-took-its-name.md): a step ran on the model that had taken its bound's name
- [J53](J53-append-costs-a-step-its-successor.md): a later append cost a step its model's successor
- [J54](J54-turns-of-keys-spend-attempts.md): jobs failed in an outage while keys took turns at the slots
- [J55](J55-reused-name-fails-running-steps.md): a reload that gave a model's name to another failed the chats that were running on it
- [J56](J56-overflow-sticks-to-a-name.md): a step that had overflowed one model shunned the next of that name
- [J57](J57-open-jobs-stuck-at-a-limit.md): growing open jobs all got stuck at a limit
- [J58](J58-background-reserves-on-hung-server.md): background steps held predicted tokens on a hung server for over 7 s
- [J60](J60-misjudged-health.md): servers' health was misjudged
- [J61](J61-a-job-that-kills-engines-at-once.md): a job that kills engines before any output reached every server
- [J65](J65-one-reload-rejects-jobs.md): one node's reload failed jobs that the others could run
- [J66](J66-refused-interval-fails-every-job.md): a server that refused `stream_interval` in an unusual way failed every job
- [J69](J69-weights-skewed-after-a-start.md): weights were skewed after a start
- [J71](J71-confined-jobs-admitted-too-late.md): jobs confined to a slow model were admitted to be late
- [J72](J72-chat-is-silent-while-its-step-runs-again.md): a live chat was silent while its step ran again
- [J73](J73-word-weights-drift.md): the weights of some words drifted without end
- [J76](J76-begun-sessions-refused-like-new-ones.md): a shortage of CPU refused begun sessions like new ones
- [J77](J77-rename-strands-steps.md): renaming a discovered model stranded its steps
- [J87](J87-gateways-answers-discarded.md): paid answers were thrown away if the provider also listed one of our models
- [J88](J88-missing-adapter-fails-server.md): a server that lacked one adapter went out of service
- [J94](J94-call-id-repeats-in-a-chat.md): the Agents SDK failed on servers that number each reply's calls anew
- [J95](J95-repeated-names-count-as-output.md): a call of 78 kB failed as over 1 MiB
- [J96](J96-open-jobs-get-closed-ones-refused.md): refusals of open jobs were repeated for closed ones that had room
- [J97](J97-wait-for-a-removed-model-starts-again.md): a batch whose model was removed did not fail after five minutes
- [J100](J100-sound-outputs-fail-strict-schemas.md): sound outputs failed strict schemas
- [J101](J101-routing-provider-unusable.md): a provider that picks a model for each request could not be used
- [J102](J102-uncheckable-schema-is-accepted.md): a strict schema that cannot be checked gets no 422
- [J103](J103-no-vouching-before-finalize.md): a provider that needs `vouched_for` cannot serve between an upgrade and `finalize`
- [J104](J104-long-line-after-the-tag.md): a long answer on the line of `</think>` counted as all reasoning
- [J105](J105-stream-ignored-its-executor.md): a stream fell silent when its job returned to its first executor
- [J106](J106-burst-of-appends-was-refused.md): an idle cluster refused part of a burst of appends
- [J110](J110-base-and-adapter-shut-each-other-out.md): a base and its adapter shut each other out
- [J111](J111-valid-strict-schemas-refused.md): some valid strict schemas were refused
- [J112](J112-cut-prompt-sent-again.md): a cut prompt is sent again to the server that cut it, while another is down
- [J78](J78-wide-job-beside-a-broken-server.md): one broken server failed a job with many items
- [J79](J79-step-tried-only-its-executors-servers.md): a step gave up with most servers untried
- [J80](J80-lone-job-misses-the-working-servers.md): sound jobs failed beside two working servers of twelve
- [J81](J81-executor-without-money.md): an executor that could not report kept its slots
- [J85](J85-list-of-models-strands-jobs.md): a large or slow list of models kept a sound server from every step
- [J86](J86-false-context-exceeded.md): sound jobs failed as `context_exceeded`
- [J89](J89-score-costs-the-job.md): a hung scorer or odd logprobs cost the job
- [J90](J90-busy-for-a-budget.md): jobs got `busy` for a budget that was no obstacle, or never enough
- [J91](J91-budget-drains-unbilled.md): requests that cost little or nothing counted as their worst case
- [J92](J92-restart-in-a-brief-removal.md): a restart during a model's brief removal failed a long step
- [J93](J93-long-held-call.md): a live chat failed for silence while its server wrote a long call
- [J113](J113-old-file-stops-a-moved-model.md): an old file stopped a model that `apply` had moved
- [J118](J118-restart-ends-a-wait-for-room.md): a restart ended the wait for a roomier model
- [J119](J119-new-jobs-pass-begun-ones.md): new jobs got the memory that begun jobs were refused
- [J120](J120-feedback-on-large-jobs.md): feedback on large jobs made the leader give up a runner
- [J121](J121-cached-prompt-looks-cut.md): behind a proxy, a server that counts only uncached tokens seems to cut prompts
- [J122](J122-gateway-id-after-an-upgrade.md): after the upgrade from 0.6.0, an unchanged gateway seems to have changed its model
- [J123](J123-pleas-for-more-tokens-misread.md): errors that spoke of a higher `max_tokens` were misread
- [J124](J124-nullable-beside-a-union.md): a null argument was refused despite `nullable`
- [J125](J125-wide-job-stays-on-a-dead-model.md): a wide job timed out beside an idle model
- [J126](J126-rolling-restart-fails-a-wide-job.md): a rolling restart of model servers fails a wide job
- [J127](J127-step-shuns-a-sound-server.md): a step waited beside an idle, sound server
- [J128](J128-bad-items-take-a-paid-model.md): one job's bad items took a paid model out of service
- [J129](J129-wide-job-stays-on-hung-servers.md): a wide job stayed on its hung servers
- [J130](J130-wide-job-held-by-stream-400s.md): a 400 in a stream held a wide job for 6 s
- [J135](J135-image-and-held-money.md): a live chat with an image failed while money was only held
- [J136](J136-image-hides-a-long-text.md): one small image turned `busy` into a wait for the whole time-out
- [J137](J137-recovery-drops-a-sound-workflow.md): a recovery dropped a workflow whose model the log and the file both permit
- [J138](J138-busy-with-the-budget-unspent.md): `busy` with 99% of the budget left, or for indented text that a free model holds
- [J139](J139-later-step-in-a-brief-removal.md): a long step that first comes up after a restart fails during a model's brief removal
- [J140](J140-brief-outage-fails-a-wide-job.md): five seconds of 500s failed a sound wide job
- [J141](J141-indented-json-waits-for-money.md): indented JSON turned `busy` into a wait for the whole time-out
- [J103](J103-apply-just-after-finalize.md): an `apply` just after `finalize` loses its servers' fingerprints
- [J82](J82-graph-stalled-without-slots.md): a job's items waited beside an idle pool after a runner joined
- [J83](J83-background-jobs-got-no-loan.md): background jobs got no lent slot
- [J84](J84-idle-slots-lent-after-growth.md): after a `repartition`, jobs got `busy` beside an idle model
- [J142](J142-nullable-in-a-format.md): a `nullable` null failed in a format and in a strict tool
- [J143](J143-large-union-takes-too-long.md): sound calls with a large union took too long to check
- [J150](J150-second-removal-hides-the-first.md): a second removal of a model hid the first
- [J144](J144-strict-schema-fails-pydantics-values.md): a strict schema failed values that pydantic itself writes
- [J145](J145-a-leaving-executor-kept-the-slots.md): after a runner joined, the old executor's graphs took other jobs' slots
- [J146](J146-loans-ignored-the-model.md): a job on another model decided the turns at a model's last slot
- [J147](J147-a-growth-lent-for-new-jobs.md): after a growth, the old partition borrowed a model that its earlier jobs never used
- [J148](J148-the-trade-came-too-late.md): a step spent its tries before it was dealt another server
- [J149](J149-a-recovered-server-stayed-out-of-reach.md): jobs waited beside a server that had recovered, if another runner or partition held it
- [J151](J151-trials-favoured-the-first-servers.md): after an outage, a waiting step tried only the first servers in the file
- [J152](J152-a-planned-stop-held-a-job-whose-request-hung.md): a planned stop held a job whose request hung, until it timed out
- [J157](J157-one-preemption-stops-a-batch.md): one preemption stopped all background work on an idle paid model
- [J158, J160](J158-one-request-blocks-all-shared-slots.md): one request in another process blocked all of a shared server's slots
- [J159](J159-a-graph-keeps-slots-of-other-models.md): after a runner joined, half of a model that a graph never used stood idle
- [J164](J164-a-background-step-kept-the-last-slot.md): a background step kept a paid model's last slot, and normal jobs timed out
- [J172](J172-check-passed-a-dead-workflow.md): `keelhaul check` passed a workflow that the upgrade stopped
- [J170](J170-long-steps-block-other-partitions.md): one partition's long steps blocked every other partition's slots
- [J171](J171-no-rival-with-one-slot.md): a silent request gets no rival if its partition has only one slot
- [J176](J176-spent-budget-after-a-restart.md): a machine that had just started accepted jobs for a spent budget
- [J180](J180-background-step-kept-a-shared-slot.md): a background step in another process kept a shared slot from a normal job
- [J181](J181-raised-slots-stayed-idle.md): after `apply` raised a scarce model's slots, some stayed idle
- [J177](J177-a-rename-opens-a-spent-budget.md): just after a rename, jobs are accepted for a spent budget (open)
- [J182](J182-lowered-slots-kept-background-steps.md): after `slots` was lowered, a normal job timed out behind background steps
- [J183](J183-held-back-requests-blamed-a-server.md): a sound server was called failing for requests that it never got
- [J184](J184-added-servers-fall-to-one-partition.md): after servers are added, one partition's jobs can time out beside idle slots

## Other faults

- [B1](B1-nginx-begins-a-wait-again.md): nginx began a wait afresh at each node
- [B1](B1-nginx-fails-chats-in-a-restart.md): a planned restart failed chats behind nginx
- [B1](B1-removed-node-fails-its-chats.md): removing a node failed every chat that was open on it
- [B2](B2-runner-passes-on-a-nodes-503.md): a healthy runner passed on a draining node's 503 as its own
- [B2](B2-runner-with-its-own-certificate.md): a runner could not start with its own certificate
- [B3](B3-close-hangs-other-threads.md): closing the client hung other threads
- [B3](B3-dots-as-tags.md): the client could not name the tags `.` and `..`
- [B3](B3-limit-includes-the-download.md): the client's 11 s included a page's download
- [B3](B3-repeated-url.md): a repeated `--url` could raise IndexError
- [B3](B3-tag-calls-never-give-up.md): the client's tag calls never gave up
- [B4](B4-dns-never-reaches-zero.md): `servers_dns` could never reach zero servers
- [B5](B5-load-and-a-shared-certificate.md): `load` failed against a shared self-signed certificate
- [B5](B5-missed-secret-raises-no-warning.md): a node that missed a new secret or certificate raised no warning
- [B5](B5-submit-sends-part-of-a-bad-file.md): `submit` sent part of a bad file
- [B5](B5-unknown-parameters-ignored.md): unknown query parameters were ignored
- [B5](B5-up-exits-0.md): `up` exited 0 after a node had died
- [B5](B5-workflow-cannot-name-its-tool.md): a workflow's step could not force one tool
- [B6](B6-clock-step-misorders-lists.md): a list was out of order after the wall clock stepped back
- [B7](B7-headline-counts-too-much.md): the headline counted too much
- [B7](B7-job-is-shown-in-part.md): a job was shown only in part
- [B7](B7-live-with-no-jobs.md): the page said "Live" and 0 jobs a minute
- [B7](B7-next-key-sees-the-last.md): the next key saw the last one's job and filters
- [B7](B7-paging-skips-jobs.md): paging after typing a filter skipped jobs
- [B7](B7-stale-job-looks-current.md): a job looked current after its node had died
- [B8](B8-fail-over-on-very-slow-disks.md): a fail-over passed 10 s once every sync took about 3 s
- [B8](B8-idle-feed-waits.md): 8,000 idle waits on the feed took a whole core
- [B8](B8-repartition-as-root.md): `repartition` as root left files that the service could not read
- [B8](B8-sums-outlive-retention.md): the catalog kept sums for 11 hours whatever the retention
- [B9](B9-heartbeat-takes-back-a-response.md): a heartbeat broke a live response in OpenAI's Node client
- [B9](B9-slow-reader-is-cut-off.md): a slow reader was cut off when its job completed
- [B9](B9-streamed-format-not-repeated.md): LangChain dropped a streamed structured answer
- [B10](B10-hung-disk-raises-no-warning.md): a disk that hung raised no warning
- [B10](B10-stale-node-is-not-named.md): a node with stale models or servers was not named
- [B11](B11-logprobs-fail-tool-steps.md): with `quality = "logprobs"`, steps with tools failed on llama.cpp
- [B11](B11-thoughts-counted-apart.md): thoughts that were counted apart never got more room
- [B12](B12-trailing-slash-doubles-a-server.md): a trailing slash in `servers_file` doubled a server
- [B13](B13-copied-file-raises-a-page.md): the same file in another folder raised a page
- [B14](B14-hang-up-is-forgotten.md): a hang-up during a short cut did not cancel its chat
- [B15](B15-item-reference.md): Vercel's AI SDK failed at its second turn, with no remedy named
- [B16](B16-ended-loses-its-cursor.md): `ended --follow` lost its cursor on SIGTERM
- [B17](B17-damaged-deletion-stops-backups.md): a damaged deletion was never mended, and stopped backups
- [B18](B18-repeated-reconfigure-fails.md): repeating `reconfigure` failed if its URL was a removed node
- [B19](B19-reload-before-formation.md): a reload did not correct the nodes of a cluster that had yet to form
- [B20](B20-lowered-retention-comes-late.md): a lowered retention came up to 30 s late
- [B30](B30-larger-catalog-cannot-be-backed-up.md): a stopped node with over 12,000 jobs could not be backed up
- [B31](B31-tag-erase-misses-a-damaged-job.md): a tag's erase left a damaged job
- [B40](B40-hang-up-during-a-submit-in-doubt.md): a hang-up during a submit in doubt did not cancel its chat
- [B41](B41-broken-proxy-connection-cancels-a-chat.md): a broken connection between nginx and a live node cancelled a chat
- [B42](B42-nginx-refuses-beside-a-sound-majority.md): nginx passed on 503s beside a sound majority
- [B43](B43-long-model-is-a-500.md): a keyed chat with an overlong `model` got a 500
- [B44](B44-one-key-turns-busy-into-504.md): callers of one key got 504 in place of `busy`
- [B45](B45-nginx-refuses-some-tags.md): some tags could not be erased through nginx
- [B46](B46-removed-node-advises-a-vouch.md): a node that had logged its removal went on to advise `--vouch`
- [B47](B47-called-off-change-blames-the-folders.md): a change that was called off blamed the new nodes' folders
- [B48](B48-answer-to-an-impossible-call.md): a job that began by answering a tool call was accepted
- [B49](B49-upgrade-starts-from-nothing.md): an upgrade that was cut short began again from nothing
- [B50](B50-backup-of-a-removed-node.md): `backup` passed a removed node, and a lost terminal left half a copy
- [B52](B52-hang-up-is-lost-with-its-node.md): a chat ran on if its node died within 2 s of the hang-up
- [B53](B53-tagged-jobs-are-archived-slowly.md): a busy node archived jobs with many distinct tags ever more slowly
- [B54](B54-reads-need-the-working-folder.md): ended jobs gave 503 once a node's working folder was removed
- [B55](B55-refusals-take-a-round-trip-each.md): racing appends or deletions of one job got 504
- [B56](B56-far-node-cannot-be-added.md): a node that was far away could not be added
- [B57](B57-schema-checker-holds-up-a-stop.md): a schema checker held up its node's stop
- [B58](B58-streams-starve-their-tenant.md): a tenant's event streams shut out its reads and cancels
- [B59](B59-restore-refuses-an-empty-volume.md): `restore` refused an empty volume that shows `.snapshot` or `.zfs`
- [B60](B60-rare-workflow-is-not-listed-in-time.md): a list by a rare workflow passes over every kept job
- [B61](B61-returned-name-cannot-be-removed.md): a returned name whose machine was replaced could not be removed
- [B62](B62-check-misjudges-a-server.md): `keelhaul check` passed a server that could run no step
- [B63](B63-feed-readers-hold-up-reads.md): a tenant's readers of the feed held up its plain reads
- [B64](B64-empty-key-names-every-run.md): `submit --idempotency-key ""` gave a later run the earlier answers
- [B65](B65-client-wait-starts-again.md): the client's wait began afresh at each node
- [B66](B66-client-refuses-encoded-json.md): the client raised TypeError for a `msgspec.Raw`
- [B67](B67-deposed-leader-confirms-feedback.md): a deposed leader gave 204 to repeated feedback on a deleted job
- [B68](B68-readers-that-catch-up-hold-up-waits.md): readers that were catching up held up waits at the end of the feed
- [B69](B69-change-of-a-job-that-is-deleted.md): a cancel or a closing append got 504 if its job was deleted at once
- [B70](B70-empty-tenant-in-a-body.md): an operator's empty `tenant` in a body meant `default`
- [B71](B71-nginx-refuses-a-body-in-html.md): nginx refused a body over 64 MiB in HTML
- [B72](B72-passed-on-stream-outlasts-its-node.md): behind nginx, a stream that had been passed on stayed open on a silent node
- [B73](B73-traceback-for-a-reset-tls-dial.md): a TLS dial that was reset logged a traceback
- [B74](B74-false-advice-about-secrets.md): a forming cluster advised checking secrets that matched
- [B75](B75-lost-feedback-names-no-job.md): a change that waited beside lost feedback named no job
- [B84](B84-ready-runner-refuses.md): a runner that had said it was ready still refused requests
- [B85](B85-alike-tenants-refused-for-text.md): tenants that all sent large prompts got 429 for their text
- [B86](B86-503-for-a-tenant-far-over-its-share.md): a tenant far over its share got 503, not 429
- [B87](B87-values-that-json-lacks.md): `check` passed dates and `nan` in a workflow's steps
- [B88](B88-older-file-lifts-a-budget.md): one node's older file lifted the cluster's budget
- [B89](B89-failing-provider-uses-up-its-budget.md): a provider's outage used up its budget
- [B90](B90-new-tenant-set-apart-for-a-worse-model.md): a new tenant was set apart because a model had become worse
- [B91](B91-a-better-model-gets-another-named.md): a model that became better had another named as degraded
- [B92](B92-lost-upload-blocks-for-good.md): one lost upload blocked deletions and the feed until it expired
- [B93](B93-stale-file-lifts-limits.md): a stale file raised a budget, or lifted a tenant's list of models
- [B94](B94-new-job-needs-the-bucket.md): in an outage of the bucket, a follower answered 503 for a new job
- [B95](B95-chat-waits-for-a-missing-key.md): a chat waited in silence for a model whose key no machine had
- [B96](B96-busy-tenants-were-never-held.md): several equally busy tenants were never held back
- [B98](B98-new-name-and-model-start-a-new-budget.md): a paid model with a new `name` and a new `model` started its day's budget again
- [B99](B99-busy-node-blames-the-bucket.md): a node that was short of CPU blamed a sound bucket
- [B104](B104-plan-keeps-refusals-in-a-larger-pool.md): a plan kept a full pool's refusals in a far larger pool
- [B105](B105-removed-server-gets-work.md): a removed server got work again
- [B106](B106-fail-over-resets-quotas.md): a fail-over to a new node reset every quota
- [B107](B107-tokens-count-twice-or-late.md): tokens counted twice, or late
- [B123](B123-issuing-blocks-apply.md): `apply` failed while keys were issued
- [B124](B124-plan-behind-nginx.md): behind the shipped nginx file, a plan ended in 504
- [B131](B131-dashboard-loses-its-place.md): the dashboard lost its reader's place, and did not fit a phone
- [B132](B132-dashboard-keeps-quiet.md): the dashboard kept quiet about a link, and lost the keyboard's focus
- [B133](B133-responses-lose-reasoning.md): on the Responses API, reasoning never returned with its calls
- [B134](B134-submit-revives-an-erased-job.md): a second `keelhaul submit` ran a job that had been erased
- [B135](B135-appended-items-pass-the-limit.md): a job ran 4,608 items
- [B136](B136-recover-finalizes.md): `recover` finalized an upgrade unasked
- [B137](B137-cut-off-runner-ends-chats-late.md): a cut-off runner ends chats after 10.7 s, not 9
- [B140](B140-reload-empties-a-tenants-list.md): a reload took a tenant's only model
- [B141](B141-rename-before-finalize.md): a rename before `finalize` stranded steps
- [K22](K22-listener-can-guess-the-secret.md): a listener can guess the cluster's secret offline (open)
- [K24](K24-tenants-worsen-each-others-service.md): one tenant can worsen another's service (open)
- [K36](K36-routers-share-a-false-lesson.md): routers that share a false lesson pass its limit
- [K39](K39-starved-node-refuses-begun-sessions.md): a starved node refuses begun sessions while it admits new ones
- [K41](K41-quota-is-not-stored.md): a quota's count was not stored
- [K42](K42-late-bill-of-a-lost-machine.md): a lost machine's request may be billed after it has stopped counting (open)
- [K45](K45-killed-node-fails-live-chats.md): live chats fail when the node that runs them is killed (open)
- [K46](K46-lost-hang-up-and-decimal-nan.md): a hang-up dies with its nodes, and the client sends `Decimal("NaN")`
- [K56](K56-sound-node-not-ready.md): a sound node was not ready after another began to lag (not reproduced)
- [K59](K59-report-and-reconfigure-seen-once.md): a report counted a job too many, and a `reconfigure` took over 20 s (not reproduced)
- [B142](B142-rename-at-a-start.md): before `finalize`, a rename that a start read gave a model a new id
- [B143](B143-rename-with-the-upgrade.md): a rename in the very start that upgrades a node gives a model a new id (open)
- [B144](B144-undone-move-stops-a-model.md): undoing a move by a reload stopped a model that has a key
- [B145](B145-drain-dropped-with-a-return.md): a drain was dropped along with a returning server
- [B146](B146-later-reload-drains-the-last-server.md): a later reload drained a model's last server
- [B125](B125-check-passes-proxied-llama-cpp.md): `keelhaul check` passed a proxied llama.cpp on which steps fail
- [B126](B126-submit-misjudges-a-file.md): `submit` refused a valid job, and sent part of some bad files
- [B127](B127-finished-step-changes-its-server.md): for a tenant, a finished step's server changed its name
- [B128](B128-open-stream-and-foreign-errors.md): an HTTP/1.0 stream stayed open, and the client raised foreign errors
- [B129](B129-items-text-never-shown.md): the dashboard and `explain` never showed an item's text
- [B130](B130-failed-step-looks-unbegun.md): a failed step looked like one that never began, and its retries like a wait for a slot
- [B147](B147-dropped-drain-is-forgotten.md): a drain that was left out was forgotten
- [B148](B148-cached-prompt-charged-twice.md): behind LiteLLM, a cached prompt was charged twice
- [B149](B149-names-of-servers-in-a-mixed-cluster.md): beside 0.6.0, a tenant sees different names of servers at one version
- [B150](B150-deletions-fill-a-full-follower.md): deletions filled a full follower's disk
- [K24](K24-slow-schemas.md): other tenants' slow schemas delayed a trivial check
- [B151](B151-operators-jobs-get-no-share.md): the only tenant spent the whole budget, and left none for the operator's jobs
- [B113](B113-overfilled-after-repartition.md): after a `repartition`, a server got more requests than its slots
- [B152](B152-pleas-escape-the-quota.md): errors that stand for a cut output escaped `tokens_per_minute`
- [B108](B108-request-after-a-stream.md): a stopping node dropped the request that followed a stream
- [B109](B109-stop-breaks-a-workflows-chat.md): a planned stop broke a workflow's chat
- [B110](B110-stop-redid-silent-and-held-steps.md): a planned stop redid steps that were silent, or waited for a judge
- [B111](B111-drain-ended-at-a-slow-fail-over.md): a stopping runner abandoned its steps in a slow fail-over
- [B112](B112-stop-overfills-a-server.md): in a planned stop, a server got more requests than its slots
- [B114](B114-no-alert-for-hung-servers.md): every server hung, and no alert was raised
- [B115](B115-no-page-for-a-hung-disk.md): with one disk of three hung, nothing said that one more failure would stop the cluster
- [B116](B116-autoscaler-shrinks-in-a-fault.md): the autoscaler's metric fell in a fault
- [B117](B117-autoscaler-grows-the-wrong-model.md): the autoscaler's metric grew the wrong model, and counted traffic twice
- [B118](B118-plan-after-servers-die.md): a plan gave two servers the credit for the work of eight
- [B119](B119-last-minute-after-a-fail-over.md): a fail-over wiped the last minute
- [B120](B120-waiting-for-the-wrong-model.md): steps that waited for a dead model were shown against the others
- [B121](B121-false-alarms-in-a-planned-stop.md): a planned stop paged for refusals, and the metrics showed no server up
- [B122](B122-stale-obstacle.md): `explain` blamed an error that had long passed
- [B153](B153-silent-attempts-escape-the-quota.md): attempts with no text escaped `tokens_per_minute`
- [B158](B158-long-thought-pages.md): one long thought paged for hung servers
- [B159](B159-servers-wanted-keeps-a-burst.md): `servers_wanted` kept a burst's figure while the pool could not grow
- [B154](B154-added-servers-overfilled-others.md): adding servers made others get up to twice their `slots`
- [B160](B160-an-outage-uses-up-a-quota.md): retries in a short outage used up `tokens_per_minute`
- [B161](B161-time-out-in-a-fail-over-names-no-cause.md): a job that timed out in a fail-over did not name the spent budget
- [B162](B162-woken-node-says-busy.md): a node that woke from a pause refused requests as if it were short of CPU
- [B166](B166-pool-counts-unsent-requests.md): `/v1/pool` counted requests that no server had
- [B167](B167-slow-repeat-loses-its-chat.md): in an overload, a chat can be cancelled although its proxy repeated it at once (open)
- [B172](B172-follower-without-the-bucket.md): the status did not name a follower that could not use the bucket
- [B170](B170-added-servers-beside-a-scarce-model.md): beside a scarce model, adding servers to another overfills one
- [B171](B171-a-shared-slot-is-dealt-to-one.md): a scarce model got a second server, and the first ran two requests on one slot
- [B173](B173-check-passed-a-schema-without-a-verdict.md): `keelhaul check` called a file valid without a verdict on its schemas
- [B174](B174-a-pause-in-an-only-slot.md): a request that pauses in an only slot is closed after 30 s (open)
- [B175](B175-follower-with-a-wrong-prefix.md): the status did not name a follower with a mistyped prefix in `archive.url`
- [B176](B176-more-time-outs-name-no-budget.md): a batch's and a graph's time-outs named no budget
- [B177](B177-a-spent-quota-was-open-after-a-restart.md): a spent quota admitted jobs just after a restart
- [B178](B178-a-time-out-in-a-restart-names-no-budget.md): a job that times out during a restart named no budget
- [B180](B180-a-stop-lost-outputs-that-queued-for-a-grade.md): a planned stop lost outputs that queued for a grade
- [B179](B179-a-node-that-missed-the-spending-admits-jobs.md): a node that was off while a quota was spent admits jobs as all nodes start (open)
- [B181](B181-a-stop-broke-chats-with-sound-drafts.md): a planned stop broke chats whose drafts were sound
- [B182](B182-a-stopped-listener-left-a-caller-hanging.md): a listener that stopped left a caller hanging for 4 s

## Tests

- [T1](T1-flaky-under-load.md): tests failed on a crowded machine
- [T2](T2-planted-bugs-were-syntax-errors.md): three planted bugs were syntax errors
- [T3](T3-half-connected-leader-was-seldom-tried.md): the simulator seldom cut a leader off from a minority
- [T3](T3-loosened-routing-tests.md): routing tests had been loosened
- [T3](T3-three-crashes-of-two-nodes.md): the searches with three crashes let only two nodes crash
- [T4](T4-chaos-excused-too-much.md): `keelhaul chaos` excused more than the promises do
- [T5](T5-weakened-promises.md): the manual had weakened promises
- [T6](T6-missing-upgrade-steps.md): the changelog left out upgrade steps of 0.4.0
- [T7](T7-two-tests-on-one-network.md): two tests could get the same loopback addresses
- [T8](T8-streaming-chats-called-unanswered.md): the load generator called chats that still streamed unanswered
- [T9](T9-an-interrupted-story-run-never-ended.md): an interrupted `keelhaul chaos stories` never ended
- [T10](T10-a-planted-bug-was-caught-by-luck.md): the planted bug `no-fencing` needed luck to break its named check
- [T11](T11-a-simulated-lone-node-started-without-its-archive.md): a simulated lone node started without its archive
- [T12](T12-the-audit-did-not-wait-for-a-late-job.md): the audit of a story run did not wait for a job that was submitted late
- [T13](T13-a-late-acknowledgement-was-never-audited.md): a job that was acknowledged after its client gave up was never audited
- [T14](T14-checker-excused-too-much.md): the promise checker excused events that no promise excuses
- [T15](T15-tests-loosened-after-they-failed.md): tests were loosened after they failed, or passed by asserting a loss
- [T16](T16-the-manual-contradicted-itself.md): pages of the manual contradicted each other
- [T17](T17-checker-crashes-on-busy.md): the promise checker crashed at a `busy` for a request with no job
- [T18](T18-no-fencing-still-needs-luck.md): the planted bug `no-fencing` still needed luck
- [T19](T19-review-of-changed-tests-and-promises.md): a review of changed tests, promises and new files
- [T20](T20-stories-expect-the-old-bound-on-a-stop.md): `keelhaul chaos stories` expected every stop to end within 30 s
- [T23](T23-a-pause-as-long-as-the-limit.md): a test paused its stream for just as long as a router waits
- [T24](T24-planted-false-refusal-went-unseen.md): the planted false refusal was no longer caught by its own check
- [T25](T25-the-simulators-checker-crashes.md): the simulator's checker missed a leader that had yet to write
- [T21](T21-a-stale-request-seemed-a-move.md): the stories' checker took a woken executor's stale request for a moved step
- [T26](T26-races-in-tests.md): tests that failed now and then by races of their own
- [T30](T30-a-batch-with-a-deadline-it-cannot-meet.md): a test's batch had a deadline that it could not meet
- [T31](T31-the-simulator-read-the-real-clock.md): the simulator's sessions read the real clock
