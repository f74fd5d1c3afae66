# What is checked of a tool that is not strict

0.7.0 searched a loose tool's call for missing members at any depth. In a union, that meant guessing which branch the model had meant, while allowing for everything that the caller's library might convert, such as "5" for 5.
Each fix to that guess refused some other sound call or passed an unsound one (W214), and the search had grown to about 800 lines in five files.

A loose tool is one whose caller validates it, and can hand the error back to the model. So the check is now only for a whole JSON object with its top-level `required` members, which catches a call that was cut or garbled.
A `$ref` at the top is followed once, because pydantic writes a recursive model that way. `strict` still gets the full check, in another process.

This is a narrower promise, and not a fix: a loose call that lacks a nested member now reaches its caller. The search's tests went with it.

Strict schemas are [checked by libraries](libraries-check-schemas.md).
