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

## A second try at the acknowledgements

At one image a second, the target allows an image to hold others up for about 10 ms. These are the CPU times of one 3 MB image, as medians of 41 calls in turn:

| change | ms before | after | kept |
| --- | --- | --- | --- |
| A frame of base64 is stored decoded: packing | 7.1 | 2.5 | yes |
| The same: unpacking | 5.2 | 1.7 | yes |
| Marks are counted only in blocks that have any | 2.2 | 0.6 | yes |
| Marks are counted with NumPy | 1.5 | 1.6 | no |

Zstandard spent its time finding out that base64 has 64 letters. Its negative levels are as fast as decoding, but leave 4 MB to send and keep.
A frame is stored decoded only if encoding it gives the same bytes back. Hex and runs of one letter are valid base64 too, so a sample must also show most of the letters.

Whole clusters then ran on 32 cores, with an image at each full second ([the patch](images-options.patch)). Each had one run of 12 s without images and one of 30 s with them.
The p99 without images doubled from the first row to the last, so compare only within a row.

| p99, in ms | with no images | with images |
| --- | --- | --- |
| As before | 12 | 90 |
| Decoded frames, and NumPy | 10 | 32 |
| And no checkpoint until the log has grown by 128 MiB | 16 | 38 |
| That, with the archive written in paced slices of 256 KiB | 20 | 40 |
| That, with glibc's thresholds raised instead | 21 | 38 |
| That, with every folder in memory instead | 20 | 49 |

Our guess had been the disk: an image or two make a checkpoint due on each node, and the log, the archive and the checkpoints led a profile of all threads. The last row says otherwise, so we left the disk alone.
In every row, most jobs that were due in the first 40 ms after an image were late. It passes through the receiver, the leader, the followers and an executor, and a small job needs the same loops and links.
What is left of their profile is flat: the kernel has 22%, copies 14%, JSON 7% and AES 3%.

On three busy cores, the code that we kept took the p99 from 23 to 35 ms, and from 25 to 30. In a third pair, 23 to 188, another benchmark had started on those cores.

So the target needs an image to travel beside the log, in pieces, with only its name in the entry. That changes what a follower must have before it acknowledges, and was not built.

## A real model

`benchmarks/api/real_vision.py` ran three nodes before llama.cpp b9222 with SmolVLM-256M-Instruct. We converted the publisher's weights to GGUF, and had images scaled to 512 pixels, since each further tile took 17 s on our busy cores.

Sent directly, a portrait of 2.7 MB got "In this image we can see a person wearing a cap and a tie, and behind the person there is a flag", which is right.
A job, a chat, a response and an Anthropic message each got those very words. A PNG of a sum on white got another answer, wrong, and also the same in all five ways.

Each prompt was 150 tokens to the server, where our rule gives the images 4,096 and 414. So for this model the rule is far too high, which is the safe side. One small model is no ground for fitting it.
