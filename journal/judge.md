# A model of the pool as judge

## The problem

Real servers send no scores, and agreement works only for short answers. Without either, the strongest model is full and little is left to gain.
