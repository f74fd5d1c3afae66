# B158: one long thought paged for hung servers

**Found by** the independent tester of the fixes to alerts (a model). It came with the fix of B114.

**How it showed.** On four idle servers, one job was silent for 55 s and then completed. Three servers were named as hung.

**Cause.** Any stalled request counted, and the job's second and third attempts carried the same prompt to other servers.

**Fix.** A server is named only once the requests of three jobs have stalled on it, with no output between. With fewer, the page comes when their deadlines pass.

**Test.** `test_a_long_thought_on_an_idle_pool_is_not_a_hung_server`.
