# Images

A job could hold only text, so a tutoring job could not take a photo of homework. [The guide](../docs/images.md) has the rules.
All times here come from three cores of a busy machine (load 37 on 32 cores).

## Where an image is kept

It stays in the message, as the `image_url` part that a server is sent. So it is replicated, archived, erased and compared in a repeat by the code
that does so for text, and the disk format is unchanged. Compression takes back base64's growth: a 3,001,000-byte image packs to 3,001,681 bytes.
Its dimensions are not stored, since reading them again takes 0.2 ms, and a stored request then needs no field removed before it is sent or shown.

## Reading dimensions

| option | finding |
| --- | --- |
| Pillow's `Image.open` | For WebP it makes a native decoder, which allocates the canvas. It serves only to make the tests' files. |
| `imagesize` (chosen) | Pure Python, and reads only headers. It also knows SVG, TIFF and URLs, so it is given only bytes, after a check of four signatures. |
| either, on 5 MB of empty JPEG segments | 1,038 ms for Pillow and 1,165 ms for `imagesize`, on the event loop. |
| `imagesize` with a limit on reads (chosen) | 1.1 ms for that file. A JPEG with a 600 KB colour profile passes. |

The limit on reads is for each image, so the images are counted before any is read. That is why the check is not in the part's `__post_init__`.

Checking 4 MB of base64 takes 12 ms with the standard library and 0.09 ms with `pybase64`. The first plan was a seekable reader that decodes only the header.
At 0.09 ms it is not worth its code, and it would have let bad base64 through to a server.

A declared type that differs from the file's is accepted and passed on, since clients often call everything PNG or JPEG.

## Tokens and prefixes

Models differ by over tenfold in what they spend on a photo, so no rule fits all. One token for each 28-pixel square, from 64 to 4,096, is a choice and was not fitted to a server.
A prompt with an image does not teach a model's characters per token: a model that spends 256 tokens where 4,096 were guessed would then seem to have room for any text.
Such prompts do still teach reading speed, which a real server should check.

In the prefix index an image stands as its hash, repeated to its weight. The bare hash would make a shared photo worth 32 characters. The data URL would make it
worth megabytes, and two photos from one camera would share their headers.

## An image in a tool's result

A chat's `tool` message takes only text. Moving the image to a user's message after it would run, but would change its place and give a tool's output the user's voice. It is a 422.

## Other jobs' acknowledgements: the target is missed

The aim was that a 3 MB image in one job of a hundred raises the others' p99 by under a fifth. `benchmarks/api/beside_images.py` sends 100 jobs a second to three nodes,
1,500 in a run. The nodes, the senders and the model server shared the three cores, so these figures may overstate what separate machines would see.

| p99, in ms | with no images | with images |
| --- | --- | --- |
| as first built | 25, 26, 28 | 68, 72, 46 |
| with the sampled scan for digits | 21, 27, 23 | 54, 48, 42 |

The medians stay between 8 and 11 ms throughout. The two rows were not alternated with each other, so the gain between them is only suggestive.
One such job holds an event loop for these times:

| stage | ms |
| --- | --- |
| `decoding_work` | 2.4 |
| `decode_body` | 7.2, and 4.2 with the sampled scan |
| `check_images` | 0.2 |
| `pack_request` | 6 |
| `unpack_request`, each time | 6 |

Replication and the sync of 3 MB were not timed. So the cost is that of any large body, and not of images. Worth trying next: count marks once and not twice, compress large records in a
thread, and keep an image's bytes outside the request's JSON, so that only the executor expands them.

## Not done

No real vision model has been sent an image yet: the tests use scripted servers. Neither the simulator's traffic nor `keelhaul chaos` has images.
