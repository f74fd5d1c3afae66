# Letting libraries check schemas

## The problem

Keelhaul had its own version of 20 keywords on top of `jsonschema`, and rewrote patterns for Python's `re`. It tracked whether each part of a schema had passed for sure or in doubt. That code had bred 15 bugs since 0.6.0, and J144 stayed open through three fixes.

## What was chosen

The verdict is that of `jsonschema-rs`, and `pattern` goes to the `regex` package. The library alone will not do, since its `\w` refuses "été". What stays ours is what real schemas need before the library will read them:

| real schemas have | what is done |
| --- | --- |
| Older drafts' forms, nulls for absent keywords and OpenAPI's `nullable` | `schema_dialects.py` restates them in draft 2020-12. Reading each by its `$schema` would ignore keywords that its author meant. |
| A malformed keyword, for which the library refuses the whole schema | The keyword that the library names is taken out, and it tries again. In a strict schema a broken reference takes its place, so a flaw in an unused definition does no harm. |
| Values that pydantic writes, where the standard's formats are narrower | Five formats have checks of their own, as before. |
| A `format` under `not`, `if` or `oneOf`, in a schema that is not strict | The output passes if it is valid with formats off, or with them on. That replaces all the tracking of doubt. |

| CPU for one strict check, three runs each in turn | before | after |
| --- | --- | --- |
| 104 bytes | 0.11 to 0.13 ms | 0.006 to 0.009 ms |
| 7.6 kB | 4.3 to 5.3 ms | 0.22 to 0.30 ms |
| 988 kB | 535 to 662 ms | 32 to 36 ms |

The new figures use a compiled schema, of which a process keeps 16. All 1,049 cases of the official 2020-12 suite that need no formats, vocabularies, remote references or boolean root pass.
The source is about 370 lines shorter. The estimate of 1,400 included the search in loose tools' calls, which [had already gone](loose-tools.md).

## What I got wrong

- I took the library's `validate` for a cheap way to name the breach. On a recursive union nine levels deep it ran for over a minute, where `is_valid` takes a millisecond at 100 levels. So a breach is placed only in a shallow value, or under a schema with no references.
- The library holds the GIL, so no handler or thread can end a check. A trial and a closed input now end the process by their signals. A check that outlasts its trial of 50 ms therefore costs a new process.
- The library remembers no verdict on a definition that is reached along many paths. A schema with 2^40 such paths used to be checked, and now runs out of time. Putting every definition in a cycle did not help.
- A hostile schema now more often runs out of its 512 MiB than out of its time. The library then aborts, which is read as that limit.
- I let `\d` match any script's digits, as pydantic's does, since J144 listed that. A tester (a model) pointed out that this commits numbers which other callers reject, so it is ASCII again.
- Taking a flaw out of a loose schema does not only loosen it. Under `oneOf`, a branch with a broken reference then matched every value, so sound ones were refused. Comparing old and new on 3,000 random schemas showed that.
- The same tester found that `regex` reads `{s}` or `{i}` as a fuzzy match, so `^%{s}$` took "x". And the library refuses a `$ref` such as `#/$defs/Page[int]`, which left a loose schema unchecked. Such braces and references are now escaped.
