# Hundreds of models or adapters

## The problem

With 500 adapters, a short chat took 19 times the CPU that it took with one model, and 74% of 40 calls a second were refused. With 500 models it took 5 times as much, and the idle nodes used 2.1 cores.

| cause, from profiles | share of CPU | change |
| --- | --- | --- |
| Finding a step's models compared every model with every stored name, several times a call. | 81% with adapters, 61% with models | An index by name and id, built once for each list of models. |
| Every job that named a model stored the whole list. | Not measured apart | It stores the models that it names, and the order only if it has a bound. |
| Each tick offered each model's free slots to every other model's queue. | 12% with models | Only models that have a queue are visited. |
| Each tick calibrated every model. Their weights did not fit the table, so they evicted one another. | 22% once the others had gone | At most 16 models a tick, in turns. Smaller pools are unchanged. |

The index is found by the identity of the settings' tuple of models. Hashing that tuple would cost as much as building the index.

## Results

Three nodes on a crowded machine, with 40 streamed chats a second. Idle CPU is left out of a call's.

| | before (one run) | after (each run) | idle cores before; after |
| --- | --- | --- | --- |
| One model | 14.3 ms | 14.1, 13.9, 14.0 | 0.10; 0.10 |
| 500 adapters | 195 ms, 65% refused | 14.0, 15.3, 15.0 | 0.12; 0.11 |
| 500 models | 62 ms, 57% refused | 14.7, 17.9 | 1.66; 0.36 |

No call was refused afterwards. What is left grows linearly: each tick updates every model's price, and a call for `auto` scores every model. That last case was not measured.
