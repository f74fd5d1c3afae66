# Labels, weak scores and names

## The problem

In release 0.3.0 labels changed nothing on scored steps, and every score was taken to have an AUC of
0.92 or more. A useless one cost 1.5 points against none.

Prototypes, whose figures are not reproduced here, located the room. A policy network trained offline
had 0.99 times the release's misses. Telling the planner the truth gained 1.8 points of 14.2: 0.8 from
error rates and correlations, 0.5 from text and topics, 0.4 from which steps matter and 0.1 from the
meaning of a score. A frozen text encoder added at most 0.02 of AUC. So the planner was kept.

Figures below are miss rates in tuning worlds at 70% load, from two to five seeds with one warm-up.
Their noise is about 0.3. None of the losing versions was committed.

## Without labels

| Change | Effect |
| --- | --- |
| A weight for each word and model | `ladder` 15.4 to 14.1, `orchard` 10.5 to 9.7, none in `quillmark` and `dockyard` |
| Upper bounds on how alike a job's attempts are | `dockyard` 13.5 to 12.7, `atrium` 20.6 to 18.7. A replay whose steps repeat one question lost 3 points, so the bounds are lifted where a job's steps hardly vary in length. |
| Error rates 0.25 of margin higher than the histogram says | `atrium` 18.9 to 16.4, and about a point on odd scales. Others lose 0.2, and requests rise by 0.1 a step. 0.2 was kept. |
| Less luck shared by models, or a lower bar for a further request | Nothing |
| Trusting a histogram for 500, 620 or 750 scores | At 500 a reversed order went uncorrected on 2 seeds of 40, and at 620 on none. At 750 `beta` lost 2 points. |

Together these gave 0.95 times the release's misses over six worlds. The value on time, which came
later, spends all of that on shorter jobs.

## Labels

A label's job is judged again from its record, and the error is passed back through the chain of
steps. Storing each step's confidence would be simpler, but labels that come hours late would then
all correct an error that was already gone. After 20,000 labels, `quillmark`'s harms for plan, solve,
check, revise and test were learned as 0.46, 0.97, 0.22, 0.62 and 0.30. The truth is 0.5, 1, 0.2, 0.7
and 0.3.

| Tried | Result |
| --- | --- |
| Correcting each model's scale from labels | The large model is called in on spoiled jobs, and was blamed for them: 11.2 against 10.8. Labels now correct only what all scales share. |
| Judging early steps in the light of later scores | No gain |
| Believing a tenant that reports only failures | `quillmark` 21.5 against 11.4 |
| A learned offset for each tenant's labels | 14.1 there, and `atrium` lost 1.6 with honest labels |
| **Ignoring a run of labels of one kind** | Such a tenant teaches nothing. |

After 20,000 labels, at `00558aa`, the ratios to the release's misses were 0.93 in `atrium` and
`ladder`, 0.97 in `cellar`, 0.99 in `dockyard`, 1.0 in `bazaar` and 1.03 in `quillmark`, in about 0.9
times its job time. The aim was 0.88.

Labels do not teach correlations; the bounds above stand in for that. If successes are reported a
fifth as often as failures, misses are about a point higher than with fair labels.

## A useless score

Reading a useless score as weak is not enough. At separations of 2, 1.3, 0.9 and 0.5 it missed 17.9,
17.5, 17.3 and 16.8%, against 16.4% with no score, while a separation of 0.5 cost `vague` 4.6 points.
So it has to be found out, where there are no labels and no answers to compare.

The histogram cannot tell: `latent` and noise look alike. Nor can the correlation of a job's scores,
since noise is shared too. Two things can. The correlation with what other jobs predicted is 0.04 to
0.29 for eleven real scales and within 0.005 of 0 for noise. The coskewness of successive scores is
weaker, and is added to it.

After a warm-up, scores with an AUC of 0.5, 0.58 or 0.7 were at most 0.1 points worse than none, in four
worlds.

The test is slow on purpose. A first version decided after 16,000 scores, condemned `foundry`'s vague
but useful score, and lost 4 points there. It now takes 28,000, which is seconds at full scale and
minutes in one cell. Until then a useless score costs 1.5 to 4.5 points. It also discards some scores with an AUC
of 0.7 that would have been worth a point or two.

Forgetting what the score taught has to go on for a while. Done once, the jobs in flight retaught the
reopened weights, and one run missed 35.5% against 30.6%. Long jobs that end later still
are not allowed to teach.

## Names

Names were hashed into tables of about a thousand weights, so two models could share one. A larger
table or two hashes would only make that rarer. Named things now get their own positions, and are
shared under 64-bit keys. When a table fills, the names with the least evidence go. Words stay hashed.

## Cost

By a sampled profile, these changes add about a tenth to the router's CPU for a step where no answers
are compared. With agreement, a step takes two to four times the release's.
