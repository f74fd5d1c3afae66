# L6: an emptied node founded a second cluster

**Found by** the first independent review of operations (a model).

**How it showed.** After growing from one node, the first still had its old file. On an empty folder it
acknowledged jobs alone and denied the others, while its peers were calling it.

**Cause.** Founders formed as soon as they had heard each other, and later took calls from another cluster for
strays.

**Fix.** A decision to form must stand for half a second, with any number of founders, so a member that calls
one of them is heard first. If a cluster forms all the same, a node that another cluster calls as its member
raises a page. It serves nothing, in any worker, while it is a sole voter or half of that cluster's voters
call (`membership/rivals.py`).

**Test.** `test_an_emptied_first_node_with_its_old_file_joins_its_cluster`,
`test_a_lone_cluster_that_formed_unheard_stops_serving_when_the_first_calls`,
`test_one_stray_machine_raises_a_warning_and_half_its_cluster_stops_the_node`,
`test_founders_hear_the_cluster_that_one_of_them_belonged_to` in `tests/contract/membership/test_second_clusters.py`.

**Cost.** A first start takes half a second longer. One stray machine with the secret can stop a lone node of
the same name and address, unless its file has `cluster.id`.

**Options.** "Half the voters" alone lets one machine of a retired pair halt a cluster, so two must call.
Remembering the dispute for good would let a stray that called once stop a node until its restart, so it ends
10 s after the last call. Starting the process again into a waiting state was dropped, since a stop serves
requests while it drains.

**What remains.** While the first cluster is wholly out of reach, nothing but `cluster.id` can tell the
founders of it. The other nodes of a second cluster are not called, and go on serving beside the page.

**Found on the way.** A node that joined with a file that left out founders could not reach them, since no
membership records their addresses until the first change. It now takes them from the member that it hears.

**After 0.5.0.** `keelhaul init` [removed the cause](../forming.md).
