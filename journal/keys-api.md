# Keys that the API issues

Each new tenant's key meant editing a file and applying it. A sign-up service needs one call that makes a key, and one that ends it.
This entry was written afterwards, from the code and its commit (`21c7c669`). No other option was built, and nothing was timed.

Issued keys are a field of the [committed settings](committed-settings.md), beside the entries that files give. So they get the 5 s lease, checkpoints and backups with no
code of their own, and no reload or `apply` can see them as missing from a file.

| question | chosen | why |
| --- | --- | --- |
| Who draws the token | The process that takes the request, which commits only its salted hash | No token reaches the log or a peer. The price is that a lost reply leaves a key which nobody holds, and which the operator can list and delete. |
| A new key at another process, whose copy may be 0.25 s old | An unknown token with the issued keys' prefix waits for the next news before its 401 | The key works at once everywhere. Asking the leader instead would let any caller with no key cause messages. |
| Listing and deleting | Each first commits nothing, which brings its copy up to date | A deletion right after the issue, at another node, would otherwise get 404 and leave the key valid. |
| A token that was also pasted into a file | Its deletion gets 409 | A 204 would say that it no longer works. |
| How many | 10,000 | Every process reads the whole document at each change. |
| A cluster with no keys | 409 | Its first key would be a tenant's, and would lock the operator out. |
| After `recover` | Suspended and still listed, until `apply` | The recovered log may be from before a deletion. Dropping them all would make every tenant fetch a new key. |
