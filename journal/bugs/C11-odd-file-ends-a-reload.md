# C11: an odd path or number in the file ended the node at a reload

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A NUL in a path, a number of 5,000 digits, or `slots = 10**20`.

**Cause.** Each raised an error that was no `ConfigError`, in loading or later in a message between nodes.

**Fix.** Loading refuses NUL in any path, any number beyond TOML's 64 bits, and more than 10⁹ slots.

**Test.** Cases of `test_an_error_names_the_file_the_key_and_the_cause` in `tests/config/test_load_config.py`.

**Cost.** None.
