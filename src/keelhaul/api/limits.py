"""Every bound that the API puts on a client. docs/api.md lists them."""

BODY_BYTES = 8 * 2**20
# A chat's options are stored once for each step that may give its answer.
COPIED_OPTIONS_BYTES = 32 * 2**20
BODY_DEPTH = 64
# Commas and brackets outside strings. Decoding millions of tiny values would stall the node.
BODY_MARKS = 100_000
# Converting an integer to or from text takes quadratic time. The largest float has 309 digits.
NUMBER_DIGITS = 400
# A wait keeps its request's headers.
HEADER_BYTES = 32 * 2**10
# While they arrive, the request line and the separators count too.
HEAD_BYTES = HEADER_BYTES + 10 * 2**10
# A response keeps its format, which it repeats.
ECHOED_FORMAT_BYTES = 16 * 2**10
BODY_SILENCE_S = 9.0
BODY_TOTAL_S = 60.0
# Of a batch's input file. Each of its lines has the limits of a body.
FILE_BYTES, BATCH_LINES, FILE_TOTAL_S = 200 * 2**20, 50_000, 1800.0

# This and `CONNECTIONS` are limits for one process, which its tenants share. This one is for bodies
# that are arriving or being acted on, and for replies and events that clients have yet to take.
TRANSFER_BYTES = 192 * 2**20
# Bodies and replies move in pieces of this size. One that has not moved a piece for `STALLED_S`
# gives way when its tenant needs the room.
PIECE_BYTES = 64 * 2**10
STALLED_S = 2.0

# A body that is more work than this much plain text counts toward its key's share of the CPU.
LARGE_BODY_BYTES = 512 * 2**10
# That one tenant's calls on tags cancel or erase together.
TAG_JOBS_AT_ONCE = 500

# Of one response: the tags with those that it inherits, and the responses whose items it names.
CHAIN_TAGS, REFERRED_RESPONSES = 256, 1024

KEY_CHARS = 1024
WAIT_S = 300
PAGE_JOBS = 1000

CONNECTIONS = 75_000
# Waiters leave the rest of the connections to submissions and health checks.
WAITER_SHARE = 0.9
HANDSHAKE_S = 10.0
# Longer than common proxies and clients keep an idle connection, so that they close it first.
IDLE_S = 120.0
# How long a client may leave a reply unread.
UNREAD_S = 60
HEARTBEAT_S = 10.0
