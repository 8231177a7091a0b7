# Nitro's WebSockets within the rations

**Problem.** Four bugs had one cause: a socket had its own path for requests and answers, on which the library held the bytes
([ports-3](bugs/ports-3.md), [ports-4](bugs/ports-4.md), [ports-12](bugs/ports-12.md), [ports-13](bugs/ports-13.md)).

| Option | Verdict |
|---|---|
| Limits on tungstenite's buffers | They bound the pongs. A message is still read whole before its length is known, and 16 read buffers of 32 MiB stay (derived). |
| A claim before each read | An idle socket would hold the longest request's room. |
| Answers in fragments | That frees only the write buffer. |
| **tungstenite's handshake and frame headers, with a loop of our own** | About 150 lines. A frame's header tells what to claim, and an answer is the body that HTTP would send. |

Only the last was built. The socket runs as the rest of its connection's handler, and not as a task of its own. So it has its party's turns, and ends with its key's pass.

An answer holds the batch, and makes the base64 of each chunk as that is sent. Its claim is then what it holds. To claim the text instead would have taken 43 MiB for one batch, of the 112 that all gets share.

## The socket is gone

The loop of our own had grown to 328 lines with its tests, and had [one open bug](bugs/ports-17.md) that no claim could fix, since only a message's last frame shows its length.

| Option | Verdict |
|---|---|
| The library's whole socket | It brings back the four bugs above: 16 sockets can hold 32 MiB each outside any ration (derived). |
| **No WebSocket** | Nitro's `daclient` makes only plain calls, through go-ethereum's `rpc.DialOptions`, which takes an `http://` URL with the same JWT (by reading `nitro` b72783f5). It subscribes to nothing. A batch of 16 MiB was also read faster over HTTP, in [295 ms against 514](nitro.md#times) (real). |

A node with a `ws://` URL gets 405 at its start, and must change the scheme. The HTTP server lost its upgrades too.
